package manifest

import (
	"math"
	"slices"
	"sort"
)

const gridBytes = 24

// cell takes a time from Base on.
func (s *TimeSet) cell(t int64) uint64 { return uint64(t-s.Base) >> s.Shift }

// Bytes returns the memory that the set takes.
func (s *TimeSet) Bytes() int64 { return int64(cap(s.Grids)*gridBytes + cap(s.Edges)*4) }

// Lacks reports whether the file surely has none of the times. A nil TimeSet is unknown.
func (s *TimeSet) Lacks(times []int64) bool {
	return !slices.ContainsFunc(times, func(t int64) bool {
		_, _, vacant := s.Gap(t)
		return !vacant
	})
}

func (s *TimeSet) gapInGrids(t int64) (first, last int64, ok bool) {
	first, last = math.MinInt64, math.MaxInt64
	i := sort.Search(len(s.Grids), func(i int) bool { return s.Grids[i].Last >= t })
	if i > 0 {
		first = s.Grids[i-1].Last + 1
	}
	if i == len(s.Grids) {
		return first, last, true
	}
	g := &s.Grids[i]
	if t < g.First {
		return first, g.First - 1, true
	}
	past := (uint64(t) - uint64(g.First)) % g.Step
	return t - int64(past) + 1, t + int64(g.Step-past) - 1, past > 0
}

// Gap returns a span around t in which the file surely has no time.
func (s *TimeSet) Gap(t int64) (first, last int64, ok bool) {
	switch {
	case s != nil && len(s.Grids) > 0:
		return s.gapInGrids(t)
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
