package influxql

import (
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/formula"
)

// term is a compiled expression.
type term struct {
	formula.Formula
	whole bool // InfluxDB would have an integer
}

func inputTerm(place int, whole bool) term {
	return term{formula.Formula{{Op: formula.Input, Number: float64(place)}}, whole}
}

func numberTerm(x float64, whole bool) term {
	return term{formula.Formula{{Op: formula.Number, Number: x}}, whole}
}

// apply returns an operator or a function of some terms.
func apply(op string, args ...term) term {
	out := term{whole: slices.Contains([]string{"+", "-", "*", "%", "&", "|", "^", "abs", "floor", "ceil", "round"}, op)}
	for _, arg := range args {
		out.Formula, out.whole = append(out.Formula, arg.Formula...), out.whole && arg.whole
	}
	if out.whole && op == "%" {
		op = formula.WholeRemainder
	}
	out.Formula = append(out.Formula, formula.Step{Op: op})
	if out.whole && op == "*" { // no integer is -0
		return apply("+", out, numberTerm(0, true))
	}
	return out
}

// compile translates numbers, arithmetic and mathematical functions, and leaves all else to leaf.
func compile(e ql.Expr, leaf func(ql.Expr) (term, error)) (term, error) {
	return compileBy(apply, e, leaf)
}

func compileBy(apply func(string, ...term) term, e ql.Expr, leaf func(ql.Expr) (term, error)) (term, error) {
	var op string
	var args []ql.Expr
	switch e := e.(type) {
	case *ql.NumberLiteral:
		return numberTerm(e.Val, false), nil
	case *ql.IntegerLiteral:
		return numberTerm(float64(e.Val), true), nil
	case *ql.UnsignedLiteral:
		return numberTerm(float64(e.Val), true), nil
	case *ql.ParenExpr:
		return compileBy(apply, e.Expr, leaf)
	case *ql.BinaryExpr:
		if !slices.Contains([]ql.Token{ql.ADD, ql.SUB, ql.MUL, ql.DIV, ql.MOD, ql.BITWISE_AND, ql.BITWISE_OR, ql.BITWISE_XOR}, e.Op) {
			return term{}, refuse("the operator %s is not supported in %.200s: use +, -, *, /, %%, &, | or ^", e.Op, e.String())
		}
		if n := lossyMask(e); n != nil {
			return term{}, refuse("%v %s", n, maskAdvice)
		}
		op, args = e.Op.String(), []ql.Expr{e.LHS, e.RHS}
	case *ql.Call:
		if !isMath(e) {
			return leaf(e)
		}
		if op, args = e.Name, e.Args; len(args) != formula.Arity(op) {
			return term{}, refuse("%.200s is not supported: %s takes %d arguments", e.String(), op, formula.Arity(op))
		}
	default:
		return leaf(e)
	}
	terms := make([]term, len(args))
	for i, arg := range args {
		var err error
		if terms[i], err = compileBy(apply, arg, leaf); err != nil {
			return term{}, err
		}
	}
	return apply(op, terms...), nil
}

func isMath(c *ql.Call) bool {
	return formula.Arity(c.Name) > 0 && c.Name[0] >= 'a' && c.Name[0] <= 'z' && c.Name != formula.WholeRemainder
}
