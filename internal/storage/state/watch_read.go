package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// WatchSummary is a rule.Watch with its lists counted.
type WatchSummary struct {
	Spec         rule.Spec
	Round        uint64
	Due, Horizon int64
	// Of devices.
	Fresh, Taken, Backlog, Open, Ended int
}

// Watches returns a summary of each rule's progress.
func (s *State) Watches() (all []WatchSummary) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, w := range s.watches.all {
		sum := WatchSummary{
			Spec: w.spec, Round: w.round, Due: w.due, Horizon: w.horizon,
			Fresh: len(w.fresh), Taken: len(w.taken), Backlog: len(w.backlog), Ended: len(w.ended),
		}
		for _, h := range w.holdings {
			if h.Open {
				sum.Open++
			}
		}
		all = append(all, sum)
	}
	return all
}

// Watch returns a rule's progress, which is zero if the group has none.
func (s *State) Watch(name string) (progress rule.Watch) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if w := s.watches.named(name); w != nil {
		progress = w.stored()
	}
	return progress
}

// Alerts returns those of a rule that are open, and those whose end has yet to be sent.
func (s *State) Alerts(name string) (open []rule.Holding, ended []rule.Ended) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if w := s.watches.named(name); w != nil {
		return slices.DeleteFunc(w.listHoldings(), func(h rule.Holding) bool { return !h.Open }), w.listEnded()
	}
	return nil, nil
}

// Outages returns the times at which the group may have refused writes, and the last at which it evaluated alerts, or zero.
func (s *State) Outages() (_ []rule.Span, beat int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.watches.outages, s.watches.beat
}

// WatchedDevices returns the group's own that may have points which a rule reads.
func (s *State) WatchedDevices(name string) (devices []series.Device, _ error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w, rd := s.watches.named(name), s.newReading(s.Applied, new(Selection))
	for _, r := range s.index.series {
		if !rd.pause() {
			return nil, rd.err
		}
		if all := r.device.series; w != nil && len(all) > 0 && r == all[0] && s.isWatched(w, r.device) {
			devices = append(devices, r.device.key)
		}
	}
	return devices, nil
}

// WatchedNames returns those of a device's series that a rule reads, but for stale markers.
func (s *State) WatchedNames(name string, key series.Device) (names []string) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if w, d := s.watches.named(name), s.index.devices[key]; w != nil && d != nil {
		for _, r := range d.series {
			if !series.IsStale(r.name) && w.reads(r) {
				names = append(names, r.name)
			}
		}
	}
	return names
}

// IntactFrom returns a time from which a series has lost no point to expiry. With windows of some length, it is the start of one.
// Nothing is known to be intact of a series that the group does not have.
func (s *State) IntactFrom(name series.Series, every int64) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r := s.index.find(name); r != nil && s.owns(r.device) {
		return s.intactFrom(r, every)
	}
	return math.MaxInt64
}
