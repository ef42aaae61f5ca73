package fold

import (
	"math"
	"math/big"
	"slices"

	"github.com/shardline/shardline/internal/model/formula"
)

// BinFormula returns a formula for the bin of x, in steps that a node without DecimalEdges knows. Bins of width 1 of its result are
// the right ones on any node. It is null where float64 cannot tell: on an edge that is very far from zero, for the width's digits.
func BinFormula(x formula.Formula, width float64) formula.Formula {
	e := newEdges(width)
	if e.isCoarse() {
		return apply("/", number(0), apply("=", x, number(0)))
	}
	quotient := apply("/", x, number(width))
	k := apply("round", quotient)
	low, high, upTo := e.boundsOf(k)
	onKnownEdge := apply("<=", apply("abs", k), number(upTo))
	if high != nil {
		onKnownEdge = apply("AND", onKnownEdge, apply("=", apply("<", x, low), apply("<", x, high)))
	}
	offEdges := apply(">", apply("abs", apply("-", quotient, k)), apply("*", apply("abs", quotient), number(doubt)))
	return apply("/", apply("-", k, apply("<", x, low)), apply("OR", offEdges, onKnownEdge))
}

// boundsOf returns formulas between which edge k lies, while k is within upTo of zero. Without high, low is the edge itself.
// For any other k, low is nearer to it than doubt.
func (e *edges) boundsOf(k formula.Formula) (low, high formula.Formula, upTo float64) {
	const half = 1 << 26 // of a float64's bits, so that a product of two such numbers is exact
	if e.plainUpTo >= half || e.width < 0x1p-900 || e.width > 0x1p900 {
		return apply("/", apply("*", k, number(e.units)), number(e.parts)), nil, max(1, e.plainUpTo)
	}
	head := math.Float64frombits(math.Float64bits(e.width) &^ (half - 1))
	rest, _ := new(big.Rat).Sub(e.decimal, new(big.Rat).SetFloat64(head)).Float64()
	with := func(rest float64) formula.Formula {
		return apply("+", apply("*", k, number(head)), apply("*", k, number(rest)))
	}
	slack := math.Ldexp(e.width, -76) // more than the three roundings of the rest
	return with(rest - slack), with(rest + slack), half
}

func number(x float64) formula.Formula { return formula.Formula{{Op: formula.Number, Number: x}} }

func apply(op string, args ...formula.Formula) formula.Formula {
	return append(slices.Concat(args...), formula.Step{Op: formula.Strict(op)})
}
