package vector

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// On small whole numbers nothing is rounded, so a rival is a point that is as far at either end of the slope's doubt.
func TestRivalsAreThePointsThatSomeSlopePutsAsFar(t *testing.T) {
	defer Limit(AVX512)
	r := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		times, values := make([]int64, 1+r.IntN(40)), make([]float64, 40)
		for i := range times {
			times[i], values[i] = r.Int64N(30), float64(r.IntN(201)-100)
		}
		slices.Sort(times)
		slope, doubt, pick := float64(r.IntN(7)-3), float64(r.IntN(3)), r.IntN(len(times))
		offset := func(i int, slope float64) float64 { return values[i] - 7 - slope*float64(times[i]+5) }
		side, want := 1.0, 0
		if offset(pick, slope) < 0 {
			side = -1
		}
		for i := range times {
			low, high := offset(i, slope-doubt), offset(i, slope+doubt)
			if side*offset(pick, slope-doubt) <= max(low, -low) || side*offset(pick, slope+doubt) <= max(high, -high) {
				want++
			}
		}
		lead := Lead{Line: Line{-5, 7 * Scale, slope * Scale}, Since: float64(times[pick] + 5), Offset: offset(pick, slope) * Scale, Doubt: doubt * Scale}
		for _, tier := range []Tier{Portable, AVX2, AVX512} {
			Limit(tier)
			if got := lead.Rivals(times, values); got != want {
				t.Fatalf("tier %v, %+v: got %d rivals among %v %v, want %d", tier, lead, got, times, values, want)
			}
		}
	}
}
