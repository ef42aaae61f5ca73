package batch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// Neighbouring requests may have one device, and some lines and requests have no point.
func TestRequestsAreThoseOfAPartsPoints(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var (
			b    Builder
			ends []uint32
		)
		for range 1 + rng.IntN(6) {
			for line := range rng.IntN(4) {
				b.BeginLine(b.Device(fmt.Appendf(nil, "d\xff%d\xff", rng.IntN(3))), line)
				for range rng.IntN(3) {
					b.Add(b.Name(fmt.Append(nil, "f", rng.IntN(3))), rng.Int64N(5), 1)
				}
			}
			ends = append(ends, uint32(b.Points()))
		}
		for _, part := range b.Split(2) {
			var want []int
			for _, index := range b.Indexes(part) {
				want = append(want, slices.IndexFunc(ends, func(end uint32) bool { return index < end }))
			}
			slices.Sort(want)
			if got := b.Requests(part, ends); !slices.Equal(got, slices.Compact(want)) {
				t.Fatalf("the part has points of the requests %v, want %v", got, want)
			}
		}
	}
}
