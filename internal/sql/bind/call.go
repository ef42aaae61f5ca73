package bind

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// synonyms are keywords that call a function of another name.
var synonyms = map[string]string{"current_catalog": "current_database", "current_role": "current_user", "user": "current_user"}

// resolve chooses a function, and converts its arguments.
func (b *binder) resolve(name string, position int, args ...tree.Expr) *tree.Call {
	if synonym, ok := synonyms[name]; ok {
		name = synonym
	}
	f, err := function.Resolve(name, tree.TypesOf(args), b.catalog.Functions(name))
	checkAt(position, err)
	call := &tree.Call{Func: f, Args: slices.Clone(args)}
	for i, param := range f.Params {
		if param == value.Unknown {
			call.Args[i] = b.typed(args[i])
		} else {
			call.Args[i] = b.coerce(args[i], param, function.Implicit)
		}
	}
	return call
}

// checkCallSyntax fails if a call has parts that its function does not take, or lacks one.
func (b *binder) checkCallSyntax(e *syntax.Call, f *tree.Function) {
	isAggregate, isOrderedSet := f.Kind == tree.Aggregating, function.IsOrderedSet(f.Name)
	switch {
	case e.Schema != "" && e.Schema != "pg_catalog" && (e.Schema != "information_schema" && e.Schema != "public" || len(b.catalog.Functions(e.Name)) == 0):
		failAt(e.Position, value.UndefinedFunction, "function %s.%s does not exist", e.Schema, e.Name)
	case !isAggregate && (e.Star || e.Distinct || e.Order != nil || e.Filter != nil || e.Over != nil && f.Kind != tree.Windowing):
		failAt(e.Position, wrongObjectType, "%s is not an aggregate function", e.Name)
	case isAggregate && len(f.Params) == 0 && !e.Star:
		failAt(e.Position, wrongObjectType, "%s(*) must be used to call a parameterless aggregate function", e.Name)
	case f.Kind == tree.Windowing && e.Over == nil:
		failAt(e.Position, wrongObjectType, "window function %s requires an OVER clause", e.Name)
	case e.WithinGroup != isOrderedSet, isOrderedSet && (len(e.Order) != 1 || e.Order[0].Desc), e.Over != nil && (e.Distinct || e.Order != nil):
		refuse("this use of DISTINCT, ORDER BY or WITHIN GROUP with %s", e.Name)
	}
}

func notAllowed(kind tree.Kind, clause string) {
	switch kind {
	case tree.Aggregating:
		fail(value.GroupingError, "aggregate functions are not allowed in %s", clause)
	case tree.Windowing:
		fail(windowingError, "window functions are not allowed in %s", clause)
	}
	refuse("a set-returning function here")
}

// require fails unless calls of a kind may stand in the scope.
func (s *scope) require(kind tree.Kind) {
	if s.allowed&[...]allowance{tree.Aggregating: aggregates, tree.Windowing: windows, tree.SetReturning: setReturning}[kind] == 0 {
		notAllowed(kind, s.clause)
	}
}

// forbid fails if one of some expressions has a call of one of some kinds.
func forbid(exprs []tree.Expr, clause string, kinds ...tree.Kind) {
	for _, e := range exprs {
		tree.Walk(e, func(e tree.Expr) {
			if p, ok := e.(*placeholder); ok && slices.Contains(kinds, p.kind) {
				notAllowed(p.kind, clause)
			}
		})
	}
}

func (b *binder) call(e *syntax.Call, s *scope) column {
	b.step(1)
	args := e.Args
	if e.IsOperator && len(args) == 2 && rowOf(args[0]) != nil && rowOf(args[1]) != nil {
		return column{expr: b.compareRows(e.Name, rowOf(args[0]), rowOf(args[1]), s)}
	}
	if e.WithinGroup {
		args = append([]syntax.Expr{e.Order[0].Expr}, args...)
	}
	call := b.resolve(e.Name, e.Position, b.exprs(args, s)...)
	b.checkCallSyntax(e, call.Func)
	switch {
	case e.Over != nil:
		s.require(tree.Windowing)
		return column{expr: s.block.windowCall(b.aggregateCall(e, call, s), e.Over)}
	case call.Func.Kind == tree.Aggregating:
		return column{expr: b.aggregate(b.aggregateCall(e, call, s), s)}
	case call.Func.Kind == tree.SetReturning:
		return s.expansion(call)
	}
	return column{expr: call}
}

func (b *binder) aggregateCall(e *syntax.Call, call *tree.Call, s *scope) tree.AggregateCall {
	c := tree.AggregateCall{Func: call.Func, Args: call.Args, Distinct: e.Distinct}
	if e.Filter != nil {
		s.in("FILTER", 0, func() { c.Filter = b.condition(e.Filter, s, "FILTER") })
	}
	if e.WithinGroup {
		if slices.ContainsFunc(c.Args[1:], readsRow) {
			refuse("a fraction that depends on the row")
		}
		return c
	}
	c.Order = b.orderOf(e.Order, s)
	if !c.Distinct {
		return c
	}
	// PostgreSQL sorts to find what is distinct, and that order shows.
	for i, key := range c.Order {
		k := slices.IndexFunc(c.Args, func(arg tree.Expr) bool { return equal(arg, key.Expr) })
		if k < 0 {
			fail(invalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
		c.Order[i].Expr = c.Args[k]
	}
	for _, arg := range c.Args {
		check(function.CheckComparable(arg.Type()))
		if !slices.Contains([]string{"count", "sum", "avg", "min", "max"}, c.Func.Name) {
			c.Order = append(c.Order, tree.SortKey{Expr: arg})
		}
	}
	return c
}

func (b *binder) orderOf(order []syntax.SortKey, s *scope) (keys []tree.SortKey) {
	for _, o := range order {
		e := b.typed(b.expr(o.Expr, s))
		check(function.CheckComparable(e.Type()))
		keys = append(keys, tree.SortKey{Expr: e, Desc: o.Desc, NullsFirst: o.NullsFirst})
	}
	return keys
}

func operandsOf(c tree.AggregateCall) (all []tree.Expr) {
	c.Map(func(e tree.Expr) tree.Expr { all = append(all, e); return e })
	return all
}

func (b *binder) aggregate(c tree.AggregateCall, s *scope) tree.Expr {
	operands := operandsOf(c)
	forbid(operands, "an aggregate's arguments", tree.Aggregating, tree.Windowing, tree.SetReturning)
	if !slices.ContainsFunc(operands, readsRow) && slices.ContainsFunc(operands, readsOuterRow) {
		refuse("an aggregate of only an enclosing query's columns") // it would belong to that query
	}
	s.require(tree.Aggregating)
	return &placeholder{kind: tree.Aggregating, index: positionIn(&s.block.aggregates, c, equalCalls), of: c.Func.Result}
}

func readsOuterRow(e tree.Expr) bool {
	return len(tree.FreeSlots(&tree.Values{Rows: [][]tree.Expr{{e}}})) > 0
}

func (s *scope) expansion(call *tree.Call) column {
	s.require(tree.SetReturning)
	forbid(call.Args, "", tree.SetReturning)
	index := positionIn(&s.block.expansions, call, func(x, y *tree.Call) bool { return equal(x, y) })
	var parts []tree.Expr
	for i, c := range call.Func.Results() {
		parts = append(parts, &placeholder{kind: tree.SetReturning, index: index, part: i, of: c.Type})
	}
	if len(parts) == 1 {
		return column{expr: parts[0]}
	}
	record := &tree.Function{Name: recordName, Params: tree.TypesOf(parts), Result: value.Record, TakesNulls: true}
	return column{expr: &tree.Call{Func: record, Args: parts}, fields: call.Func.Columns}
}
