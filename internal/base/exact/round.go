package exact

import (
	"math"
	"math/bits"
)

// Quotient returns the float64 nearest to the total divided by a positive n, the even one on a tie. It is infinite
// if that lies beyond the range of float64.
func (s *Total) Quotient(n int64) float64 {
	first, limbs := s.Limbs()
	if len(limbs) == 0 {
		return 0
	}
	sign := limbs[len(limbs)-1]>>63 | 1
	if len(limbs) <= 2 {
		return math.Copysign(shortQuotient(first, limbs, sign, uint64(n)), float64(sign))
	}
	var digits [numLimbs]uint64 // of the magnitude
	var borrow int64
	for i, limb := range limbs {
		x := sign*limb + borrow
		digits[i], borrow = uint64(x&limbMask), x>>limbBits
	}

	// Long division, until the quotient has three digits. Its last counts units of digit at.
	var q [3]uint64
	var rest uint64
	at := len(limbs)
	for q[0] == 0 {
		var digit uint64
		at--
		if at >= 0 {
			digit = digits[at]
		}
		q[0], q[1] = q[1], q[2]
		q[2], rest = bits.Div64(rest>>(64-limbBits), rest<<limbBits|digit, uint64(n))
	}
	for _, digit := range digits[:max(at, 0)] {
		rest |= digit
	}
	spare := bits.LeadingZeros64(q[0]) - (64 - limbBits)
	hi, lo := q[0]<<12|q[1]>>40, q[1]<<24|q[2]>>28
	hi, lo = hi<<spare|lo>>(64-spare), lo<<spare
	x := nearest(hi, rest|lo|q[2]&(1<<28-1) != 0, (first+at+2)*limbBits-12-spare)
	return math.Copysign(x, float64(sign))
}

// shortQuotient is the magnitude of Quotient for one or two digits, which need only one division.
func shortQuotient(first int, limbs []int64, sign int64, n uint64) float64 {
	x := From64(sign * limbs[0])
	if len(limbs) == 2 {
		x = x.Add(Mul64(sign*limbs[1], 1<<limbBits))
	}
	hi, lo, e := uint64(x.Hi), x.Lo, first*limbBits
	if hi == 0 {
		hi, lo, e = lo, 0, e-64
	}
	spare := bits.LeadingZeros64(hi)
	hi, lo, e = hi<<spare|lo>>(64-spare), lo<<spare, e-spare
	if n == 1 {
		return nearest(hi, lo != 0, e+64)
	}
	spare = bits.LeadingZeros64(n)
	if n, e = n<<spare, e+spare; hi >= n { // so that the quotient has just 64 bits
		hi, lo, e = hi>>1, hi<<63|lo>>1, e+1
	}
	q, rest := bits.Div64(hi, lo, n)
	return nearest(q, rest != 0, e)
}

// nearest rounds m * 2^(e-1074), or a little more if inexact. The top bit of m is set.
func nearest(m uint64, inexact bool, e int) float64 {
	drop := max(64-53, -e)
	if drop > 64 {
		return 0
	}
	kept, dropped, half := m>>drop, m&(1<<drop-1), uint64(1)<<(drop-1)
	if dropped > half || dropped == half && (inexact || kept&1 == 1) {
		kept++
	}
	if e+drop > 2046 {
		return math.Inf(1)
	}
	return math.Float64frombits(min(uint64(e+drop)<<52+kept, math.Float64bits(math.Inf(1))))
}
