package simplify

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// folder computes what depends on no row. A call that fails stays as it is.
type folder struct {
	*planner
	params []value.Value
	// stable is set for the last pass, which also computes calls such as now(). PostgreSQL leaves those until it runs,
	// so their errors wait for a row, and their results spare no other operand from being computed.
	stable bool

	failures int
	err      error // the first that PostgreSQL would raise while planning
}

func (f *folder) node(n tree.Node) tree.Node {
	return tree.MapExprs(tree.MapInputs(n, f.node), f.expr)
}

func constant(e tree.Expr) (v value.Value, ok bool) {
	c, ok := e.(*tree.Const)
	if !ok {
		return value.Null, false
	}
	return c.Value, true
}

func isNull(e tree.Expr) bool {
	v, ok := constant(e)
	return ok && v.IsNull()
}

func boolean(b bool) tree.Expr { return &tree.Const{Value: value.NewBool(b), Of: value.Bool} }

func isVariable(e tree.Expr) bool {
	_, ok := constant(e)
	return !ok
}

func (f *folder) expr(e tree.Expr) tree.Expr {
	if !f.affords(0) {
		return e
	}
	failures := f.failures
	if _, isSubquery := e.(*tree.Subquery); f.stable && !isSubquery {
		if e = tree.MapOperands(e, f.expr); slices.ContainsFunc(tree.Operands(e), isVariable) {
			return e
		}
	}
	folded := f.simplified(e)
	if f.failures > failures && !f.stable {
		return e // so the call that failed is still there for the next pass
	}
	return folded
}

func (f *folder) simplified(e tree.Expr) tree.Expr {
	switch e := e.(type) {
	case *tree.Quantified:
		return f.quantified(tree.MapOperands(e, f.expr).(*tree.Quantified))
	case *tree.Param:
		return &tree.Const{Value: f.params[e.Number-1], Of: e.Of}
	case *tree.Case:
		return f.caseExpr(e)
	case *tree.Subquery:
		folded := tree.MapOperands(e, f.expr).(*tree.Subquery)
		folded.Query = f.node(e.Query)
		return folded
	case *tree.Call:
		switch e.Func.Name {
		case tree.And, tree.Or:
			return f.connective(e)
		case tree.Coalesce:
			return f.coalesce(e)
		case tree.Not:
			return f.negated(f.expr(e.Args[0]))
		}
		return f.call(tree.MapOperands(e, f.expr).(*tree.Call))
	}
	return tree.MapOperands(e, f.expr)
}

// call takes a call whose arguments are folded.
func (f *folder) call(c *tree.Call) tree.Expr {
	if !c.Func.TakesNulls && slices.ContainsFunc(c.Args, isNull) {
		return &tree.Const{Of: c.Type()}
	}
	if c.Func.Name == tree.NullIf && slices.ContainsFunc(c.Args, isNull) {
		return c.Args[0]
	}
	args := make([]value.Value, len(c.Args))
	for i, arg := range c.Args {
		var ok bool
		if args[i], ok = constant(arg); !ok {
			return c
		}
	}
	if c.Func.Stable && !f.stable || c.Func.Eval == nil && c.Func.NewEval == nil {
		return c
	}
	v, err := c.Func.Body()(f.settings, args)
	if err == nil {
		if c.Type().IsLong() && !f.affords(v.Bytes()) {
			return c
		}
		return &tree.Const{Value: v, Of: c.Type()}
	}
	if f.failures++; f.err == nil && !f.stable {
		f.err = err
	}
	return c
}

// quantified folds ANY or ALL of constants, as the OR or AND of its comparisons.
func (f *folder) quantified(q *tree.Quantified) tree.Expr {
	array, ok := constant(q.Array)
	switch {
	case !ok || isVariable(q.Left):
		return q
	case array.IsNull():
		return &tree.Const{Of: value.Bool}
	}
	var tests []tree.Expr
	bytes := 2 * tree.PartBytes * len(array.Array())
	if !f.affords(bytes) {
		return q
	}
	defer f.settings.Give(bytes)
	for _, element := range array.Array() {
		tests = append(tests, &tree.Call{Func: q.Op, Args: []tree.Expr{q.Left, &tree.Const{Value: element, Of: q.Op.Params[1]}}})
	}
	join := function.Or
	if q.All {
		join = function.And
	}
	if folded := f.expr(join(tests...)); !isVariable(folded) {
		return folded
	}
	return q
}

// connective folds AND or OR, and takes in the arguments of others of its kind.
func (f *folder) connective(c *tree.Call) tree.Expr {
	decisive := c.Func.Name == tree.Or
	var args []tree.Expr
	for _, arg := range c.Args {
		arg = f.expr(arg)
		if inner, ok := tree.Called(arg, c.Func.Name); ok {
			args = append(args, inner...)
		} else if v, ok := constant(arg); !ok || v.IsNull() {
			args = append(args, arg)
		} else if v.Bool() == decisive {
			return arg
		}
	}
	switch {
	case len(args) == 0:
		return boolean(!decisive)
	case len(args) == 1 || !slices.ContainsFunc(args, func(e tree.Expr) bool { return !isNull(e) }):
		return args[0]
	case decisive:
		return function.Or(args...)
	}
	return function.And(args...)
}

var opposites = map[string]string{"=": "<>", "<>": "=", "<": ">=", ">=": "<", ">": "<=", "<=": ">"}

// opposite returns the comparison that is true just where op is false, or nil.
func opposite(op *tree.Function) *tree.Function {
	if _, ok := function.Outcomes(op); !ok {
		return nil
	}
	f, _ := function.Resolve(opposites[op.Name], op.Params, nil)
	return f
}

// negated moves NOT as far into a folded expression as it goes.
func (f *folder) negated(e tree.Expr) tree.Expr {
	switch e := e.(type) {
	case *tree.Quantified:
		if op := opposite(e.Op); op != nil {
			return &tree.Quantified{Op: op, All: !e.All, Left: e.Left, Array: e.Array}
		}
	case *tree.Call:
		switch e.Func.Name {
		case tree.Not:
			return e.Args[0]
		case tree.IsNull, tree.IsNotNull:
			return function.IsNull(e.Args[0], e.Func.Name == tree.IsNotNull)
		case tree.And:
			return function.Or(tree.Operands(tree.MapOperands(e, f.negated))...)
		case tree.Or:
			return function.And(tree.Operands(tree.MapOperands(e, f.negated))...)
		}
		if op := opposite(e.Func); op != nil {
			return &tree.Call{Func: op, Args: e.Args}
		}
	}
	return f.call(function.Not(e).(*tree.Call))
}

func (f *folder) coalesce(c *tree.Call) tree.Expr {
	var args []tree.Expr
	for _, arg := range c.Args {
		if arg = f.expr(arg); isNull(arg) {
			continue
		}
		args = append(args, arg)
		if _, ok := constant(arg); ok {
			break
		}
	}
	switch len(args) {
	case 0:
		return &tree.Const{Of: c.Type()}
	case 1:
		return args[0]
	}
	return function.Coalesce(args...)
}

func (f *folder) caseExpr(c *tree.Case) tree.Expr {
	folded, otherwise := &tree.Case{}, c.Else
	for i, when := range c.When {
		when = f.expr(when)
		if v, ok := constant(when); !ok {
			folded.When, folded.Then = append(folded.When, when), append(folded.Then, f.expr(c.Then[i]))
		} else if v.Bool() {
			otherwise = c.Then[i]
			break
		}
	}
	if folded.Else = f.expr(otherwise); len(folded.When) == 0 {
		return folded.Else
	}
	return folded
}
