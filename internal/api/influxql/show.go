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
)

// maxListed bounds the rows that a SHOW statement finds, before its OFFSET and LIMIT.
var maxListed = 100_000

// spendListed bounds the rows of all of a request's SHOW statements, which wait in memory until the last has run.
func (s *session) spendListed(tables []table) error {
	rows := s.listed
	for i := range tables {
		rows += len(tables[i].Rows)
	}
	if most := 4 * maxListed; rows > most {
		return refuse("the request's SHOW statements would list over %d rows in all: narrow them, or send them apart", most)
	}
	s.listed = rows
	return nil
}

// list returns the reductions of all the selected series, or an error if they are too many.
func (s *session) list(ctx context.Context, sel selection, reduce chart.Reduction) ([]series.Series, error) {
	scope, err := s.scope(sel)
	if scope == nil {
		return nil, err
	}
	if sel.from != nil {
		return sel.from.list(ctx, scope, reduce)
	}
	scope.Reduce = reduce
	found, err := s.store.names(ctx, scope, maxListed+1)
	if len(found) > maxListed {
		return nil, refuse("over %d rows match: narrow the statement with FROM or WHERE", maxListed)
	}
	return found, err
}

// show is list for the clauses of a SHOW statement.
func (s *session) show(ctx context.Context, c clauses, order ql.SortFields, reduce chart.Reduction) ([]series.Series, error) {
	if len(order) > 0 {
		return nil, refuse("ORDER BY is not supported in SHOW statements")
	}
	c.policy.all = true
	sel, err := s.choose(ctx, c)
	if err == nil && len(sel.where.formula) > 0 {
		err = refuse("conditions on values are not supported in SHOW statements; compare a tag with a 'string' in single quotes")
	}
	if err != nil {
		return nil, err
	}
	return s.list(ctx, sel, reduce)
}

func onlyLabels(labels ...string) chart.Reduction {
	return chart.Reduction{DropName: true, Keep: labels, Others: chart.DropOthers}
}

// names returns the sorted databases or measurements of some series.
func names(found []series.Series, label string) []string {
	all := make([]string, len(found))
	for i, one := range found {
		all[i] = nameOf(one, label)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// page applies OFFSET and LIMIT, where a limit of 0 is none.
func page[T any](items []T, offset, limit int) []T {
	items = items[min(offset, len(items)):]
	if limit > 0 {
		items = items[:min(limit, len(items))]
	}
	return items
}

func column(name, heading string, values []string) []table {
	if len(values) == 0 {
		return nil
	}
	t := table{Name: name, Columns: []string{heading}}
	for _, v := range values {
		t.Rows = append(t.Rows, []any{v})
	}
	return []table{t}
}

func (s *session) showDatabases(ctx context.Context) ([]table, error) {
	all := selection{labels: matcher(series.NameLabel, "!=", ""), start: math.MinInt64, end: math.MaxInt64}
	found, err := s.list(ctx, all, onlyLabels(databaseLabel))
	return column("databases", "name", names(found, databaseLabel)), err
}

func (s *session) showRetentionPolicies(ctx context.Context, st *ql.ShowRetentionPoliciesStatement) ([]table, error) {
	found, err := s.show(ctx, clauses{database: st.Database}, nil, onlyLabels(series.PolicyLabel))
	database, _ := series.ParseDatabase(cmp.Or(st.Database, s.database), "") // show has checked it
	t := table{Columns: []string{"name", "default"}, Rows: [][]any{{cmp.Or(database.Policy, series.DefaultPolicy), true}}}
	for _, one := range found {
		if name := series.Value(one.Device, series.PolicyLabel); name != "" && database.Policy == "" {
			t.Rows = append(t.Rows, []any{name, false})
		}
	}
	return []table{t}, err
}

func (s *session) showMeasurements(ctx context.Context, st *ql.ShowMeasurementsStatement) ([]table, error) {
	c := clauses{database: st.Database, where: st.Condition}
	if st.Source != nil {
		c.from = ql.Sources{st.Source}
	}
	found, err := s.show(ctx, c, st.SortFields, onlyLabels(measurementLabel))
	return column("measurements", "name", page(names(found, measurementLabel), st.Offset, st.Limit)), err
}

// byMeasurement collects distinct rows of one or two cells under each measurement.
type byMeasurement map[string]map[[2]string]bool

func (m byMeasurement) add(s series.Series, first, second string) {
	name := nameOf(s, measurementLabel)
	if m[name] == nil {
		m[name] = map[[2]string]bool{}
	}
	m[name][[2]string{first, second}] = true
}

func (m byMeasurement) tables(offset, limit int, columns ...string) []table {
	var tables []table
	for _, name := range slices.Sorted(maps.Keys(m)) {
		t := table{Name: name, Columns: columns}
		rows := slices.SortedFunc(maps.Keys(m[name]), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
		for _, row := range page(rows, offset, limit) {
			t.Rows = append(t.Rows, []any{row[0], row[1]}[:len(columns)])
		}
		if len(t.Rows) > 0 {
			tables = append(tables, t)
		}
	}
	return tables
}

func (s *session) showFieldKeys(ctx context.Context, st *ql.ShowFieldKeysStatement) ([]table, error) {
	found, err := s.show(ctx, clauses{database: st.Database, from: st.Sources}, st.SortFields,
		chart.Reduction{Keep: []string{measurementLabel}, Others: chart.DropOthers, Types: true})
	types, fields := map[string]fieldTypes{}, byMeasurement{}
	for _, one := range found {
		measurement := nameOf(one, measurementLabel)
		if types[measurement] == nil {
			types[measurement] = fieldTypes{}
		}
		types[measurement].add(one.Name)
	}
	for _, one := range found {
		name, _ := series.CutMark(one.Name)
		fields.add(one, name, types[nameOf(one, measurementLabel)][name].String())
	}
	return fields.tables(st.Offset, st.Limit, "fieldKey", "fieldType"), err
}

func (s *session) showTagKeys(ctx context.Context, st *ql.ShowTagKeysStatement) ([]table, error) {
	found, err := s.show(ctx, clauses{database: st.Database, from: st.Sources, where: st.Condition}, st.SortFields,
		chart.Reduction{DropName: true, Keep: []string{measurementLabel}, Others: chart.BlankOthers})
	keys := byMeasurement{}
	for _, one := range found {
		for key := range tags(one.Device) {
			keys.add(one, key, "")
		}
	}
	return page(keys.tables(st.Offset, st.Limit, "tagKey"), st.SOffset, st.SLimit), err
}

func (s *session) showTagValues(ctx context.Context, st *ql.ShowTagValuesStatement) ([]table, error) {
	reduce := chart.Reduction{DropName: true}
	var matches func(key string) bool
	switch with := st.TagKeyExpr.(type) {
	case *ql.StringLiteral:
		matches = func(key string) bool { return key == with.Val }
		if st.Op == ql.EQ {
			reduce = onlyLabels(measurementLabel, with.Val)
		}
	case *ql.ListLiteral:
		matches = func(key string) bool { return slices.Contains(with.Vals, key) }
		reduce = onlyLabels(append([]string{measurementLabel}, with.Vals...)...)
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
		for key, value := range tags(one.Device) {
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

func (s *session) showSeries(ctx context.Context, st *ql.ShowSeriesStatement) ([]table, error) {
	found, err := s.show(ctx, clauses{database: st.Database, from: st.Sources, where: st.Condition}, st.SortFields, chart.Reduction{DropName: true})
	keys := map[string]bool{}
	for _, one := range found {
		text := escapeMeasurement.Replace(nameOf(one, measurementLabel))
		for key, value := range tags(one.Device) {
			text += "," + escapeTag.Replace(key) + "=" + escapeTag.Replace(value)
		}
		keys[text] = true
	}
	return column("", "key", page(slices.Sorted(maps.Keys(keys)), st.Offset, st.Limit)), err
}
