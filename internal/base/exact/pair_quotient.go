package exact

import "math"

// Spilled reports whether the sum has outgrown two floats, and so has a Total.
func (s *Pair) Spilled() bool { return s.rest != nil }

// Quotient is that of a Total with the same sum.
func (s *Pair) Quotient(n int64) float64 {
	if high, low := twoSum(s.high, s.low); s.rest == nil && n < 1<<26 {
		divisor := float64(n)
		rough := high / divisor
		if n == 1 || low == 0 {
			return rough
		}
		// Each half of the quotient times so small a divisor is exact, and so is the remainder.
		head := math.Float64frombits(math.Float64bits(rough) &^ (1<<27 - 1))
		remainder := high - float64(head*divisor) - float64((rough-head)*divisor)
		// With its correction the quotient has about 100 right bits, which decide the rounding unless it is very near a tie.
		nearest, off := twoSum(rough, (remainder+low)/divisor)
		if math.Abs(high) > 1e-200 && nearest+float64(off*(1+1e-9)) == nearest {
			return nearest
		}
	}
	var total Total
	s.AddTo(&total)
	return total.Quotient(n)
}
