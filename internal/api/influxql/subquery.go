package influxql

import (
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// laneLabel tells apart the rows of a subquery's table that share a time.
const laneLabel = "__lane__"

// subquery is a statement whose tables are another's series. Each column is a field, and their tags and columns of text are labels.
type subquery struct {
	inner *tableSelect
	found map[[2]int64][]fold.Series // by the outer range
}

// takeSubquery replaces a statement's subquery, if it has one, with a measurement that stands for it.
func takeSubquery(st *ql.SelectStatement) (*ql.SelectStatement, error) {
	for _, source := range st.Sources {
		if sub, ok := source.(*ql.SubQuery); ok {
			if len(st.Sources) > 1 {
				return nil, refuse("a subquery must be the only source in FROM")
			}
			st.Sources = ql.Sources{&ql.Measurement{}}
			return sub.Statement, nil
		}
	}
	return nil, nil
}

// planSubquery gives the inner statement what it inherits: the outer one's tags, order, zone and, if it has none, windows.
func (s *session) planSubquery(ctx context.Context, inner, outer *ql.SelectStatement) (*subquery, error) {
	switch {
	case slices.ContainsFunc(inner.Fields, isSample) || slices.ContainsFunc(outer.Fields, isSample):
		return nil, refuse("a sample cannot be in a subquery, nor of one")
	case len(inner.SortFields) > 0 && inner.TimeAscending() != outer.TimeAscending():
		return nil, refuse("a subquery must be ordered in the same direction as its statement")
	}
	outer = outer.Clone()
	windows, err := takeInterval(outer, s.now)
	if err != nil {
		return nil, err
	}
	for _, d := range outer.Dimensions {
		if _, isTag := d.Expr.(*ql.VarRef); isTag {
			inner.Dimensions = append(inner.Dimensions, d)
		}
	}
	if inner.SortFields = outer.SortFields; inner.Location == nil {
		inner.Location = outer.Location
	}
	if inner.Fill == ql.NullFill {
		inner.Fill = ql.NoFill
	}
	sel, err := s.chooseFor(ctx, inner, nil)
	if err != nil {
		return nil, err
	}
	windows.inherited = true
	q, err := s.planTables(ctx, inner, sel, windows)
	if err != nil {
		return nil, err
	}
	return &subquery{q, map[[2]int64][]fold.Series{}}, nil
}

func (sub *subquery) schema() schema {
	known, list := schema{fields: map[string]ql.DataType{}, tags: map[string]struct{}{}}, sub.inner.list
	for i, name := range sub.inner.st.ColumnNames()[1:] {
		known.fields[name] = ql.Float
		if f := list.formulas[i]; len(f) == 1 && list.inputs[int(f[0].Number)].tag {
			known.fields[name] = ql.Tag
		}
	}
	for _, key := range sub.inner.keys {
		known.tags[key] = struct{}{}
	}
	return known
}

// choose returns the series that a scope's selectors match. The subquery reads only its range, but as in InfluxDB all its
// rows count, even one for a window that begins earlier.
func (sub *subquery) choose(ctx context.Context, texts []string, start, end int64) ([]fold.Series, error) {
	all, known := sub.found[[2]int64{start, end}]
	if !known {
		q := *sub.inner
		q.sel.start, q.sel.end, q.outer = max(q.sel.start, start), min(q.sel.end, end), &[2]int64{start, end}
		tables, err := q.run(ctx)
		if err != nil {
			return nil, err
		}
		for i := range tables {
			all = append(all, tables[i].series(q.descending)...)
		}
		sub.found[[2]int64{start, end}] = all
	}
	selectors := make([]selector.Selector, len(texts))
	for i, text := range texts {
		var err error
		if selectors[i], err = selector.Parse(text); err != nil {
			return nil, refuse("WHERE: %v", err)
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(s fold.Series) bool {
		return !slices.ContainsFunc(selectors, func(sel selector.Selector) bool { return sel.Matches(s.Series) })
	}), nil
}

func (sub *subquery) list(ctx context.Context, scope *chart.Scope, reduce chart.Reduction) (names []series.Series, err error) {
	found, err := sub.choose(ctx, scope.Selectors, scope.Start, scope.End)
	for _, s := range found {
		names = append(names, s.Series)
	}
	return reduce.Apply(nil, names), err
}

// series returns a table's values that are not null.
func (tb *table) series(descending bool) (all []fold.Series) {
	type lanes struct {
		t     int64
		used  int   // at that time
		first []int // in all, of each
	}
	byText := map[string]*lanes{}
	for k := range tb.t {
		row := k
		if descending {
			row = len(tb.t) - 1 - k
		}
		var text strings.Builder
		for _, c := range tb.cells {
			if c.text != nil {
				text.WriteString(c.text[row] + "\xff")
			}
		}
		l := byText[text.String()]
		if l == nil {
			l = new(lanes)
			byText[text.String()] = l
		}
		if l.t != tb.t[row] {
			l.t, l.used = tb.t[row], 0
		}
		if l.used == len(l.first) {
			l.first = append(l.first, len(all))
			device := tb.device(row, l.used)
			for _, name := range tb.Columns[1:] {
				all = append(all, fold.Series{Series: series.Series{Name: name, Device: device}})
			}
		}
		for i, c := range tb.cells {
			if s := &all[l.first[l.used]+i]; c.text == nil && !math.IsNaN(c.v[row]-c.v[row]) {
				s.T, s.V = append(s.T, l.t), append(s.V, c.v[row])
			}
		}
		l.used++
	}
	return slices.DeleteFunc(all, func(s fold.Series) bool { return len(s.T) == 0 })
}

func (tb *table) device(row, lane int) series.Device {
	labels := maps.Clone(tb.Tags)
	labels[measurementLabel], labels[laneLabel] = tb.Name, strconv.Itoa(lane)
	for i, c := range tb.cells {
		if c.text != nil {
			labels[tb.Columns[1+i]] = c.text[row]
		}
	}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return series.NewDevice(labels)
}
