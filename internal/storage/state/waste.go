package state

import (
	"math"
	"slices"
)

// waste is what a file holds that no fresh snapshot reads.
type waste struct {
	expired    int64 // the points of runs that have expired whole
	deadSeries int64 // whose runs have expired or are erased whole
	holed      bool  // it has erased points that had not expired
}

func (s *State) wasteOf(f *file) (w waste) {
	if (s.LastExpiry == 0 || f.runs.LeastLast >= s.latestCutoff) && s.LastErasure <= f.asOf() {
		return w
	}
	for id, run := range f.eachRun {
		r := s.index.byID(id)
		if run.Last < r.keepFrom {
			w.expired += int64(run.Count)
		}
		if !r.shows(run, r.keepFrom, math.MaxInt64, s.Applied) {
			w.deadSeries++
		}
		w.holed = w.holed || slices.ContainsFunc(r.tombstones, func(t Tombstone) bool { return t.Last >= r.keepFrom && t.hides(run) })
	}
	return w
}

// wastesIn looks at a window's live files. That visits every run, so it lets entries be applied between files.
func (s *State) wastesIn(window int64) map[*file]waste {
	s.mu.RLock()
	files, restores := slices.Clone(s.manifest.byWindow[window]), s.restores
	s.mu.RUnlock()
	wastes := make(map[*file]waste, len(files))
	for _, f := range files {
		s.mu.RLock()
		if f.live() && s.restores == restores {
			wastes[f] = s.wasteOf(f)
		}
		s.mu.RUnlock()
	}
	return wastes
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
