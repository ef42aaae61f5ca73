package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
)

// A restore adopts a backup's files as they are. They name series by ID, so it first gives the series their old IDs,
// which only a group that has not used those can do. The files of one backup share no point, and each step is adopted
// at most once, so only points from elsewhere can clash with them. After a clash the restore writes the points instead.

func (e *Adopt) apply(s *State, _ []byte) *Result {
	if e.Step == 0 {
		return &Result{Clash: !s.defineAs(e.Series)}
	}
	open, done := s.closeJob(e.Job), &s.Adoption
	if !open || s.fencedOff(e.By) || e.Run < done.Run || e.Run == done.Run && e.Step <= done.Step {
		return &Result{Stale: true}
	}
	if slices.ContainsFunc(e.Files, s.clashes) {
		return &Result{Clash: true}
	}
	if e.Run > done.Run {
		*done = Adoption{Run: e.Run}
	}
	done.Step = e.Step
	if !e.Lacking && done.Whole == e.Step-1 {
		done.Whole = e.Step
	}
	s.typeFiles(e.Files, e.Integers, true)
	s.addPoints(e.Files, Lifetime{From: s.Applied, Added: s.Applied, Adopted: true})
	s.markFiles(e.Files, e.By)
	return &Result{}
}

// defineAs reports whether all the series now have the given IDs, which ascend.
func (s *State) defineAs(numbered []Numbered) bool {
	for _, n := range numbered {
		if r := s.index.find(n.Series); r != nil && r.id == n.ID {
			continue
		} else if r != nil || n.ID < s.index.nextID || n.ID >= maxID {
			return false
		}
		s.index.nextID = n.ID
		s.define(n.Series)
	}
	return true
}

// clashes reports whether a file may share a time with points that were not adopted, or has a series that is gone.
func (s *State) clashes(built manifest.Built) bool {
	foreign := func(f *file) bool { return f.live() && !f.Adopted }
	for _, info := range built.Runs {
		for id := range info.EachSeries {
			r := s.index.byID(id)
			if r == nil || r.head.Holds(info.First, info.Last, 0, math.MaxUint64) || r.hasRun(info.First, info.Last, func(run run) bool { return foreign(run.file) }) ||
				s.suspect(r, info.First, info.Last, foreign) != nil {
				return true
			}
		}
	}
	return false
}
