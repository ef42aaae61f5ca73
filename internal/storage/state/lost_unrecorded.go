package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/storage/head"
)

// Until cluster.Version8 there is no record of lost spans, so all time counts as lost that may have lost a point.

// MayHaveUnrecordedLosses reports whether the group needs a KeepLosses for its past.
func (s *State) MayHaveUnrecordedLosses() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !s.keepsLosses() && (s.LastExpiry != 0 || s.LastReopen != 0 || s.sparings.values > 0 || s.hasForeignPast())
}

// hasForeignPast reports whether series may have lost points under rules that the group has not seen: it has been restored, has
// been a standby, or was born with no devices.
func (s *State) hasForeignPast() bool {
	return len(s.restoring) > 0 || s.Adoption.Run != 0 ||
		s.Generation != 0 && slices.ContainsFunc(s.splits, func(split cluster.Split) bool { return split.Child == s.group })
}

// unrecorded says before which time a series may have lost points to a cut-off that it no longer has.
type unrecorded struct {
	reopened, foreign int64
}

// unrecordedBy takes the Now of a KeepLosses.
func (s *State) unrecordedBy(now int64) unrecorded {
	u := unrecorded{math.MinInt64, math.MinInt64}
	if s.LastReopen != 0 {
		u.reopened = s.ReopenedTo
	}
	if now != 0 && s.hasForeignPast() {
		u.foreign = now
	}
	return u
}

// unrecordedSoFar is for a group that has yet to log its KeepLosses.
func (s *State) unrecordedSoFar() unrecorded {
	if len(s.watches.all) == 0 {
		return s.unrecordedBy(0)
	}
	return s.unrecordedBy(max(s.watches.horizon, s.Present, 1))
}

// lostUnrecorded relies on this: no former cut-off of a series was past a point that it has kept.
func (s *State) lostUnrecorded(r *record, u unrecorded) retention.Lost {
	if r.leaving() && !s.isHomeOf(r.device) { // it has been given away, and has yet to leave the index
		return retention.Lost{Series: r.series()}
	}
	cutoff := r.keepFrom
	if u.reopened > cutoff {
		cutoff = max(cutoff, min(u.reopened, s.firstKeptSince(r, s.LastReopen)))
	}
	if u.foreign > cutoff {
		cutoff = max(cutoff, min(u.foreign, s.firstKeptSince(r, math.MaxUint64)))
	}
	return retention.MayHaveLost(r.series(), cutoff, s.sparings.now(r.id).Value)
}

// firstKeptSince returns the time of the first point that a series is known to have had since before an index. Of shelved
// slices, only its device's first is known.
func (s *State) firstKeptSince(r *record, index uint64) int64 {
	first := int64(math.MaxInt64)
	if t := head.WrittenBy(index).Of(&r.head).T; len(t) > 0 {
		first = t[0]
	}
	isOld := func(f *file) bool { return f.live() && f.Added < index }
	r.hasRun(math.MinInt64, first, func(run run) bool {
		if isOld(run.file) && r.shows(run, run.First, run.First, math.MaxUint64) {
			first = min(first, run.First)
		}
		return false
	})
	if t := r.device.shelved.first; t < first && len(r.tombstones) == 0 && s.suspect(r, t, t, isOld) != nil {
		first = t
	}
	return first
}

func (s *State) unnamedLoss() unnamedLoss {
	if s.keepsLosses() {
		return s.losses.unnamed
	}
	return s.unnamedUnrecorded(s.unrecordedSoFar())
}

func (s *State) unnamedUnrecorded(u unrecorded) unnamedLoss {
	unnamed := unnamedLoss{spans: retention.Before(u.foreign)}
	if len(s.rules) > 0 {
		unnamed.policies = []retention.Policy{retention.Policy(s.rules)}
	}
	if s.LastForget != 0 || s.Generation != 0 { // or else it has had no series but those of its index
		unnamed.spans = unnamed.spans.Union(retention.Before(u.reopened))
	}
	return unnamed
}

func (e *KeepLosses) apply(s *State, _ []byte) *Result {
	if s.keepsLosses() {
		return &Result{}
	}
	u := s.unrecordedBy(e.Now)
	s.losses.unnamed = s.unnamedUnrecorded(u)
	for r := range s.eachSeries {
		if lost := s.lostUnrecorded(r, u); !lost.Empty() {
			s.losses.add(r.id, lossOf(0, lost))
		}
		s.reopen(r) // a rename may have left the purge time past the cut-off, and no write must land behind it
	}
	s.LossesSince = s.Applied
	return &Result{}
}
