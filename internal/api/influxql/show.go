package influxql

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
)

// spendListed bounds the rows of all of a request's SHOW statements, which wait in memory until the last has run.
func (s *session) spendListed(tables []plan.Table) error {
	rows := s.listed
	for i := range tables {
		rows += len(tables[i].Rows)
	}
	if most := 4 * plan.MaxListed; rows > most {
		return refuse("the request's SHOW statements would list over %d rows in all: narrow them, or send them apart", most)
	}
	s.listed = rows
	return nil
}

// show is list for the clauses of a SHOW statement.
func (s *session) show(ctx context.Context, c clauses, order ql.SortFields, reduce chart.Reduction) ([]series.Series, error) {
	if len(order) > 0 {
		return nil, refuse("ORDER BY is not supported in SHOW statements")
	}
	c.policy.all = true
	sel, err := s.choose(ctx, c)
	if err == nil && len(sel.Where.Formula) > 0 {
		err = refuse("conditions on values are not supported in SHOW statements; compare a tag with a 'string' in single quotes")
	}
	if err != nil {
		return nil, err
	}
	return s.List(ctx, sel.Selection, reduce)
}

// names returns the sorted databases or measurements of some series.
func names(found []series.Series, label string) []string {
	all := make([]string, len(found))
	for i, one := range found {
		all[i] = plan.NameOf(one, label)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func column(name, heading string, values []string) []plan.Table {
	if len(values) == 0 {
		return nil
	}
	t := plan.Table{Name: name, Columns: []string{heading}}
	for _, v := range values {
		t.Rows = append(t.Rows, []any{v})
	}
	return []plan.Table{t}
}

func (s *session) showDatabases(ctx context.Context) ([]plan.Table, error) {
	all := plan.Selection{Labels: plan.Match(series.NameLabel, "!=", ""), Start: math.MinInt64, End: math.MaxInt64}
	found, err := s.List(ctx, all, plan.OnlyLabels(series.DatabaseLabel))
	return column("databases", "name", names(found, series.DatabaseLabel)), err
}

func (s *session) showRetentionPolicies(ctx context.Context, st *ql.ShowRetentionPoliciesStatement) ([]plan.Table, error) {
	found, err := s.show(ctx, clauses{database: st.Database}, nil, plan.OnlyLabels(series.PolicyLabel))
	database, _ := series.ParseDatabase(cmp.Or(st.Database, s.database), "") // show has checked it
	t := plan.Table{Columns: []string{"name", "default"}, Rows: [][]any{{cmp.Or(database.Policy, series.DefaultPolicy), true}}}
	for _, one := range found {
		if name := series.Value(one.Device, series.PolicyLabel); name != "" && name != series.DefaultPolicy && database.Policy == "" {
			t.Rows = append(t.Rows, []any{name, false})
		}
	}
	return []plan.Table{t}, err
}

func (s *session) showMeasurements(ctx context.Context, st *ql.ShowMeasurementsStatement) ([]plan.Table, error) {
	c := clauses{database: st.Database, where: st.Condition}
	if st.Source != nil {
		c.from = ql.Sources{st.Source}
	}
	found, err := s.show(ctx, c, st.SortFields, plan.OnlyLabels(series.MeasurementLabel))
	return column("measurements", "name", plan.Page(names(found, series.MeasurementLabel), st.Offset, st.Limit)), err
}

// byMeasurement collects distinct rows of one or two cells under each measurement.
type byMeasurement map[string]map[[2]string]bool

func (m byMeasurement) add(s series.Series, first, second string) {
	name := plan.NameOf(s, series.MeasurementLabel)
	if m[name] == nil {
		m[name] = map[[2]string]bool{}
	}
	m[name][[2]string{first, second}] = true
}

func (m byMeasurement) tables(offset, limit int, columns ...string) []plan.Table {
	var tables []plan.Table
	for _, name := range slices.Sorted(maps.Keys(m)) {
		t := plan.Table{Name: name, Columns: columns}
		rows := slices.SortedFunc(maps.Keys(m[name]), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
		for _, row := range plan.Page(rows, offset, limit) {
			t.Rows = append(t.Rows, []any{row[0], row[1]}[:len(columns)])
		}
		if len(t.Rows) > 0 {
			tables = append(tables, t)
		}
	}
	return tables
}

func (s *session) showFieldKeys(ctx context.Context, st *ql.ShowFieldKeysStatement) ([]plan.Table, error) {
	found, err := s.show(ctx, clauses{database: st.Database, from: st.Sources}, st.SortFields,
		chart.Reduction{Keep: []string{series.MeasurementLabel}, Others: chart.DropOthers, Types: true})
	types, fields := map[string]plan.FieldTypes{}, byMeasurement{}
	for _, one := range found {
		measurement := plan.NameOf(one, series.MeasurementLabel)
		if types[measurement] == nil {
			types[measurement] = plan.FieldTypes{}
		}
		types[measurement].Add(one.Name)
	}
	for _, one := range found {
		if series.IsText(one.Name) {
			fields.add(one, series.Field(one.Name), "string")
			continue
		}
		name, _ := series.CutMark(one.Name)
		fields.add(one, name, types[plan.NameOf(one, series.MeasurementLabel)][name].String())
	}
	return fields.tables(st.Offset, st.Limit, "fieldKey", "fieldType"), err
}

func (s *session) showTagKeys(ctx context.Context, st *ql.ShowTagKeysStatement) ([]plan.Table, error) {
	found, err := s.show(ctx, clauses{database: st.Database, from: st.Sources, where: st.Condition}, st.SortFields,
		chart.Reduction{DropName: true, Keep: []string{series.MeasurementLabel}, Others: chart.BlankOthers})
	keys := byMeasurement{}
	for _, one := range found {
		for key := range plan.Tags(one.Device) {
			keys.add(one, key, "")
		}
	}
	return plan.Page(keys.tables(st.Offset, st.Limit, "tagKey"), st.SOffset, st.SLimit), err
}

func (s *session) showTagValues(ctx context.Context, st *ql.ShowTagValuesStatement) ([]plan.Table, error) {
	reduce := chart.Reduction{DropName: true}
	var matches func(key string) bool
	switch with := st.TagKeyExpr.(type) {
	case *ql.StringLiteral:
		matches = func(key string) bool { return key == with.Val }
		if st.Op == ql.EQ {
			reduce = plan.OnlyLabels(series.MeasurementLabel, with.Val)
		}
	case *ql.ListLiteral:
		matches = func(key string) bool { return slices.Contains(with.Vals, key) }
		reduce = plan.OnlyLabels(append([]string{series.MeasurementLabel}, with.Vals...)...)
	case *ql.RegexLiteral:
		if with != nil {
			matches = with.Val.MatchString
		}
	}
	if matches == nil {
		return nil, refuse("WITH KEY takes a name, a list of names or a /pattern/")
	}
	negated := st.Op == ql.NEQ || st.Op == ql.NEQREGEX
	found, err := s.show(ctx, clauses{database: st.Database, from: st.Sources, where: st.Condition}, st.SortFields, reduce)
	values := byMeasurement{}
	for _, one := range found {
		for key, value := range plan.Tags(one.Device) {
			if matches(key) != negated {
				values.add(one, key, value)
			}
		}
	}
	return values.tables(st.Offset, st.Limit, "key", "value"), err
}

var (
	escapeMeasurement = strings.NewReplacer(",", `\,`, " ", `\ `)
	escapeTag         = strings.NewReplacer(",", `\,`, " ", `\ `, "=", `\=`)
)

func (s *session) showSeries(ctx context.Context, st *ql.ShowSeriesStatement) ([]plan.Table, error) {
	found, err := s.show(ctx, clauses{database: st.Database, from: st.Sources, where: st.Condition}, st.SortFields, chart.Reduction{DropName: true})
	parts := map[string][]string{} // InfluxDB orders a key's tags as they are written, and the keys by what they say
	for _, one := range found {
		name, tags := plan.NameOf(one, series.MeasurementLabel), maps.Collect(plan.Tags(one.Device))
		text, said := escapeMeasurement.Replace(name), []string{name}
		for _, key := range slices.SortedFunc(maps.Keys(tags), func(a, b string) int { return strings.Compare(escapeTag.Replace(a), escapeTag.Replace(b)) }) {
			text, said = text+","+escapeTag.Replace(key)+"="+escapeTag.Replace(tags[key]), append(said, key, tags[key])
		}
		parts[text] = said
	}
	keys := slices.SortedFunc(maps.Keys(parts), func(a, b string) int { return slices.Compare(parts[a], parts[b]) })
	return column("", "key", plan.Page(keys, st.Offset, st.Limit)), err
}
