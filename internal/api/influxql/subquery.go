package influxql

import (
	"context"
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// subquery is a statement whose tables are another's series. Each column is a field, and their tags and columns of text are labels.
type subquery struct {
	inner *tableSelect
	keys  []string                   // of its GROUP BY, without those that top and bottom hand down
	mark  string                     // if not empty, a field that every row has
	found map[[2]int64][]fold.Series // by the outer range
	// tangled says that some rows share a time, and are of no one device.
	tangled bool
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

// planSubquery gives the inner statement what it inherits: the outer one's tags, those of its top or bottom, its order, zone and, if it has none, windows.
func (s *session) planSubquery(ctx context.Context, inner, outer *ql.SelectStatement) (*subquery, error) {
	switch {
	case slices.ContainsFunc(inner.Fields, isSample) || slices.ContainsFunc(outer.Fields, isSample):
		return nil, refuse("a sample cannot be in a subquery, nor of one")
	case len(inner.SortFields) > 0 && inner.TimeAscending() != outer.TimeAscending():
		return nil, refuse("a subquery must be ordered in the same direction as its statement")
	}
	if err := checkShape(outer); err != nil {
		return nil, err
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
	read := sel // the outer range decides which fields a wildcard means
	if _, read.start, read.end, err = s.takeTime(ctx, outer.Condition, outer.Location); err != nil {
		return nil, err
	}
	windows.inherited = true
	q, err := s.planTables(ctx, inner, read, windows)
	if err != nil {
		return nil, err
	}
	sub := &subquery{inner: q, keys: q.keys, found: map[[2]int64][]fold.Series{}}
	q.sel, q.keys = sel, slices.Compact(slices.Sorted(slices.Values(slices.Concat(q.keys, tagsOfTop(outer)))))
	return sub, nil
}

// tagsOfTop returns the names between the field and the number in a statement's top or bottom.
func tagsOfTop(st *ql.SelectStatement) (names []string) {
	ql.WalkFunc(st.Fields, func(n ql.Node) {
		if c, ok := n.(*ql.Call); ok && (c.Name == string(fold.Top) || c.Name == string(fold.Bottom)) && len(c.Args) > 2 {
			for _, arg := range c.Args[1:] {
				if ref, ok := arg.(*ql.VarRef); ok {
					names = append(names, ref.Val)
				}
			}
		}
	})
	return names
}

// integers returns the columns that are such whatever the type of their fields. sub may be nil.
func (sub *subquery) integers() map[string]bool {
	if sub == nil {
		return nil
	}
	return sub.inner.list.integerColumns(sub.inner.st)
}

func (l *selectList) integerColumns(st *ql.SelectStatement) map[string]bool {
	whole := map[string]bool{}
	for i, name := range st.ColumnNames()[1:] {
		whole[name] = l.whole[i]
	}
	return whole
}

// markRowsFor gives every row a mark, if a list has no function and names some column or tag of the subquery.
func (sub *subquery) markRowsFor(list *selectList) {
	known := sub.schema()
	if list.functions > 0 || !slices.ContainsFunc(list.inputs, func(in input) bool {
		_, isTag := known.tags[in.name]
		return isTag || known.fields[in.name] != ql.Unknown
	}) {
		return
	}
	sub.mark = "__row__"
	for known.fields[sub.mark] != ql.Unknown {
		sub.mark += "_"
	}
}

func (sub *subquery) schema() schema {
	known, list := schema{fields: map[string]ql.DataType{}, tags: map[string]struct{}{}}, sub.inner.list
	for i, name := range sub.inner.st.ColumnNames()[1:] {
		known.fields[name] = ql.Float
		if f := list.formulas[i]; len(f) == 1 && list.inputs[int(f[0].Number)].tag {
			known.fields[name] = ql.Tag
		}
	}
	for _, key := range sub.keys {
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
			found, tangled := tables[i].series(q.descending, sub.mark)
			all, sub.tangled = append(all, found...), sub.tangled || tangled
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
