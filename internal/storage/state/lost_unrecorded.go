package state

import (
	"math"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/storage/head"
)

// Until cluster.Version8 there is no record of lost spans, so all time counts as lost that may have lost a point.

// MayHaveUnrecordedLosses reports whether the group needs a KeepLosses for its past.
func (s *State) MayHaveUnrecordedLosses() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !s.keepsLosses() && (s.LastExpiry != 0 || s.LastReopen != 0 || s.sparings.values > 0)
}

func (s *State) lostUnrecorded(r *record) retention.Lost {
	if r.leaving() && !s.isHomeOf(r.device) { // it has been given away, and has yet to leave the index
		return retention.Lost{Series: r.series()}
	}
	cutoff := r.keepFrom
	if s.LastReopen != 0 && s.ReopenedTo > cutoff {
		// The group knows only that some series' cut-off has gone back. This one's was not past a point that it has kept.
		former := s.ReopenedTo
		if t := head.WrittenBy(s.LastReopen).Of(&r.head).T; len(t) > 0 {
			former = min(former, t[0])
		}
		r.hasRun(math.MinInt64, former, func(run run) bool {
			if run.file.live() && run.file.Added < s.LastReopen && r.shows(run, run.First, run.First, math.MaxUint64) {
				former = min(former, run.First)
			}
			return false
		})
		cutoff = max(cutoff, former)
	}
	return retention.MayHaveLost(r.series(), cutoff, s.sparings.now(r.id).Value)
}

func (s *State) unnamedLoss() unnamedLoss {
	if s.keepsLosses() {
		return s.losses.unnamed
	}
	var u unnamedLoss
	if len(s.rules) > 0 {
		u.policies = []retention.Policy{retention.Policy(s.rules)}
	}
	if s.LastReopen != 0 && s.LastForget != 0 {
		u.spans = retention.Before(s.ReopenedTo)
	}
	return u
}

func (*KeepLosses) apply(s *State, _ []byte) *Result {
	if s.keepsLosses() {
		return &Result{}
	}
	s.losses.unnamed = s.unnamedLoss()
	for r := range s.eachSeries {
		if lost := s.lostUnrecorded(r); !lost.Empty() {
			s.losses.add(r.id, lossOf(0, lost))
		}
		s.reopen(r) // a rename may have left the purge time past the cut-off, and no write must land behind it
	}
	s.LossesSince = s.Applied
	return &Result{}
}
