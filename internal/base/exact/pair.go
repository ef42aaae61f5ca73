package exact

// Pair is an exact sum like Total, but takes only 24 bytes for as long as two floats can hold it. Its zero value is 0.
type Pair struct {
	high, low float64
	rest      *Total // of the values that they could not take
}

// Add adds v.
func (s *Pair) Add(v float64) {
	high, lost := twoSum(s.high, v)
	low, lost := twoSum(s.low, lost)
	if lost == 0 { // an overflow makes it NaN
		s.high, s.low = high, low
		return
	}
	if s.rest == nil {
		s.rest = new(Total)
	}
	s.rest.Add(v)
}

// AddTo adds the sum to a total.
func (s *Pair) AddTo(total *Total) {
	total.Add(s.high)
	total.Add(s.low)
	if s.rest != nil {
		total.Merge(s.rest)
	}
}

// twoSum returns a + b as it is rounded, and exactly what the rounding lost.
func twoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	fromB := sum - a
	return sum, (a - (sum - fromB)) + (b - fromB)
}
