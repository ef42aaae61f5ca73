package influxql

import (
	"math/big"

	ql "github.com/influxdata/influxql"
)

const maskAdvice = "would lose bits: a mask may span at most 53, and one over 2^53 must stand alone. To clear some bits, use a negative one, as in & -2"

// lossyMask returns an integer whose low bits an operator on bits may not get, since all arithmetic is in float64. It returns nil if there is none.
func lossyMask(e *ql.BinaryExpr) (lossy *big.Int) {
	if e.Op != ql.BITWISE_AND && e.Op != ql.BITWISE_OR && e.Op != ql.BITWISE_XOR {
		return nil
	}
	ql.WalkFunc(e, func(node ql.Node) {
		var n *big.Int
		switch literal := node.(type) {
		case *ql.IntegerLiteral:
			n = big.NewInt(literal.Val)
		case *ql.UnsignedLiteral:
			n = new(big.Int).SetUint64(literal.Val)
		default:
			return
		}
		if _, accuracy := n.Float64(); accuracy != big.Exact || n.BitLen() > 53 && node != e.LHS && node != e.RHS {
			lossy = n
		}
	})
	return lossy
}
