package manifest

import (
	"math"
	"math/bits"
	"slices"
)

const (
	// A set may have a grid, or a span, for so many of its file's points, which keeps it under half a byte for each.
	// However few the points, it may have one for spanTimes times, as a request seldom has fewer for a group.
	gridPoints, spanPoints, spanTimes = 64, 32, 6
	// It has no more than this, and may always have a sixteenth.
	maxGrids, maxSpans = 64 << 10, 128 << 10
	// maxUnion bounds the times that are sorted.
	maxUnion = 1 << 20
	// A file's span is divided into cells, so many for each point, up to a limit.
	cellsPerPoint, leastCellBits, mostCellBits = 16, 16, 26
)

// TimeSetBuilder makes the TimeSet of a file from the times of its runs.
type TimeSetBuilder struct {
	points int
	// While the times seem regular it keeps them all. more is unsorted.
	irregular   bool
	union, more []int64

	spans    TimeSet
	occupied []uint64 // a bit for each cell
}

// NewTimeSetBuilder returns one for so many points in [first, last].
func NewTimeSetBuilder(first, last int64, points int) *TimeSetBuilder {
	cellBits := min(max(bits.Len(uint(points*cellsPerPoint)), leastCellBits), mostCellBits)
	b := &TimeSetBuilder{points: points, spans: TimeSet{Base: first, Shift: uint8(max(bits.Len64(uint64(last-first))-cellBits, 0))}}
	b.occupied = make([]uint64, b.spans.cell(last)/64+1)
	return b
}

// NewTimeSet returns a set that holds some ascending times.
func NewTimeSet(times []int64) *TimeSet {
	if len(times) == 0 {
		return new(TimeSet)
	}
	b := NewTimeSetBuilder(times[0], times[len(times)-1], len(times))
	b.Add(times)
	return b.Set()
}

// Add takes ascending times.
func (b *TimeSetBuilder) Add(times []int64) {
	if Includes(b.union, times) {
		return
	}
	for _, t := range times {
		cell := b.spans.cell(t)
		b.occupied[cell/64] |= 1 << (cell % 64)
	}
	if b.irregular {
		return
	}
	if b.more = append(b.more, times...); len(b.more) > min(8*len(b.union), maxUnion) {
		b.grids()
	}
}

// grids returns nil, and gives up on them, if the times need too many.
func (b *TimeSetBuilder) grids() []Grid {
	b.union, b.more = append(b.union, b.more...), b.more[:0]
	slices.Sort(b.union)
	b.union = slices.Compact(b.union)
	grids := gridsOf(b.union)
	if len(b.union) > maxUnion || len(grids) > max(64, b.allowed(len(b.union), gridPoints, maxGrids)) {
		b.irregular, b.union, b.more = true, nil, nil
		return nil
	}
	return grids
}

func (b *TimeSetBuilder) allowed(times, pointsEach, most int) int {
	return max(min(times/spanTimes, most/16), min(b.points/pointsEach, most))
}

// gridsOf stops once it has more than maxGrids.
func gridsOf(times []int64) (grids []Grid) {
	for _, t := range times {
		if n := len(grids); n > 0 {
			g := &grids[n-1]
			if step := uint64(t) - uint64(g.Last); g.First == g.Last || step == g.Step {
				g.Last, g.Step = t, step
				continue
			}
		}
		if grids = append(grids, Grid{t, t, 1}); len(grids) > maxGrids {
			break
		}
	}
	return grids
}

// Set returns exact grids if they are few. Otherwise it leaves the widest gaps open, as a backfill's next requests lie there.
func (b *TimeSetBuilder) Set() *TimeSet {
	if grids := b.grids(); grids != nil {
		return &TimeSet{Grids: grids}
	}
	// A gap's class is its length, rounded down to four bits.
	classOf := func(from, to uint32) uint32 { return math.Float32bits(float32(to-from)) >> 20 }
	var counts [1 << 11]int
	last := b.eachGap(func(from, to uint32) { counts[classOf(from, to)]++ })
	closed, open := uint32(len(counts)-1), 0
	for most := b.allowed(b.points, spanPoints, maxSpans); closed > 0 && open+counts[closed] < most; closed-- {
		open += counts[closed]
	}
	s := b.spans
	s.Edges = make([]uint32, 1, 2*open+2)
	b.eachGap(func(from, to uint32) {
		if classOf(from, to) > closed {
			s.Edges = append(s.Edges, from, to)
		}
	})
	s.Edges = append(s.Edges, last)
	return &s
}

// eachGap gives f the occupied cells around each stretch of empty ones, and returns the last that is occupied.
func (b *TimeSetBuilder) eachGap(f func(from, to uint32)) (last uint32) {
	for i, word := range b.occupied {
		for ; word != 0; word &= word - 1 {
			cell := uint32(64*i + bits.TrailingZeros64(word))
			if cell > last+1 {
				f(last, cell)
			}
			last = cell
		}
	}
	return last
}
