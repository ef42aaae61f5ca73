package bind

import (
	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// A row such as (turbine, time) is no value here. Comparing two becomes comparisons of their parts.

// rowOf returns the parts of a row, or nil if e is none.
func rowOf(e syntax.Expr) []syntax.Expr {
	if f, ok := e.(*syntax.Form); ok && f.Kind == syntax.Row {
		return f.Args
	}
	return nil
}

func checkSameWidth(left, right int) {
	if checkWidth(left); left != right {
		fail(value.SyntaxError, "unequal number of entries in row expressions")
	}
}

func (b *binder) compareRows(op string, left, right []syntax.Expr, s *scope) tree.Expr {
	checkSameWidth(len(left), len(right))
	compare := func(op string, i int) tree.Expr { return b.resolve(op, 0, b.expr(left[i], s), b.expr(right[i], s)) }
	last := len(left) - 1
	switch op {
	case "=", "<>":
		var parts []tree.Expr
		for i := range left {
			parts = append(parts, compare(op, i))
		}
		if op == "=" {
			return function.And(parts...)
		}
		return function.Or(parts...)
	case "<", "<=", ">", ">=":
		decided := &tree.Case{} // by the first parts that are not equal
		for i := range last {
			decided.When, decided.Then = append(decided.When, function.Not(function.Is(compare("=", i), true))), append(decided.Then, compare(op, i))
		}
		decided.Else = compare(op, last)
		return decided
	}
	refuse("the operator %s on rows", op)
	return nil
}

func (b *binder) rowInList(row, list []syntax.Expr, s *scope) tree.Expr {
	var tests []tree.Expr
	for _, item := range list {
		if rowOf(item) == nil {
			refuse("comparing a row with anything but a row")
		}
		tests = append(tests, b.compareRows("=", row, rowOf(item), s))
	}
	return function.Or(tests...)
}

// rowInQuery is true if the query has an equal row, and else null if it has one that differs only by nulls.
func (b *binder) rowInQuery(row []syntax.Expr, q *syntax.Select, s *scope) tree.Expr {
	exists := func(test func(equal tree.Expr) tree.Expr) tree.Expr {
		left := b.exprs(row, s)
		sub := b.innerQuery(q, s, false)
		checkSameWidth(len(left), len(sub.Query.Types()))
		var parts []tree.Expr
		for i, right := range columnsOf(sub.Query) {
			if left[i].Type() != value.Unknown {
				sub.Bindings = append(sub.Bindings, tree.Binding{Slot: b.slots, Expr: left[i]})
				left[i] = &tree.Outer{Slot: b.slots, Of: left[i].Type()}
				b.slots++
			}
			parts = append(parts, b.resolve("=", 0, left[i], right))
		}
		// The limit keeps these conditions above the query, which then runs only once.
		sub.Query = &tree.Filter{Input: &tree.Limit{Input: sub.Query}, Where: []tree.Expr{test(function.And(parts...))}}
		sub.Kind, sub.Of = tree.Exists, value.Bool
		return sub
	}
	return &tree.Case{
		When: []tree.Expr{exists(func(e tree.Expr) tree.Expr { return e }), exists(func(e tree.Expr) tree.Expr { return function.IsNull(e, true) })},
		Then: []tree.Expr{&tree.Const{Value: value.NewBool(true), Of: value.Bool}, &tree.Const{Of: value.Bool}},
		Else: &tree.Const{Value: value.NewBool(false), Of: value.Bool},
	}
}
