package chartjson

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"sync"
)

// The decimal exponents that a float64 can need.
const minPower, maxPower = -292, 324

// powerTable holds each power of ten, scaled into [2^127, 2^128) and rounded up.
type powerTable [maxPower - minPower + 1]struct{ hi, lo uint64 }

var powers = sync.OnceValue(func() *powerTable {
	var table powerTable
	one := big.NewInt(1)
	for e := minPower; e <= maxPower; e++ {
		top, bottom := big.NewInt(1), big.NewInt(1)
		top.Exp(big.NewInt(10), big.NewInt(int64(max(e, 0))), nil)
		bottom.Exp(big.NewInt(10), big.NewInt(int64(max(-e, 0))), nil)
		shift := 127 - log2OfPower(e)
		top.Lsh(top, uint(max(shift, 0)))
		bottom.Lsh(bottom, uint(max(-shift, 0)))
		top.Add(top, bottom).Sub(top, one).Div(top, bottom)
		words := top.FillBytes(make([]byte, 16))
		table[e-minPower].hi, table[e-minPower].lo = binary.BigEndian.Uint64(words), binary.BigEndian.Uint64(words[8:])
	}
	return &table
})

// log2OfPower returns floor(log2(10^e)).
func log2OfPower(e int) int { return e * 1741647 >> 19 }

// shortest returns the decimal digits × 10^exponent with the fewest digits, and then the least error, that reads
// back as the positive float with these bits. The digits may end in zeros.
//
// This is Giulietti's Schubfach method. It picks the power of ten at which the float's rounding interval holds at
// least one integer and at most one multiple of ten, and tests the two neighbours of each kind. strconv gives the
// same digits, but only as text, and its formatting takes most of its time.
func (table *powerTable) shortest(floatBits uint64) (digits uint64, exponent int) {
	c, q := floatBits&(1<<52-1), int(floatBits>>52)
	// At a power of two the next float below is half as far away as the one above.
	narrow := bit(c == 0 && q > 1)
	if q > 0 {
		c, q = c|1<<52, q-1
	}
	q -= 1074
	exponent = (q*1262611 - int(narrow)*524031) >> 22 // floor(log10(the interval's width))
	shift := uint(q+log2OfPower(-exponent)+1) & 63
	g := table[-exponent-minPower]

	// In quarters of the last digit. An odd float does not own the ends of its interval.
	low := scale(g.hi, g.lo, (4*c-2+narrow)<<shift) + c&1
	mid := scale(g.hi, g.lo, 4*c<<shift)
	high := scale(g.hi, g.lo, (4*c+2)<<shift) - c&1

	digits = mid / 4
	tens := digits / 10 * 10
	tenBelow, tenAbove := bit(low <= 4*tens), bit(4*tens+40 <= high)
	below, above := bit(low <= 4*digits), bit(4*digits+4 <= high)
	nearerAbove := bit(mid&3+digits&1 > 2) // a tie goes to the even digit
	digits += above & (nearerAbove | (below ^ 1))
	if (tenBelow^tenAbove)&bit(tens > 0) != 0 {
		digits = tens + 10*tenAbove
	}
	return digits, exponent
}

// scale returns the top 64 bits of hi:lo × x, made odd if the product was not whole.
func scale(hi, lo, x uint64) uint64 {
	carried, _ := bits.Mul64(lo, x)
	whole, fraction := bits.Mul64(hi, x)
	fraction, carry := bits.Add64(fraction, carried, 0)
	return (whole + carry) | bit(fraction > 1)
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
