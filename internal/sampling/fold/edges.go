package fold

import (
	"math"
	"math/big"
	"strconv"
)

// Edge k of some bins is the float64 nearest to k times their width, read as its shortest decimal. A value's bin is the last whose
// edge is not above it.

const (
	// doubt bounds, relatively, how far value / width may be from k while the value is on the other side of edge k.
	doubt = 0x1p-50
	// farthestGuess is the last edge for which the rounded quotient is surely the bin or the next.
	farthestGuess = 1 << 49
	mostRecalled  = 4096
)

// edges finds the bins of one width.
type edges struct {
	width   float64
	decimal *big.Rat
	// Edge k is k * units / parts while k is within plainUpTo of zero, as only one step rounds then.
	units, parts, plainUpTo float64
	recalled                map[float64]int64 // bins that took long arithmetic
}

// newEdges takes a width that is positive and finite.
func newEdges(width float64) *edges {
	e := &edges{width: width, units: width, parts: 1, recalled: map[float64]int64{}}
	e.decimal, _ = new(big.Rat).SetString(strconv.FormatFloat(width, 'e', -1, 64))
	units, _ := e.decimal.Num().Float64()
	if _, exact := e.decimal.Float64(); exact {
		e.plainUpTo = farthestGuess
	} else if parts, accuracy := e.decimal.Denom().Float64(); accuracy == big.Exact && units < 1<<53 {
		e.units, e.parts, e.plainUpTo = units, parts, float64(min(1<<53/int64(units), farthestGuess))
	}
	return e
}

// isCoarse reports whether the width is subnormal, and so may be far from its decimal.
func (e *edges) isCoarse() bool { return e.width < 0x1p-1022 }

// binOf reports false if the bin is beyond 64 bits.
func (e *edges) binOf(x float64) (int64, bool) {
	quotient := x / e.width
	switch k := math.RoundToEven(quotient); {
	case e.isCoarse():
	case math.Abs(quotient-k) > math.Abs(quotient)*doubt:
		return int64(math.Floor(quotient)), true
	case math.Abs(k) <= e.plainUpTo:
		if x < k*e.units/e.parts {
			k--
		}
		return int64(k), true
	}
	number, ok := e.recalled[x]
	if ok || !(math.Abs(quotient) < 0x1p65) {
		return number, ok
	}
	if len(e.recalled) == mostRecalled {
		clear(e.recalled)
	}
	if number, ok = e.exactBinOf(x); ok {
		e.recalled[x] = number
	}
	return number, ok
}

// exactBinOf finds the last multiple of the width that rounds to x or less. Those end halfway to the next float64.
func (e *edges) exactBinOf(x float64) (int64, bool) {
	const widestStep = 0x1p971
	end := new(big.Rat).SetFloat64(min(math.Nextafter(x, math.Inf(1))-x, widestStep))
	end.Mul(end, big.NewRat(1, 2)).Add(end, new(big.Rat).SetFloat64(x))
	tie, _ := end.Float64()
	end.Quo(end, e.decimal)
	k := new(big.Int).Div(end.Num(), end.Denom())
	if end.IsInt() && tie > x {
		k.Sub(k, big.NewInt(1))
	}
	return k.Int64(), k.IsInt64()
}
