package holder

import (
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/slice"
)

const (
	timeSetFiles = 128
	maxSetSeries = 16 << 10
	maxSetTimes  = 32 << 10
	// pointsPerProbe is about how many points can be decoded in a row for the cost of finding one.
	pointsPerProbe = 128
)

// timeSet is all the times that some of a file's runs have. A backfill asks each series in turn about the same
// absent time. Series mostly share their times, so the set is small, and answers with no leaf decoded.
//
// A run joins only once the probes so far have cost as much as decoding it, so a stray late point stays cheap.
type timeSet struct {
	mu      sync.Mutex
	times   []int64 // sorted
	covered map[uint32]bool
	credit  int  // in points
	full    bool // the runs do not share their times
}

// rulesOut reports whether the series surely has none of the times.
func (s *timeSet) rulesOut(p *Probe) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.covered[p.Series] && !slices.ContainsFunc(p.Times, func(t int64) bool {
		_, found := slices.BinarySearch(s.times, t)
		return found
	})
}

// learn counts a probe that had to read its run, and may add that run.
func (s *timeSet) learn(series uint32, run *slice.Run) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.credit += pointsPerProbe; s.full || len(s.covered) == maxSetSeries || s.covered[series] || run.Len() > min(s.credit, maxSetTimes) {
		return nil
	}
	s.credit -= run.Len()
	t, _, err := run.AppendPoints(nil, nil, 0, run.Len())
	if err != nil {
		return err
	}
	if !slices.Equal(t, s.times) {
		union := slices.Concat(s.times, t)
		slices.Sort(union)
		if union = slices.Compact(union); len(union) > maxSetTimes {
			s.full = true
			return nil
		}
		s.times = union
	}
	if s.covered == nil {
		s.covered = map[uint32]bool{}
	}
	s.covered[series] = true
	return nil
}
