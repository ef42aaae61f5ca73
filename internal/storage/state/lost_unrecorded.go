package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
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

// formerCutoff returns a time before which any series may have lost points to a rule that the group no longer has, or never had.
// That matters only to the results of rules, so now is zero if the cluster has had none.
func (s *State) formerCutoff(now int64) int64 {
	switch {
	case now != 0 && s.hasForeignPast():
		return now
	case now != 0 && s.LastReopen != 0:
		return s.ReopenedTo
	}
	return math.MinInt64
}

// formerCutoffSoFar is for a group that has yet to log its KeepLosses.
func (s *State) formerCutoffSoFar() int64 {
	if len(s.watches.all) == 0 {
		return math.MinInt64
	}
	return s.formerCutoff(max(s.watches.horizon, s.Present, 1))
}

// lostUnrecorded goes by a series' cut-off and its spared value. A former cut-off may also have cut into the window of its
// first point, which matters if that has a result.
func (s *State) lostUnrecorded(r *record, formerCutoff int64) retention.Lost {
	if r.leaving() && !s.isHomeOf(r.device) { // it has been given away, and has yet to leave the index
		return retention.Lost{Series: r.series()}
	}
	spared := s.sparings.now(r.id).Value
	lost := retention.MayHaveLost(r.series(), r.keepFrom, spared)
	if formerCutoff > r.keepFrom && !spared.Has && (len(s.watches.all) == 0 || s.hasStatistics(r)) {
		if points := s.storedBounds(r, r.keepFrom, formerCutoff-1).Spans; len(points) > 0 && points[0].First > r.keepFrom {
			before := points[0].First - 1
			lost.Spans = lost.Spans.Union(retention.Spans{{First: before, Last: before}})
		}
	}
	return lost
}

func (s *State) unnamedLoss() unnamedLoss {
	if s.keepsLosses() {
		return s.losses.unnamed
	}
	return s.unnamedUnrecorded(s.formerCutoffSoFar())
}

func (s *State) unnamedUnrecorded(formerCutoff int64) (u unnamedLoss) {
	if len(s.rules) > 0 {
		u = u.withPolicy(retention.Policy(s.rules))
	}
	if formerCutoff > math.MinInt64 {
		u = u.withPolicy(retention.NewPolicy([]Rule{{KeepFrom: formerCutoff, Current: true}}, nil))
	}
	return u
}

// Unrecorded returns the time in which a series may have lost points before there was a record. Only where it has no points
// does that count, so a rule keeps the results there that it cannot work out, and stores and corrects the others.
func (s *State) Unrecorded(name series.Series) retention.Spans {
	s.mu.RLock()
	u := s.unnamedLoss()
	s.mu.RUnlock()
	return u.unrecorded(name)
}

// mayBeOutdated reports whether a restore brings a value that later points may have ended, of which nothing tells any more.
func (s *State) mayBeOutdated(given retention.Spared, by Writer) bool {
	run := s.restoreOf(by)
	return run != nil && run.Unspared && s.losses.unnamed.unrecorded(given.Series).Meets(given.Value.T, given.Value.T)
}

func (e *KeepLosses) apply(s *State, _ []byte) *Result {
	if s.keepsLosses() {
		return &Result{}
	}
	formerCutoff := s.formerCutoff(e.Now)
	s.losses.unnamed = s.unnamedUnrecorded(formerCutoff)
	for r := range s.eachSeries {
		if lost := s.lostUnrecorded(r, formerCutoff); !lost.Empty() {
			if s.SparesSince == 0 && !series.IsStale(r.name) { // any point that has expired has left no value, and ends the older ones
				lost = lost.With(retention.Before(r.keepFrom))
			}
			s.losses.add(r.id, lossOf(0, lost))
		}
		s.reopen(r) // a rename may have left the purge time past the cut-off, and no write must land behind it
	}
	s.LossesSince = s.Applied
	return &Result{}
}
