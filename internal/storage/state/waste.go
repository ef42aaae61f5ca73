package state

import (
	"math"
	"slices"
)

// Waste is what a file holds that no fresh snapshot reads.
type Waste struct {
	Expired    int64 // the points of runs that have expired whole
	DeadSeries int64 // whose runs have expired or are erased whole
	Holed      bool  // it has erased points that had not expired
}

func (s *State) wasteOf(f *file) (w Waste) {
	if (s.LastExpiry == 0 || f.runs.LeastLast >= s.latestCutoff) && s.LastErasure <= f.asOf() {
		return w
	}
	for id, run := range f.eachRun {
		r := s.index.byID(id)
		if run.Last < r.keepFrom {
			w.Expired += int64(run.Count)
		}
		if !r.shows(run, r.keepFrom, math.MaxInt64, s.Applied) {
			w.DeadSeries++
		}
		w.Holed = w.Holed || slices.ContainsFunc(r.tombstones, func(t Tombstone) bool { return t.Last >= r.keepFrom && t.hides(run) })
	}
	return w
}

// SealedPoints counts the points in live files, waste included.
func (s *State) SealedPoints() (points int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.manifest.files {
		if f.live() {
			points += f.points
		}
	}
	return points
}
