package influxql

import (
	"cmp"
	"math/big"

	ql "github.com/influxdata/influxql"
)

const maskAdvice = "would lose bits: a mask may span at most 53, and one over 2^53 must stand alone. To clear some bits, use a negative one, as in & -2"

// lossyMask returns an integer whose low bits an operator on bits may not get, since all arithmetic is in float64. It returns nil if there is none.
func lossyMask(e *ql.BinaryExpr) *big.Int {
	if e.Op != ql.BITWISE_AND && e.Op != ql.BITWISE_OR && e.Op != ql.BITWISE_XOR {
		return nil
	}
	return cmp.Or(lossyIn(e.LHS, true), lossyIn(e.RHS, true))
}

// lossyIn looks at one side. An exact integer over 2^53 is safe as long as it has only masked or shifted.
func lossyIn(e ql.Expr, mayBeHigh bool) (lossy *big.Int) {
	switch e := e.(type) {
	case *ql.ParenExpr:
		return lossyIn(e.Expr, mayBeHigh)
	case *ql.BinaryExpr:
		mayBeHigh = mayBeHigh && (e.Op == ql.BITWISE_AND || e.Op == ql.DIV || e.Op == ql.MOD)
		return cmp.Or(lossyIn(e.LHS, mayBeHigh), lossyIn(e.RHS, mayBeHigh))
	case *ql.Call:
		for _, arg := range e.Args {
			lossy = cmp.Or(lossy, lossyIn(arg, false))
		}
		return lossy
	case *ql.IntegerLiteral:
		lossy = big.NewInt(e.Val)
	case *ql.UnsignedLiteral:
		lossy = new(big.Int).SetUint64(e.Val)
	default:
		return nil
	}
	if _, accuracy := lossy.Float64(); accuracy == big.Exact && (mayBeHigh || lossy.BitLen() <= 53) {
		return nil
	}
	return lossy
}
