package exact

import "math/bits"

// AddHeld adds each value times the length of its span, and returns the sum of the lengths. The spans include their last
// times, and must neither overlap nor cover all of int64.
//
// Neighbours mostly share an exponent, and their products then add as integers: 53 bits times 64 in all.
func (s *Total) AddHeld(v []float64, first, last []int64) (length uint64) {
	var sum Int128
	exponent := 0
	first, last = first[:len(v)], last[:len(v)]
	for i, x := range v {
		m, e := Split(x)
		if e != exponent && m != 0 {
			s.addWide(sum, exponent)
			sum, exponent = Int128{}, e
		}
		n := uint64(last[i]-first[i]) + 1
		hi, lo := bits.Mul64(uint64(m), n)
		sum, length = sum.Add(Int128{int64(hi) - m>>63&int64(n), lo}), length+n
	}
	s.addWide(sum, exponent)
	return length
}
