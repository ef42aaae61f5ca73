package head

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// shuffledHead adds up to three points in each of so many slots of time, in random order. Before each it calls check with
// the slots so far.
func shuffledHead(slots int, check func(hw *Writer, h *Head, filled []int, next int)) (*Writer, *Head) {
	hw, h, order := new(Writer), new(Head), rand.New(rand.NewPCG(1, 2)).Perm(slots)
	for i, slot := range order {
		check(hw, h, order[:i], slot)
		times, values := AppendColumns(nil, nil, pointsOf(slot))
		hw.Add(h, times, values, uint64(i+1))
	}
	return hw, h
}

func pointsOf(slot int) (points []Point) {
	for i := range 1 + slot%3 {
		points = append(points, Point{int64(slot-100)*30e9 + int64(i)*10e9 + int64(slot*slot%400)*1e6, float64(slot) / 7})
	}
	return points
}

func TestAShuffledHeadFindsExactlyItsPoints(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	_, h := shuffledHead(40_000, func(hw *Writer, h *Head, filled []int, next int) {
		var want []Point
		for range min(len(filled), rng.IntN(3)) {
			want = append(want, pointsOf(filled[rng.IntN(len(filled))])...)
		}
		want = inOrder(want)
		times, _ := AppendColumns(nil, nil, inOrder(append(pointsOf(next), want...)))
		if got := hw.AppendStored(nil, h, times); !slices.Equal(got, want) {
			t.Fatalf("after %d fragments, found %v, want %v", len(filled), got, want)
		}
	})
	if size := 2 * len(h.guide.finder.slots); size == 0 || size > len(h.data) || len(h.data) < 2*256*pageBytes {
		t.Errorf("a head of %d bytes has a finder of %d", len(h.data), size)
	}
}

func BenchmarkShuffledHead(b *testing.B) {
	const slots = 30_000
	for b.Loop() {
		shuffledHead(slots, func(hw *Writer, h *Head, _ []int, next int) {
			times, _ := AppendColumns(nil, nil, pointsOf(next))
			hw.AppendStored(nil, h, times)
		})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*slots), "ns/fragment")
}
