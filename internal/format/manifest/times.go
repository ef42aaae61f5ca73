package manifest

import (
	"math"
	"math/bits"
	"slices"
	"sort"
)

const (
	maxGrids, maxSpans = 4 << 10, 8 << 10
	// spanPoints is how many times a span has at least, on average. One request seldom has fewer for a group.
	spanPoints = 6
	gridBytes  = 24
)

// NewTimeSet returns a set that holds some ascending times.
func NewTimeSet(times []int64) *TimeSet {
	if grids := gridsOf(times); len(grids) <= max(64, min(maxGrids, len(times)/spanPoints)) {
		return &TimeSet{Grids: grids}
	}
	return spansOf(times)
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

// spansOf leaves the widest gaps between the times open. A backfill's next requests lie in those.
func spansOf(times []int64) *TimeSet {
	s := &TimeSet{Base: times[0]}
	s.Shift = uint8(max(bits.Len64(uint64(times[len(times)-1]-s.Base))-32, 0))
	// A gap's class is its length, rounded down to four bits.
	classOf := func(i int) uint32 { return math.Float32bits(float32(s.cell(times[i+1])-s.cell(times[i]))) >> 20 }
	var counts [1 << 11]int
	for i := range len(times) - 1 {
		counts[classOf(i)]++
	}
	closed, open := uint32(len(counts)-1), 0
	for most := min(maxSpans, len(times)/spanPoints); closed > 0 && open+counts[closed] < most; closed-- {
		open += counts[closed]
	}
	s.Edges = make([]uint32, 1, 2*open+2)
	for i := range len(times) - 1 {
		if classOf(i) > closed {
			s.Edges = append(s.Edges, uint32(s.cell(times[i])), uint32(s.cell(times[i+1])))
		}
	}
	s.Edges = append(s.Edges, uint32(s.cell(times[len(times)-1])))
	return s
}

// cell takes a time from Base on.
func (s *TimeSet) cell(t int64) uint64 { return uint64(t-s.Base) >> s.Shift }

// Bytes returns the memory that the set takes.
func (s *TimeSet) Bytes() int64 { return int64(cap(s.Grids)*gridBytes + cap(s.Edges)*4) }

// Lacks reports whether the file surely has none of the times. A nil TimeSet is unknown.
func (s *TimeSet) Lacks(times []int64) bool {
	switch {
	case s == nil:
		return false
	case len(s.Edges) > 0:
		return !slices.ContainsFunc(times, s.inSpan)
	}
	return len(s.Grids) > 0 && !slices.ContainsFunc(times, s.onGrid)
}

func (s *TimeSet) onGrid(t int64) bool {
	i := sort.Search(len(s.Grids), func(i int) bool { return s.Grids[i].Last >= t })
	return i < len(s.Grids) && s.Grids[i].First <= t && (uint64(t)-uint64(s.Grids[i].First))%s.Grids[i].Step == 0
}

func (s *TimeSet) inSpan(t int64) bool {
	_, _, vacant := s.Gap(t)
	return !vacant
}

// Gap returns a span around t in which the file surely has no time. It knows only the gaps between Edges.
func (s *TimeSet) Gap(t int64) (first, last int64, ok bool) {
	switch {
	case s == nil || len(s.Edges) == 0:
		return 0, 0, false
	case t < s.Base || s.cell(t) > uint64(s.Edges[len(s.Edges)-1]):
		return t, t, true
	}
	i, onEdge := slices.BinarySearch(s.Edges, uint32(s.cell(t)))
	if onEdge || i%2 == 1 {
		return 0, 0, false
	}
	return s.start(s.Edges[i-1] + 1), s.start(s.Edges[i]) - 1, true
}

func (s *TimeSet) start(cell uint32) int64 { return s.Base + int64(cell)<<s.Shift }

// Includes reports whether all has each of some. Both ascend.
func Includes(all, some []int64) bool {
	for _, t := range some {
		if len(all) == 0 || all[0] != t {
			i, found := slices.BinarySearch(all, t)
			if !found {
				return false
			}
			all = all[i:]
		}
		all = all[1:]
	}
	return true
}
