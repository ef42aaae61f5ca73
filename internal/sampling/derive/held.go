package derive

import (
	"slices"
)

// Held is spans of time, in order, each with the value that holds in it. They include their last times.
type Held struct {
	First, Last []int64
	V           []float64
}

func (h *Held) resize(n int) {
	more := max(0, n-len(h.V))
	h.First, h.Last, h.V = slices.Grow(h.First, more)[:n], slices.Grow(h.Last, more)[:n], slices.Grow(h.V, more)[:n]
}

func (h *Held) add(first, last int64, v float64) {
	h.First = append(h.First, first)
	h.Last = append(h.Last, last)
	h.V = append(h.V, v)
}

// States joins held values into the longest spans in which one value holds, and drops the short ones.
type States struct {
	Held
	MinLength int64
	// Open keeps the first and the last span however short they are, as they may go on elsewhere.
	Open bool
}

// Add takes the next held values.
func (s *States) Add(h *Held) {
	for i := 0; i < len(h.V); {
		first, v := h.First[i], h.V[i]
		for i++; i < len(h.V) && h.V[i] == v && h.First[i] == h.Last[i-1]+1; {
			i++
		}
		if n := len(s.V) - 1; n >= 0 && s.V[n] == v && s.Last[n]+1 == first {
			s.Last[n] = h.Last[i-1]
			continue
		}
		if !s.Open || len(s.V) > 1 {
			s.dropShort()
		}
		s.add(first, h.Last[i-1], v+0) // which makes 0 of -0
	}
}

// End is called after the last Add.
func (s *States) End() {
	if !s.Open {
		s.dropShort()
	}
}

func (s *States) dropShort() {
	if n := len(s.V) - 1; n >= 0 && s.MinLength > 0 && uint64(s.Last[n]-s.First[n]) < uint64(s.MinLength-1) {
		s.First, s.Last, s.V = s.First[:n], s.Last[:n], s.V[:n]
	}
}
