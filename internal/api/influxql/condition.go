package influxql

import (
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// conditions compiles those on values.
type conditions struct {
	plan.Condition
	integers map[string]bool // among their fields
}

// comparesValues reports whether an expression compares numbers or a field's text, and not a tag.
func comparesValues(e *ql.BinaryExpr) bool {
	if _, ok := textOperand(e); ok {
		return true
	}
	isText := func(e ql.Expr) bool {
		ref, isRef := e.(*ql.VarRef)
		_, isString := e.(*ql.StringLiteral)
		return isString || isRef && ref.Type == ql.Tag
	}
	return slices.Contains([]ql.Token{ql.EQ, ql.NEQ, ql.LT, ql.LTE, ql.GT, ql.GTE}, e.Op) && !isText(e.LHS) && !isText(e.RHS)
}

func hasValues(e ql.Expr) (found bool) {
	ql.WalkFunc(e, func(n ql.Node) {
		if e, ok := n.(*ql.BinaryExpr); ok && comparesValues(e) {
			found = true
		}
	})
	return found
}

// require adds what an expression that tagFilter has taken says about values.
func (c *conditions) require(e ql.Expr) error {
	if !hasValues(e) {
		return nil
	}
	if inner, ok := e.(*ql.ParenExpr); ok {
		return c.require(inner.Expr)
	}
	if both, ok := e.(*ql.BinaryExpr); ok && both.Op == ql.AND {
		if err := c.require(both.LHS); err != nil {
			return err
		}
		return c.require(both.RHS)
	}
	t, err := c.test(e)
	if err != nil {
		return err
	}
	return c.Require(t.Formula)
}

func (c *conditions) test(e ql.Expr) (term, error) {
	switch e := e.(type) {
	case *ql.ParenExpr:
		return c.test(e.Expr)
	case *ql.BinaryExpr:
		if o, ok := textOperand(e); ok {
			passes := 0.0
			if e.Op == ql.EQ || e.Op == ql.EQREGEX {
				passes = 1
			}
			return apply("=", c.operand(o), numberTerm(passes, false)), nil
		}
		side := c.test
		if comparesValues(e) {
			side = func(e ql.Expr) (term, error) { return compileBy(applyInWhere, e, c.value) }
		} else if e.Op != ql.AND && e.Op != ql.OR {
			tag, err := comparison(e)
			if err != nil {
				return term{}, err
			}
			return c.operand(fold.Operand{Selector: "{" + tag[0][0] + "}"}), nil
		}
		left, err := side(e.LHS)
		if err != nil {
			return left, err
		}
		right, err := side(e.RHS)
		return applyExactly(e, left, right), err
	}
	return c.value(e)
}

func (c *conditions) value(e ql.Expr) (term, error) {
	switch e := e.(type) {
	case *ql.BooleanLiteral: // as they are stored
		if e.Val {
			return numberTerm(1, true), nil
		}
		return numberTerm(0, true), nil
	case *ql.VarRef:
		return c.field(e, false)
	case *ql.Call:
		if e.Name != "previous" {
			break
		}
		if len(e.Args) == 1 {
			if ref, ok := e.Args[0].(*ql.VarRef); ok {
				return c.field(ref, true)
			}
		}
		return term{}, refuse("%.200s is not supported: previous takes the name of one field", e.String())
	}
	return term{}, unsupportedCondition(e)
}

// field stands for a field's point at the same time or, if previous is set, for its latest up to that time.
func (c *conditions) field(e *ql.VarRef, previous bool) (term, error) {
	if e.Val == "" || !slices.Contains([]ql.DataType{ql.Unknown, ql.AnyField, ql.Float, ql.Boolean, ql.Integer}, e.Type) {
		return term{}, unsupportedCondition(e)
	}
	t := c.operand(fold.Operand{Field: e.Val, Previous: previous})
	if e.Type == ql.Integer {
		return truncated(t), nil
	}
	t.whole = c.integers[e.Val] && e.Type != ql.Float
	return t, nil
}

// truncated cuts off a term's fraction.
func truncated(t term) term {
	t.whole = false
	return term{apply("-", t, apply("%", t, numberTerm(1, false))).Formula, true}
}

// applyInWhere is apply, except that integers divide to an integer, as they do in InfluxDB's conditions.
func applyInWhere(op string, args ...term) term {
	if op != "/" || !args[0].whole || !args[1].whole || len(args[0].Formula)+len(args[1].Formula) > maxTerms { // which is refused
		return apply(op, args...)
	}
	return truncated(apply(op, args...))
}

func (c *conditions) operand(o fold.Operand) term {
	return inputTerm(c.Place(o), false)
}
