package bind

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// equal reports whether two expressions, which may be nil, are written the same. A subquery equals only itself.
func equal(x, y tree.Expr) bool {
	if x == nil || y == nil || x == y {
		return x == y
	}
	if x.Type() != y.Type() {
		return false
	}
	switch x := x.(type) {
	case *tree.Column:
		return sameLeaf(x, y)
	case *tree.Param:
		return sameLeaf(x, y)
	case *tree.Outer:
		return sameLeaf(x, y)
	case *placeholder:
		return sameLeaf(x, y)
	case *tree.Const:
		y, ok := y.(*tree.Const)
		return ok && x.Value.IsNull() == y.Value.IsNull() && (x.Value.IsNull() || value.Format(x.Of, x.Value, nil) == value.Format(y.Of, y.Value, nil))
	case *tree.Call:
		y, ok := y.(*tree.Call)
		return ok && x.Func.Name == y.Func.Name && equalAll(x.Args, y.Args)
	case *tree.Quantified:
		y, ok := y.(*tree.Quantified)
		return ok && x.Op.Name == y.Op.Name && x.All == y.All && equal(x.Left, y.Left) && equal(x.Array, y.Array)
	case *tree.Case:
		y, ok := y.(*tree.Case)
		return ok && equalAll(x.When, y.When) && equalAll(x.Then, y.Then) && equal(x.Else, y.Else)
	case *tree.Subquery:
		y, ok := y.(*tree.Subquery)
		return ok && x.Query == y.Query
	}
	return false
}

func sameLeaf[T comparable](x *T, y any) bool {
	other, ok := y.(*T)
	return ok && *x == *other
}

func equalAll(x, y []tree.Expr) bool { return slices.EqualFunc(x, y, equal) }

func containsEqual(exprs []tree.Expr, e tree.Expr) bool {
	return slices.ContainsFunc(exprs, func(other tree.Expr) bool { return equal(other, e) })
}

func equalKeys(x, y []tree.SortKey) bool {
	return slices.EqualFunc(x, y, func(x, y tree.SortKey) bool {
		return x.Desc == y.Desc && x.NullsFirst == y.NullsFirst && equal(x.Expr, y.Expr)
	})
}

func equalCalls(x, y tree.AggregateCall) bool {
	return x.Func.Name == y.Func.Name && x.Distinct == y.Distinct && equalAll(x.Args, y.Args) && equalKeys(x.Order, y.Order) && equal(x.Filter, y.Filter)
}

// positionIn returns where a list has an item, after adding it if need be.
func positionIn[T any](list *[]T, item T, same func(x, y T) bool) int {
	if i := slices.IndexFunc(*list, func(other T) bool { return same(other, item) }); i >= 0 {
		return i
	}
	*list = append(*list, item)
	checkWidth(len(*list))
	return len(*list) - 1
}
