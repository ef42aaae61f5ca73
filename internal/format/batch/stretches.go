package batch

// Stretches are ascending ordinals, as pairs of a first one and the one after the last.
type Stretches []uint32

// Add appends an ordinal that is greater than all others.
func (s *Stretches) Add(ordinal uint32) {
	if n := len(*s); n > 0 && (*s)[n-1] == ordinal {
		(*s)[n-1]++
	} else {
		*s = append(*s, ordinal, ordinal+1)
	}
}

// All yields the ordinals.
func (s Stretches) All(yield func(uint32) bool) {
	for ; len(s) >= 2; s = s[2:] {
		for ordinal := s[0]; ordinal < s[1]; ordinal++ {
			if !yield(ordinal) {
				return
			}
		}
	}
}

// Len returns the number of ordinals.
func (s Stretches) Len() (n int) {
	for ; len(s) >= 2; s = s[2:] {
		n += int(s[1] - s[0])
	}
	return n
}
