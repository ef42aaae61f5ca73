package slicetest

import (
	"math/rand/v2"
	"slices"
)

// Neighbour returns the points of another field of the same device, whose clock a run of the given times may share.
// It has the same times, or lacks the first few, or differs here and there. For half of all lengths there is none.
func Neighbour(times []int64) (t []int64, v []float64) {
	r := rand.New(rand.NewPCG(uint64(len(times)), 0))
	switch r.IntN(6) {
	case 0:
		t = times
	case 1:
		t = times[r.IntN(min(len(times), 20)):]
	case 2:
		for i, at := range times {
			if i > 0 && r.IntN(50) == 0 {
				t = append(t, at-1)
			}
			if r.IntN(50) > 0 {
				t = append(t, at)
			}
		}
		t = slices.Compact(t)
	}
	return t, make([]float64, len(t))
}
