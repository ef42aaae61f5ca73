package pushdown

import (
	"context"
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// pushAggregate returns a node that gets an aggregate's rows from the cluster, or nil.
func pushAggregate(ctx context.Context, a *tree.Aggregate, s *selection, settings *value.Settings) (tree.Node, error) {
	if inner := s.distinctLabels(a); inner != nil {
		return pushDistinctLabels(ctx, a, inner, s, settings)
	}
	g := &groups{}
	var window tree.Expr
	for _, key := range a.Groups {
		_, isConstant := key.(*tree.Const)
		switch column, isLabel := s.column(key, source.Label); {
		case isConstant:
		case isLabel:
			g.labels = append(g.labels, column)
		case window == nil && s.readsOnly(key, source.Time):
			window = key
		default:
			return nil, nil
		}
	}
	slices.Sort(g.labels)
	g.labels, g.total = slices.Compact(g.labels), len(a.Groups) == 0

	// A condition on the keys keeps or drops each group whole. But a line keeps only to its labels, and runs on into other windows.
	var ofGroups, ofRows []tree.Expr
	whole := window
	if slices.ContainsFunc(a.Calls, func(c tree.AggregateCall) bool { return c.Func.DrawsLines }) {
		whole = nil
	}
	for _, c := range s.rest {
		if !g.total && s.followsFrom(c, g.labels, whole) {
			ofGroups = append(ofGroups, c)
		} else {
			ofRows = append(ofRows, c)
		}
	}
	if g.witnesses = s.witnessesOf(ofRows); g.witnesses == nil || slices.ContainsFunc(a.Calls, func(c tree.AggregateCall) bool { return !g.planCall(s, c, ofRows) }) {
		return nil, nil
	}
	if window != nil {
		w, ok, err := s.windowsOf(ctx, window, settings)
		if g.windows = w; !ok {
			return nil, err
		}
	}
	g.table = s.table
	return g.node(s, a, ofGroups), nil
}

// followsFrom reports whether an expression depends only on some labels, and on the key of a window, which may be nil.
func (s *selection) followsFrom(e tree.Expr, labels []int, window tree.Expr) bool {
	switch e.(type) {
	case *tree.Subquery, *tree.Outer:
		return false
	case *tree.Column:
		label, ok := s.column(e, source.Label)
		return ok && slices.Contains(labels, label)
	}
	return isSame(e, window) || !slices.ContainsFunc(tree.Operands(e), func(o tree.Expr) bool { return !s.followsFrom(o, labels, window) })
}

// isSame knows columns, constants and calls.
func isSame(x, y tree.Expr) bool {
	switch x := x.(type) {
	case *tree.Column:
		y, ok := y.(*tree.Column)
		return ok && *x == *y
	case *tree.Const:
		y, ok := y.(*tree.Const)
		return ok && x.Of == y.Of && !x.Value.IsNull() && !y.Value.IsNull() && value.Format(x.Of, x.Value, nil) == value.Format(y.Of, y.Value, nil)
	case *tree.Call:
		y, ok := y.(*tree.Call)
		return ok && x.Func.Name == y.Func.Name && x.Type() == y.Type() && slices.EqualFunc(x.Args, y.Args, isSame)
	}
	return false
}

// node returns a scan of the groups, in the shape of the aggregate's rows. Its keys are worked out from each window's first time.
func (g *groups) node(s *selection, a *tree.Aggregate, conditions []tree.Expr) tree.Node {
	scan := &tree.Scan{Table: g, Name: s.scan.Name}
	for i := range g.Columns() {
		scan.Columns = append(scan.Columns, i)
	}
	ofGroups := func(exprs []tree.Expr) (moved []tree.Expr) {
		for _, e := range exprs {
			moved = append(moved, tree.MapColumns(e, func(c *tree.Column) tree.Expr {
				return &tree.Column{Index: 1 + slices.Index(g.labels, s.scan.Columns[c.Index]), Of: c.Of} // the time is first
			}))
		}
		return moved
	}
	out := &tree.Project{Input: scan, Exprs: ofGroups(a.Groups)}
	if len(conditions) > 0 {
		out.Input = &tree.Filter{Input: scan, Where: ofGroups(conditions)}
	}
	for i, r := range g.results {
		out.Exprs = append(out.Exprs, &tree.Column{Index: 1 + len(g.labels) + i, Of: r.of})
	}
	return out
}

// distinctLabels returns the positions of the labels that an aggregate reads, if it could as well read each set of them once, and
// does more than list them.
func (s *selection) distinctLabels(a *tree.Aggregate) []int {
	read := tree.Exprs(a)
	for _, c := range a.Calls {
		if !c.Distinct && c.Func.Name != "min" && c.Func.Name != "max" {
			return nil
		}
	}
	if slices.ContainsFunc(read, func(e tree.Expr) bool { return !s.readsOnly(e, source.Label) }) {
		return nil
	}
	for _, c := range s.rest {
		if s.readsOnly(c, source.Label) {
			read = append(read, c)
		}
	}
	positions := tree.ColumnsOf(read...)
	lists := len(a.Calls) == 0 && len(positions) == len(tree.ColumnsOf(a.Groups...)) &&
		!slices.ContainsFunc(a.Groups, func(e tree.Expr) bool { _, ok := e.(*tree.Column); return !ok })
	if lists {
		return nil
	}
	return positions
}

func pushDistinctLabels(ctx context.Context, a *tree.Aggregate, positions []int, s *selection, settings *value.Settings) (tree.Node, error) {
	inner := &tree.Aggregate{}
	for _, i := range positions {
		inner.Groups = append(inner.Groups, &tree.Column{Index: i, Of: value.Text})
	}
	listed, err := pushAggregate(ctx, inner, s, settings)
	if listed == nil {
		return nil, err
	}
	outer := *a
	outer.Input = listed
	return tree.MapExprs(&outer, func(e tree.Expr) tree.Expr {
		return tree.MapColumns(e, func(c *tree.Column) tree.Expr { return &tree.Column{Index: slices.Index(positions, c.Index), Of: c.Of} })
	}), nil
}

// pointsOf returns the points of some fields in the rows that pass some conditions, or nil if the cluster cannot test those.
func (s *selection) pointsOf(fields []int, conditions []tree.Expr) (all []points) {
	for _, field := range fields {
		where, ok := s.whereOf(slices.DeleteFunc(slices.Clone(conditions), func(c tree.Expr) bool { // that each of its points passes
			args, ok := tree.Called(c, tree.IsNotNull)
			if !ok {
				return false
			}
			column, ok := s.column(args[0], source.Numbers, source.Text)
			return ok && column == field
		}))
		if !ok {
			return nil
		}
		all = append(all, points{field, where})
	}
	return all
}

// witnessesOf returns points of which each row that passes some conditions has one, or nil.
func (s *selection) witnessesOf(conditions []tree.Expr) []points {
	if len(conditions) == 0 {
		return s.pointsOf(s.table.Fields(), nil)
	}
	return s.pointsOf(s.requiredByAll(conditions), conditions)
}

var functions = map[string]client.Function{
	"count": client.Count, "sum": client.Sum, "avg": client.Mean, "min": client.Min, "max": client.Max,
	"first": client.First, "last": client.Last, "time_weighted_mean": client.TimeWeightedMean, "energy": client.Energy,
}

// planCall adds a call's result, if the cluster can give it.
func (g *groups) planCall(s *selection, c tree.AggregateCall, conditions []tree.Expr) bool {
	r := result{function: functions[c.Func.Name], of: c.Func.Result}
	if r.function == "" || c.Distinct || len(c.Order) > 0 {
		return false
	}
	if c.Filter != nil {
		conditions = append(conjuncts([]tree.Expr{c.Filter}), conditions...)
	}
	if len(c.Args) == 2 {
		if _, ok := s.column(c.Args[1], source.Time, source.TimeNanos); !ok {
			return false
		}
	}
	switch {
	case r.function == client.Count && s.countsRows(c.Args):
		if r.points = s.witnessesOf(conditions); len(r.points) > 1 { // two fields may share a row
			return false
		}
	case s.isAnyTime(c.Args[0]):
		r.function = map[client.Function]client.Function{client.Min: client.First, client.Max: client.Last}[r.function]
		r.points, r.time = s.witnessesOf(conditions), true
	default:
		column, ok := s.column(c.Args[0], source.Numbers, source.Text)
		isText := ok && s.table.Members[column].Role == source.Text
		if !ok || isText && !slices.Contains([]client.Function{client.Count, client.First, client.Last}, r.function) {
			return false
		}
		r.points = s.pointsOf([]int{column}, conditions)
	}
	g.results = append(g.results, r)
	return r.function != "" && r.points != nil
}

// countsRows reports whether count has no argument that could be NULL.
func (s *selection) countsRows(args []tree.Expr) bool {
	if len(args) == 0 {
		return true
	}
	c, ok := args[0].(*tree.Const)
	return ok && !c.Value.IsNull() || s.isAnyTime(args[0])
}

func (s *selection) isAnyTime(e tree.Expr) bool {
	_, ok := s.column(e, source.Time, source.TimeNanos)
	return ok
}
