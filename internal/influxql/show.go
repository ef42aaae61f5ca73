package influxql

import (
	"context"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/series"
)

// maxListed bounds the series that one step of a SHOW statement reads.
var maxListed = 100_000

// list returns up to maxListed of the selected series, and whether those are all.
func (s *session) list(ctx context.Context, sel selection) (found []series.Series, complete bool, err error) {
	scope, err := s.scope(sel)
	if scope == nil {
		return nil, true, err
	}
	snapshot, found, err := s.store.Series(ctx, scope, maxListed+1)
	if err == nil {
		s.snapshot = snapshot
	}
	return found, len(found) <= maxListed, err
}

// listAll returns the series that the clauses choose, or an error if they are too many.
func (s *session) listAll(ctx context.Context, c clauses, also filter) ([]series.Series, error) {
	sel, err := s.choose(c)
	if err != nil {
		return nil, err
	}
	sel.labels = sel.labels.and(also)
	found, complete, err := s.list(ctx, sel)
	if err == nil && !complete {
		err = refuse("over %d series match: narrow the statement with FROM or WHERE, or to one field with WHERE __name__ = 'power'", maxListed)
	}
	return found, err
}

// names returns the sorted databases or measurements of a selection of any size. Such names are few, so
// each step leaves out those already found.
func (s *session) names(ctx context.Context, sel selection, label string) ([]string, error) {
	names := map[string]bool{}
	var patterns []string
	for step := sel; ; {
		found, complete, err := s.list(ctx, step)
		for _, one := range found {
			if name := nameOf(one, label); !names[name] {
				names[name] = true
				patterns = append(patterns, regexp.QuoteMeta(series.Value(one.Device, label)))
			}
		}
		if complete || err != nil {
			return slices.Sorted(maps.Keys(names)), err
		}
		step.labels = sel.labels.and(matcher(label, "!~", strings.Join(patterns, "|")))
	}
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

func checkOrder(order ql.SortFields) error {
	if len(order) > 0 {
		return refuse("ORDER BY is not supported in SHOW statements")
	}
	return nil
}

func (s *session) showDatabases(ctx context.Context) ([]table, error) {
	all := selection{labels: matcher(series.NameLabel, "!=", ""), start: math.MinInt64, end: math.MaxInt64}
	names, err := s.names(ctx, all, databaseLabel)
	return column("databases", "name", names), err
}

func showRetentionPolicies() []table {
	return []table{{Columns: []string{"name", "default"}, Rows: [][]any{{policy, true}}}}
}

func (s *session) showMeasurements(ctx context.Context, st *ql.ShowMeasurementsStatement) ([]table, error) {
	if err := checkOrder(st.SortFields); err != nil {
		return nil, err
	}
	c := clauses{database: st.Database, where: st.Condition}
	if st.Source != nil {
		c.from = ql.Sources{st.Source}
	}
	sel, err := s.choose(c)
	if err != nil {
		return nil, err
	}
	names, err := s.names(ctx, sel, measurementLabel)
	return column("measurements", "name", page(names, st.Offset, st.Limit)), err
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
	if err := checkOrder(st.SortFields); err != nil {
		return nil, err
	}
	found, err := s.listAll(ctx, clauses{database: st.Database, from: st.Sources}, everything)
	fields := byMeasurement{}
	for _, one := range found {
		fields.add(one, one.Name, "float")
	}
	return fields.tables(st.Offset, st.Limit, "fieldKey", "fieldType"), err
}

func (s *session) showTagKeys(ctx context.Context, st *ql.ShowTagKeysStatement) ([]table, error) {
	if err := checkOrder(st.SortFields); err != nil {
		return nil, err
	}
	found, err := s.listAll(ctx, clauses{database: st.Database, from: st.Sources, where: st.Condition}, everything)
	keys := byMeasurement{}
	for _, one := range found {
		for key := range tags(one.Device) {
			keys.add(one, key, "")
		}
	}
	return page(keys.tables(st.Offset, st.Limit, "tagKey"), st.SOffset, st.SLimit), err
}

func (s *session) showTagValues(ctx context.Context, st *ql.ShowTagValuesStatement) ([]table, error) {
	if err := checkOrder(st.SortFields); err != nil {
		return nil, err
	}
	having := everything
	var matches func(key string) bool
	switch with := st.TagKeyExpr.(type) {
	case *ql.StringLiteral:
		matches = func(key string) bool { return key == with.Val }
		if st.Op == ql.EQ {
			having = matcher(with.Val, "!=", "")
		}
	case *ql.ListLiteral:
		matches = func(key string) bool { return slices.Contains(with.Vals, key) }
	case *ql.RegexLiteral:
		if with != nil {
			matches = with.Val.MatchString
		}
	}
	if matches == nil {
		return nil, refuse("WITH KEY takes a name, a list of names or a /pattern/")
	}
	negated := st.Op == ql.NEQ || st.Op == ql.NEQREGEX
	found, err := s.listAll(ctx, clauses{database: st.Database, from: st.Sources, where: st.Condition}, having)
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
	if err := checkOrder(st.SortFields); err != nil {
		return nil, err
	}
	found, err := s.listAll(ctx, clauses{database: st.Database, from: st.Sources, where: st.Condition}, everything)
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
