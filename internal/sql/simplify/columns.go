package simplify

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
)

// pruneAll returns n with all its own columns, and below it only those that it needs.
func (p *planner) pruneAll(n tree.Node) tree.Node {
	if !p.affords(0) {
		return n
	}
	return p.exactly(n, upTo(len(n.Types())))
}

// exactly returns n with just the given columns, which are in order.
func (p *planner) exactly(n tree.Node, need []int) tree.Node {
	pruned, has := p.prune(n, need)
	if len(has) == len(need) || !p.affords(len(need)*tree.PartBytes) {
		return pruned
	}
	types := pruned.Types()
	picked := &tree.Project{Input: pruned}
	for _, column := range need {
		i, _ := slices.BinarySearch(has, column)
		picked.Exprs = append(picked.Exprs, &tree.Column{Index: i, Of: types[i]})
	}
	return picked
}

// prune returns a node that has at least the needed columns of n, and which of them it has. Both lists are in order.
func (p *planner) prune(n tree.Node, need []int) (_ tree.Node, has []int) {
	if !p.affords(0) {
		return n, need
	}
	switch n := n.(type) {
	case *tree.Scan:
		return &tree.Scan{Table: n.Table, Name: n.Name, Columns: pick(n.Columns, need)}, need
	case *tree.Project:
		pruned, _ := p.overInput(&tree.Project{Input: n.Input, Exprs: pick(n.Exprs, need)}, nil)
		return merged(pruned.(*tree.Project)), need
	case *tree.Aggregate:
		_, calls := split(need, len(n.Groups))
		calls = union(calls, lineCalls(n))
		pruned, _ := p.overInput(&tree.Aggregate{Input: n.Input, Groups: n.Groups, Calls: pick(n.Calls, calls)}, nil)
		return pruned, joined(upTo(len(n.Groups)), len(n.Groups), calls)
	case *tree.Window:
		width := len(n.Input.Types())
		passed, calls := split(need, width)
		if len(calls) == 0 {
			return p.prune(n.Input, need)
		}
		pruned, has := p.overInput(&tree.Window{Input: n.Input, Partition: n.Partition, Order: n.Order, Calls: pick(n.Calls, calls)}, passed)
		return pruned, joined(has, width, calls)
	case *tree.Expand:
		width := len(n.Input.Types())
		passed, _ := split(need, width)
		pruned, has := p.overInput(n, passed)
		return pruned, joined(has, width, upTo(len(n.Types())-width))
	case *tree.Filter, *tree.Sort, *tree.Limit, *tree.Distinct:
		return p.overInput(n, need)
	case *tree.Join:
		width := len(n.Left.Types())
		left, right := split(union(need, tree.ColumnsOf(tree.Exprs(n)...)), width)
		has = joined(left, width, right)
		return p.renumbered(&tree.Join{Kind: n.Kind, Left: p.exactly(n.Left, left), Right: p.exactly(n.Right, right), On: n.On, Lateral: n.Lateral}, has), has
	case *tree.SetOp:
		if n.Kind == tree.Union && n.All {
			return tree.MapInputs(n, func(in tree.Node) tree.Node { return p.exactly(in, need) }), need
		}
	}
	return p.renumbered(tree.MapInputs(n, p.pruneAll), nil), upTo(len(n.Types()))
}

// lineCalls returns the calls by which an aggregate's groups bear on each other.
func lineCalls(n *tree.Aggregate) (calls []int) {
	for i, c := range n.Calls {
		if c.Func.DrawsLines && len(n.Groups) > 0 {
			calls = append(calls, i)
		}
	}
	return calls
}

// overInput prunes the one input of n to what n reads and some more. It also returns which columns that input has.
func (p *planner) overInput(n tree.Node, more []int) (_ tree.Node, has []int) {
	n = tree.MapInputs(n, func(in tree.Node) tree.Node {
		in, has = p.prune(in, union(more, tree.ColumnsOf(tree.Exprs(n)...)))
		return in
	})
	return p.renumbered(n, has), has
}

// renumbered makes the expressions of n read a row that has just the given columns, and prunes their subqueries.
func (p *planner) renumbered(n tree.Node, has []int) tree.Node {
	var visit func(tree.Expr) tree.Expr
	visit = func(e tree.Expr) tree.Expr {
		switch e := tree.MapOperands(e, visit).(type) {
		case *tree.Column:
			i, _ := slices.BinarySearch(has, e.Index)
			return &tree.Column{Index: i, Of: e.Of}
		case *tree.Subquery:
			if e.Kind == tree.Exists {
				e.Query = p.exactly(e.Query, nil)
			} else {
				e.Query = p.pruneAll(e.Query)
			}
			return e
		default:
			return e
		}
	}
	return tree.MapExprs(n, visit)
}

// merged drops a projection that changes nothing, and makes one of two if the lower one only picks columns.
func merged(p *tree.Project) tree.Node {
	isComputed := func(e tree.Expr) bool { return len(tree.Operands(e)) > 0 || tree.Has[*tree.Subquery](e) }
	if lower, ok := p.Input.(*tree.Project); ok && !slices.ContainsFunc(lower.Exprs, isComputed) {
		p = tree.MapExprs(&tree.Project{Input: lower.Input, Exprs: p.Exprs}, func(e tree.Expr) tree.Expr {
			return tree.MapColumns(e, func(c *tree.Column) tree.Expr { return lower.Exprs[c.Index] })
		}).(*tree.Project)
	}
	for i, e := range p.Exprs {
		if c, ok := e.(*tree.Column); !ok || c.Index != i {
			return p
		}
	}
	if len(p.Exprs) == len(p.Input.Types()) {
		return p.Input
	}
	return p
}

func upTo(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}

func pick[T any](all []T, positions []int) []T {
	picked := make([]T, len(positions))
	for i, position := range positions {
		picked[i] = all[position]
	}
	return picked
}

func union(x, y []int) []int {
	both := slices.Concat(x, y)
	slices.Sort(both)
	return slices.Compact(both)
}

// split divides columns at a width, and counts those after it from there.
func split(columns []int, width int) (before, after []int) {
	i, _ := slices.BinarySearch(columns, width)
	return columns[:i], joined(nil, -width, columns[i:])
}

// joined undoes split.
func joined(before []int, width int, after []int) []int {
	all := slices.Clone(before)
	for _, column := range after {
		all = append(all, width+column)
	}
	return all
}
