package simplify

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// pushDown returns n filtered by some conditions, with those and its own as far down as they can stand.
// Conditions keep their order, so that one can guard the next.
func (p *planner) pushDown(n tree.Node, where []tree.Expr) tree.Node {
	if !p.affords(tree.Size(where...) * tree.PartBytes) { // each branch of a union gets its own
		return n
	}
	n = tree.MapSubqueries(n, func(q tree.Node) tree.Node { return p.pushDown(q, nil) })
	var below []tree.Expr
	switch n := n.(type) {
	case *tree.Filter:
		return p.pushDown(n.Input, append(conjuncts(n.Where), where...))
	case *tree.Join:
		return p.pushIntoJoin(n, where)
	case *tree.Sort:
		below, where = where, nil
	case *tree.Project:
		below, where = p.translate(where, func(i int) tree.Expr { return n.Exprs[i] })
	case *tree.Aggregate:
		if len(n.Groups) > 0 {
			lines := lineCalls(n) != nil // a line keeps to its labels, but not to its window
			below, where = p.translate(where, func(i int) tree.Expr {
				key := at(n.Groups, i)
				if label, ok := key.(*tree.Column); lines && (!ok || label.Of != value.Text) {
					return nil
				}
				return key
			})
		}
	case *tree.Window:
		below, where = p.translate(where, among(n.Partition))
	case *tree.Distinct:
		below, where = p.translate(where, among(n.On))
	case *tree.Expand:
		width := len(n.Input.Types())
		below, where = divide(where, func(e tree.Expr) bool { return readsOnly(e, 0, width) })
	case *tree.SetOp:
		below, where = divide(where, func(e tree.Expr) bool {
			return n.Kind == tree.Union && tree.Size(e) <= tree.MaxGrownSize && !tree.Has[*tree.Subquery](e)
		})
	}
	return filtered(tree.MapInputs(n, func(in tree.Node) tree.Node { return p.pushDown(in, below) }), where)
}

func (p *planner) pushIntoJoin(j *tree.Join, where []tree.Expr) tree.Node {
	leftWidth, width := len(j.Left.Types()), len(j.Types())
	onLeft := func(e tree.Expr) bool { return readsOnly(e, 0, leftWidth) }
	onRight := func(e tree.Expr) bool { return readsOnly(e, leftWidth, width) }
	on := conjuncts(j.On)
	var left, right []tree.Expr
	switch j.Kind {
	case tree.InnerJoin:
		left, on = divide(slices.Concat(on, where), onLeft)
		right, on = divide(on, onRight)
		where = nil
	case tree.LeftJoin:
		left, where = divide(where, onLeft)
		right, on = divide(on, onRight)
	case tree.RightJoin:
		right, where = divide(where, onRight)
		left, on = divide(on, onLeft)
	}
	toLeft, toRight := p.implied(right, on, onLeft), p.implied(left, on, onRight)
	if j.Kind != tree.LeftJoin {
		left = append(left, toLeft...)
	}
	if j.Kind != tree.RightJoin {
		right = append(right, toRight...)
	}
	for i, e := range right {
		right[i] = tree.Shift(e, -leftWidth)
	}
	return filtered(&tree.Join{Kind: j.Kind, Left: p.pushDown(j.Left, left), Right: p.pushDown(j.Right, right), On: on, Lateral: j.Lateral}, where)
}

// implied carries comparisons of a column with constants over to the column that a join equates with it.
// So a range of times on one side narrows the scan of the other too.
func (p *planner) implied(conditions, on []tree.Expr, onOtherSide func(tree.Expr) bool) (carried []tree.Expr) {
	for _, e := range conditions {
		from := comparedColumn(e)
		if from == nil || !p.affords(0) {
			continue
		}
		for _, link := range on {
			sides, ok := tree.Called(link, "=")
			for i := 0; ok && i < 2 && len(carried) < tree.MaxGrownSize; i++ {
				x, _ := sides[i].(*tree.Column)
				y, _ := sides[1-i].(*tree.Column)
				if x != nil && y != nil && *x == *from && x.Of == y.Of && onOtherSide(y) {
					carried = append(carried, tree.MapColumns(e, func(*tree.Column) tree.Expr { return y }))
				}
			}
		}
	}
	return carried
}

// comparedColumn returns the column that a condition compares with something that reads no row, or nil.
func comparedColumn(e tree.Expr) *tree.Column {
	var op *tree.Function
	switch e := e.(type) {
	case *tree.Call:
		op = e.Func
	case *tree.Quantified:
		op = e.Op
	default:
		return nil
	}
	if _, ok := function.Outcomes(op); !ok || tree.Has[*tree.Subquery](e) {
		return nil
	}
	sides := tree.Operands(e)
	for i, side := range sides {
		if c, ok := side.(*tree.Column); ok && !tree.Has[*tree.Column](sides[1-i]) {
			return c
		}
	}
	return nil
}

func filtered(n tree.Node, where []tree.Expr) tree.Node {
	if len(where) == 0 {
		return n
	}
	costly, cheap := divide(where, tree.Has[*tree.Subquery])
	return &tree.Filter{Input: n, Where: append(cheap, costly...)}
}

// conjuncts takes folded conditions apart at AND, and drops those that are true.
func conjuncts(conditions []tree.Expr) (all []tree.Expr) {
	for _, e := range conditions {
		if args, ok := tree.Called(e, tree.And); ok {
			all = append(all, conjuncts(args)...)
		} else if c, ok := e.(*tree.Case); ok && isTrue(c.Then[0]) && !mayBeTrue(c.Else) && !slices.ContainsFunc(c.Then[1:], mayBeTrue) {
			all = append(all, conjuncts(c.When[:1])...)
		} else if !isTrue(e) {
			all = append(all, e)
		}
	}
	return all
}

func isTrue(e tree.Expr) bool {
	v, _ := constant(e)
	return v.Bool()
}

func mayBeTrue(e tree.Expr) bool { return isVariable(e) || isTrue(e) }

func divide(exprs []tree.Expr, test func(tree.Expr) bool) (passed, rest []tree.Expr) {
	for _, e := range exprs {
		if test(e) {
			passed = append(passed, e)
		} else {
			rest = append(rest, e)
		}
	}
	return passed, rest
}

func readsOnly(e tree.Expr, first, end int) bool {
	return !slices.ContainsFunc(tree.ColumnsOf(e), func(i int) bool { return i < first || i >= end })
}

func at(exprs []tree.Expr, i int) tree.Expr {
	if i < len(exprs) {
		return exprs[i]
	}
	return nil
}

// among gives the columns that are themselves some of the keys.
func among(keys []tree.Expr) func(int) tree.Expr {
	return func(i int) tree.Expr {
		for _, key := range keys {
			if c, ok := key.(*tree.Column); ok && c.Index == i {
				return c
			}
		}
		return nil
	}
}

// translate rewrites the conditions that can stand below a node. source gives what a column is there, or nil.
func (p *planner) translate(where []tree.Expr, source func(column int) tree.Expr) (below, stay []tree.Expr) {
	for _, e := range where {
		if !p.affords(0) {
			return nil, where
		}
		if moved, ok := tree.Substitute(e, source); ok {
			below = append(below, moved)
		} else {
			stay = append(stay, e)
		}
	}
	return conjuncts(below), stay
}
