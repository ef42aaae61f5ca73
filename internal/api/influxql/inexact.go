package influxql

import (
	"math"
	"math/big"

	ql "github.com/influxdata/influxql"
)

// neighbours returns the floats on both sides of an integer literal, if it is one that float64 cannot represent.
func neighbours(n ql.Node) (below, above float64, inexact bool) {
	exact := new(big.Int)
	switch n := n.(type) {
	case *ql.ParenExpr:
		return neighbours(n.Expr)
	case *ql.IntegerLiteral:
		exact.SetInt64(n.Val)
	case *ql.UnsignedLiteral:
		exact.SetUint64(n.Val)
	}
	nearest, accuracy := exact.Float64()
	if accuracy == big.Below {
		return nearest, math.Nextafter(nearest, math.Inf(1)), true
	}
	return math.Nextafter(nearest, math.Inf(-1)), nearest, accuracy == big.Above
}

func hasInexactInteger(e ql.Expr) (found bool) {
	ql.WalkFunc(e, func(n ql.Node) {
		_, _, inexact := neighbours(n)
		found = found || inexact
	})
	return found
}

// applyExactly applies an expression's operator to its compiled sides. An integer is compared with an inexact literal itself,
// which no stored one equals, and a float with the literal's rounding, as in InfluxDB.
func applyExactly(e *ql.BinaryExpr, left, right term) term {
	value, literal, less := left, e.RHS, e.Op == ql.LT || e.Op == ql.LTE
	if _, _, inexact := neighbours(e.LHS); inexact {
		value, literal, less = right, e.LHS, !less
	}
	switch below, above, inexact := neighbours(literal); {
	case !inexact || !value.whole || !comparesValues(e):
		return apply(e.Op.String(), left, right)
	case e.Op == ql.EQ || e.Op == ql.NEQ:
		return apply(e.Op.String(), value, numberTerm(0.5, false)) // which no integer equals either
	case less:
		return apply("<=", value, numberTerm(below, true))
	default:
		return apply(">=", value, numberTerm(above, true))
	}
}
