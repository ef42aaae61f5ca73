package state

import (
	"math"
)

// Waste is what a file holds that no fresh snapshot reads.
type Waste struct {
	Expired    int64 // the points of runs that have expired whole
	DeadSeries int64 // whose runs have expired or are erased whole
	Holed      bool  // it has erased points that had not expired
	hidden     bool  // it has erased points
}

func (s *State) mayBeErased(f *file) bool {
	return len(s.entombed) > 0 && s.LastErasure > max(f.asOf(), f.vetted)
}

func (s *State) mayHaveWaste(f *file) bool {
	return s.LastExpiry != 0 && f.leastLast < s.latestCutoff || s.mayBeErased(f)
}

func (s *State) wasteOf(in table) (w Waste) {
	if !s.mayHaveWaste(in.file) {
		return w
	}
	for id, run := range in.eachRun {
		r := s.index.byID(id)
		purgeFrom := s.purgeFrom(r)
		if run.Last < purgeFrom {
			w.Expired += int64(run.Count)
		}
		if !r.shows(run, purgeFrom, math.MaxInt64, s.Applied) {
			w.DeadSeries++
		}
		for i := range r.tombstones {
			if t := &r.tombstones[i]; t.hides(run) {
				w.hidden, w.Holed = true, w.Holed || t.Last >= r.keepFrom
			}
		}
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
