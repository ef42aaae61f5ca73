package manifest

import (
	"slices"
	"sort"
)

const maxGrids = 4 << 10

// NewTimeSet returns the set of some ascending times, or an unknown set if they take too many grids.
func NewTimeSet(times []int64) *TimeSet {
	var grids []Grid
	for _, t := range times {
		if n := len(grids); n > 0 {
			g := &grids[n-1]
			if step := uint64(t) - uint64(g.Last); g.First == g.Last || step == g.Step {
				g.Last, g.Step = t, step
				continue
			}
		}
		if len(grids) == maxGrids {
			return new(TimeSet)
		}
		grids = append(grids, Grid{t, t, 1})
	}
	return &TimeSet{grids}
}

// Lacks reports whether the file surely has none of the times. A nil TimeSet is unknown.
func (s *TimeSet) Lacks(times []int64) bool {
	return s != nil && len(s.Grids) > 0 && !slices.ContainsFunc(times, func(t int64) bool {
		i := sort.Search(len(s.Grids), func(i int) bool { return s.Grids[i].Last >= t })
		return i < len(s.Grids) && s.Grids[i].First <= t && (uint64(t)-uint64(s.Grids[i].First))%s.Grids[i].Step == 0
	})
}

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
