package influxql

import (
	"context"
	"maps"
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// subquery is a statement whose tables are another's series.
type subquery struct {
	*plan.Subquery
	inner *tableSelect
	keys  []string // of its GROUP BY, without those that top and bottom hand down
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

// planSubquery gives the inner statement what it inherits: the outer one's tags, those of its top or bottom, and, where it has none, its order, zone and windows.
func (s *session) planSubquery(ctx context.Context, inner, outer *ql.SelectStatement) (*subquery, error) {
	if slices.ContainsFunc(inner.Fields, isSample) || slices.ContainsFunc(outer.Fields, isSample) {
		return nil, refuse("a sample cannot be in a subquery, nor of one")
	}
	if err := checkShape(outer); err != nil {
		return nil, err
	}
	outer = outer.Clone()
	windows, err := takeInterval(outer, s.Now)
	if err != nil {
		return nil, err
	}
	for _, d := range outer.Dimensions {
		if _, isTag := d.Expr.(*ql.VarRef); isTag {
			inner.Dimensions = append(inner.Dimensions, d)
		}
	}
	if len(inner.SortFields) == 0 {
		inner.SortFields = outer.SortFields
	}
	if inner.Location == nil {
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
	if _, read.Start, read.End, err = s.takeTime(ctx, outer.Condition, outer.Location); err != nil {
		return nil, err
	}
	windows.Inherited = true
	q, err := s.planTables(ctx, inner, read, windows)
	if err != nil {
		return nil, err
	}
	sub := &subquery{s.NewSubquery(&q.Statement), q, q.Keys}
	q.chosen, q.Sel, q.Keys = sel, sel.Selection, slices.Compact(slices.Sorted(slices.Values(slices.Concat(q.Keys, tagsOfTop(outer)))))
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
	return sub.inner.compiled.integerColumns(sub.inner.st)
}

func (l *selectList) integerColumns(st *ql.SelectStatement) map[string]bool {
	whole := map[string]bool{}
	for i, name := range st.ColumnNames()[1:] {
		whole[name] = l.whole[i]
	}
	return whole
}

// markRowsFor gives every row a mark, if a list has no function and names text, or some column or tag of the subquery.
func (sub *subquery) markRowsFor(list *selectList) {
	known := sub.schema()
	if list.Functions > 0 || !slices.ContainsFunc(list.Inputs, func(in plan.Input) bool {
		_, isTag := known.tags[in.Name]
		return isTag || known.fields[in.Name] != ql.Unknown || series.IsText(in.Name)
	}) {
		return
	}
	sub.Mark = "__row__"
	for known.fields[sub.Mark] != ql.Unknown {
		sub.Mark += "_"
	}
}

// refuseTextIn fails if the outer statement's condition compares a column of text.
func (sub *subquery) refuseTextIn(where ql.Expr) error {
	columns := sub.schema().fields
	for _, name := range slices.Sorted(maps.Keys(comparisonsWithText(where))) {
		if columns[name] == ql.String {
			return refuseOuterText(name)
		}
	}
	return nil
}

func refuseOuterText(name string) error {
	return refuse("WHERE: %q is text, which can be compared only where it is stored: move the condition into the subquery", name)
}

func (sub *subquery) schema() schema {
	known := schema{fields: map[string]ql.DataType{}, tags: map[string]struct{}{}}
	for name, isNumber := range sub.Numbers() {
		if known.fields[name] = ql.Float; !isNumber {
			known.fields[name] = ql.Tag
		}
	}
	for i, name := range sub.inner.compiled.Columns[1:] {
		if sub.inner.compiled.GivesText(i) {
			known.fields[name] = ql.String
		}
	}
	for _, key := range sub.keys {
		known.tags[key] = struct{}{}
	}
	return known
}
