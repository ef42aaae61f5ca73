package bind

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

func (b *binder) exprs(list []syntax.Expr, s *scope) []tree.Expr {
	bound := make([]tree.Expr, len(list))
	for i, e := range list {
		bound[i] = b.expr(e, s)
	}
	return bound
}

func (b *binder) expr(e syntax.Expr, s *scope) tree.Expr {
	b.step(1)
	switch e := e.(type) {
	case *syntax.Literal:
		return literal(e)
	case *syntax.Param:
		for len(b.params) < e.Number {
			b.params = append(b.params, value.Unknown)
		}
		if isUnknown(b.params[e.Number-1]) {
			return &tree.Param{Number: e.Number, Of: value.Unknown}
		}
		return &tree.Param{Number: e.Number, Of: b.params[e.Number-1]}
	case *syntax.Column, *syntax.Call:
		return b.withFields(e, s).expr
	case *syntax.Field:
		return b.field(e, s)
	case *syntax.Cast:
		return b.cast(e, s)
	case *syntax.Case:
		return b.caseExpr(e, s)
	case *syntax.Quantified:
		return b.quantified(e, s)
	case *syntax.Subquery:
		return b.subquery(e, s)
	}
	return b.form(e.(*syntax.Form), s)
}

// withFields binds an expression that may be a record.
func (b *binder) withFields(e syntax.Expr, s *scope) column {
	switch e := e.(type) {
	case *syntax.Column:
		return b.column(e, s)
	case *syntax.Call:
		return b.call(e, s)
	}
	return column{expr: b.expr(e, s)}
}

// recordName names the call that stands for a whole row of a set-returning function. It has no body.
const recordName = "record"

// field picks a column of a set-returning function. Clients ask for that of catalogues, so one that passed through a subquery only binds.
func (b *binder) field(e *syntax.Field, s *scope) tree.Expr {
	record := b.withFields(e.Arg, s)
	i := slices.IndexFunc(record.fields, func(c value.Column) bool { return c.Name == e.Name })
	if i < 0 {
		refuse("the field %q of type %s", e.Name, record.expr.Type())
	}
	if parts, ok := tree.Called(record.expr, recordName); ok {
		return parts[i]
	}
	return &tree.Call{
		Func: &tree.Function{Name: "field " + e.Name, Params: []value.Type{value.Record}, Result: record.fields[i].Type},
		Args: []tree.Expr{record.expr},
	}
}

func literal(e *syntax.Literal) tree.Expr {
	switch e.Kind {
	case syntax.Null:
		return &tree.Const{Of: value.Unknown}
	case syntax.Boolean:
		return &tree.Const{Value: value.NewBool(e.Text == "true"), Of: value.Bool}
	case syntax.String:
		return &tree.Const{Value: value.NewText(e.Text), Of: value.Unknown}
	}
	if n, err := strconv.ParseInt(e.Text, 10, 64); err == nil && n >= math.MinInt32 && n <= math.MaxInt32 {
		return &tree.Const{Value: value.NewInt(n), Of: value.Int4}
	} else if err == nil {
		return &tree.Const{Value: value.NewInt(n), Of: value.Int8}
	}
	v, err := value.ParseText(value.Numeric, e.Text, nil)
	checkAt(e.Position, err)
	return &tree.Const{Value: v, Of: value.Numeric}
}

func (b *binder) form(e *syntax.Form, s *scope) tree.Expr {
	name := strings.ToUpper(string(e.Kind))
	switch {
	case e.Kind == syntax.Row:
		refuse("a row of several values, except in a comparison with another or in IN,")
	case e.Kind == syntax.In && rowOf(e.Args[0]) != nil:
		return b.rowInList(rowOf(e.Args[0]), e.Args[1:], s)
	case e.Kind == syntax.In:
		return b.inList(e.Args[0], e.Args[1:], s)
	}
	allowed := s.allowed
	if e.Kind == syntax.Coalesce || e.Kind == syntax.And || e.Kind == syntax.Or {
		allowed &^= setReturning
	}
	args := make([]tree.Expr, len(e.Args))
	s.in(s.clause, allowed, func() {
		for i, arg := range e.Args {
			switch args[i] = b.expr(arg, s); e.Kind {
			case syntax.And, syntax.Or, syntax.Not, syntax.IsTrue, syntax.IsFalse, syntax.IsUnknown:
				args[i] = b.assign(args[i], value.Bool, name)
			}
		}
	})
	switch e.Kind {
	case syntax.And:
		return function.And(args...)
	case syntax.Or:
		return function.Or(args...)
	case syntax.Not:
		return function.Not(args[0])
	case syntax.IsNull, syntax.IsUnknown:
		return function.IsNull(args[0], true)
	case syntax.IsTrue, syntax.IsFalse:
		return function.Is(args[0], e.Kind == syntax.IsTrue)
	case syntax.IsDistinct:
		if i := slices.IndexFunc(e.Args, isNullLiteral); i >= 0 {
			return function.IsNull(args[1-i], false)
		}
		return function.IsDistinct(b.resolve("=", 0, args...))
	case syntax.NullIf:
		return b.nullIf(args[0], args[1])
	case syntax.Coalesce:
		return function.Coalesce(b.unify(name, args)...)
	case syntax.Greatest, syntax.Least:
		args = b.unify(name, args)
		check(function.CheckComparable(args[0].Type()))
		return function.Extreme(string(e.Kind), args)
	case syntax.Array:
		if len(args) == 0 {
			fail(indeterminateDatatype, "cannot determine type of empty array")
		}
		args = b.unify(name, args)
		arrayOf(args[0].Type())
		return function.Array(args[0].Type(), args)
	case syntax.Subscript:
		if args[0].Type().Elem() == 0 {
			refuse("a subscript of type %s", args[0].Type())
		}
		return function.Subscript(args[0], b.assign(args[1], value.Int4, "a subscript"))
	case syntax.CollateInC:
		if t := args[0].Type(); t != value.Unknown && t.Category() != value.Strings {
			refuse("a collation of type %s", t)
		}
		return args[0]
	case syntax.CurrentDate:
		return b.coerce(b.resolve("now", 0), value.Date, function.Explicit)
	case syntax.LocalTime:
		return b.coerce(b.resolve("now", 0), value.Timestamp, function.Explicit)
	}
	return b.resolve("now", 0)
}

func isNullLiteral(e syntax.Expr) bool {
	l, ok := e.(*syntax.Literal)
	return ok && l.Kind == syntax.Null
}

func arrayOf(t value.Type) value.Type {
	if t.Array() == 0 {
		refuse("an array of type %s", t)
	}
	return t.Array()
}

// nullIf gives the first operand's own type where PostgreSQL compares mixed types without a cast.
func (b *binder) nullIf(x, y tree.Expr) tree.Expr {
	result := function.NullIf(b.resolve("=", 0, x, y))
	if x.Type() == value.Varchar {
		x = b.coerce(x, value.Text, function.Implicit)
	}
	for _, family := range [][]value.Type{{value.Int2, value.Int4, value.Int8}, {value.Date, value.Timestamp, value.Timestamptz}, {value.Name, value.Text}} {
		if slices.Contains(family, x.Type()) && slices.Contains(family, result.Type()) {
			return b.coerce(result, x.Type(), function.Assignment)
		}
	}
	return result
}

func (b *binder) caseExpr(e *syntax.Case, s *scope) tree.Expr {
	c := &tree.Case{}
	results := []tree.Expr{&tree.Const{Of: value.Unknown}} // ELSE has the first say in the type
	s.in(s.clause, s.allowed&^setReturning, func() {
		for i, when := range e.When {
			if e.Subject == nil {
				c.When = append(c.When, b.condition(when, s, "CASE/WHEN"))
			} else {
				c.When = append(c.When, b.resolve("=", 0, b.typed(b.expr(e.Subject, s)), b.expr(when, s)))
			}
			results = append(results, b.expr(e.Then[i], s))
		}
		if e.Else != nil {
			results[0] = b.expr(e.Else, s)
		}
	})
	results = b.unify("CASE", results)
	c.Else, c.Then = results[0], results[1:]
	return c
}

// inList makes one array of the items that read no column, if they have a common type with the subject. It compares the rest one by one.
func (b *binder) inList(subject syntax.Expr, list []syntax.Expr, s *scope) tree.Expr {
	left, items := b.expr(subject, s), b.exprs(list, s)
	fixed := slices.DeleteFunc(slices.Clone(items), readsRow)
	var tests []tree.Expr
	types := append([]value.Type{left.Type()}, tree.TypesOf(fixed)...)
	common, err := function.CommonType("IN", types)
	if len(fixed) > 1 && err == nil && common.Array() != 0 && !slices.ContainsFunc(types, func(t value.Type) bool { return !function.Casts(t, common, function.Implicit) }) {
		tests = append(tests, b.quantifiedArray("=", false, left, function.Array(common, b.coerceAll(fixed, common, function.Implicit))))
		items = slices.DeleteFunc(items, func(e tree.Expr) bool { return !readsRow(e) })
	}
	for _, item := range items {
		if len(tests) > 0 {
			left = b.expr(subject, s)
		}
		tests = append(tests, b.resolve("=", 0, left, item))
	}
	if len(tests) == 1 {
		return tests[0]
	}
	return function.Or(tests...)
}

func readsRow(e tree.Expr) bool { return tree.Has[*tree.Column](e) || tree.Has[*placeholder](e) }

// comparison resolves the operator of ANY or ALL.
func (b *binder) comparison(op string, left, right value.Type) *tree.Function {
	f, err := function.Resolve(op, []value.Type{left, right}, b.catalog.Functions(op))
	if check(err); f.Result != value.Bool {
		fail(wrongObjectType, "op ANY/ALL requires operator to yield boolean")
	}
	return f
}

func (b *binder) quantifiedArray(op string, all bool, left, array tree.Expr) tree.Expr {
	elem := array.Type().Elem()
	if array.Type() == value.Unknown {
		elem = value.Unknown
	} else if elem == 0 {
		fail(wrongObjectType, "op ANY/ALL (array) requires array on right side")
	}
	f := b.comparison(op, left.Type(), elem)
	if elem != f.Params[1] {
		array = b.coerce(array, arrayOf(f.Params[1]), function.Implicit)
	}
	return &tree.Quantified{Op: f, All: all, Left: b.coerce(left, f.Params[0], function.Implicit), Array: array}
}

func (b *binder) quantified(e *syntax.Quantified, s *scope) tree.Expr {
	q, ok := e.Right.(*syntax.Select)
	if row := rowOf(e.Left); row != nil && ok && e.Op == "=" && !e.All {
		return b.rowInQuery(row, q, s)
	}
	left := b.expr(e.Left, s)
	if !ok {
		return b.quantifiedArray(e.Op, e.All, left, b.expr(e.Right, s))
	}
	sub := b.innerQuery(q, s, true)
	if sub.Kind, sub.Op = tree.AnyRow, b.comparison(e.Op, left.Type(), sub.Of); e.All {
		sub.Kind = tree.AllRows
	}
	sub.Left, sub.Query, sub.Of = b.coerce(left, sub.Op.Params[0], function.Implicit), b.converted(sub.Query, sub.Op.Params[1:]), value.Bool
	return sub
}

func (b *binder) subquery(e *syntax.Subquery, s *scope) tree.Expr {
	sub := b.innerQuery(e.Query, s, e.Keyword != "exists")
	switch e.Keyword {
	case "exists":
		sub.Kind, sub.Of = tree.Exists, value.Bool
	case "array":
		sub.Kind, sub.Of = tree.ArrayOfRows, arrayOf(sub.Of)
	}
	return sub
}

func (b *binder) innerQuery(q *syntax.Select, s *scope, oneColumn bool) *tree.Subquery {
	r := b.resolved(b.query(q, s))
	sub := &tree.Subquery{Query: r.node, Bindings: s.bindings}
	if s.bindings = nil; !oneColumn {
		return sub
	}
	if len(r.names) != 1 {
		fail(value.SyntaxError, "subquery must return only one column")
	}
	sub.Of, b.subqueryNames[q] = r.node.Types()[0], r.names[0]
	return sub
}
