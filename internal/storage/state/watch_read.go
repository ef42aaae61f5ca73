package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// WatchSummary is a rule.Watch with its lists counted.
type WatchSummary struct {
	Spec         rule.Spec
	Round        uint64
	Due, Horizon int64
	// Of devices.
	Fresh, Taken, Backlog, Open, Ended, Given, Failed int
	// LeftOut counts the final windows of all devices that have no results, or the times at which episodes lack a start or an end.
	LeftOut int
}

// Watches returns a summary of each rule's progress.
func (s *State) Watches() (all []WatchSummary) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, w := range s.watches.all {
		sum := WatchSummary{
			Spec: w.spec, Round: w.round, Due: w.due, Horizon: w.horizon,
			Fresh: len(w.fresh), Taken: len(w.taken), Backlog: len(w.backlog) + len(w.unchecked) + len(w.silences),
			Ended: len(w.ended), Given: len(w.given) + len(w.restored), Failed: len(w.failed.spans),
		}
		for _, spans := range w.leftOut {
			for _, span := range spans {
				if w.spec.Every == 0 { // marks merge, so an alert may lack more
					sum.LeftOut++
				} else {
					sum.LeftOut += int(span.Length() / uint64(w.spec.Every))
				}
			}
		}
		for _, h := range w.holdings {
			if h.Open {
				sum.Open++
			}
		}
		for _, g := range w.given {
			if g.Holding.Open && !w.holdings[g.Device].Open {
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

// Alerts returns those of a rule that are open on the group's devices, those that it has yet to hand over, and those whose end
// is still being sent.
func (s *State) Alerts(name string) (open, given []rule.Holding, ended []rule.Ended) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w := s.watches.named(name)
	if w == nil {
		return nil, nil, nil
	}
	for _, g := range w.given {
		if g.Holding.Open && !w.holdings[g.Device].Open {
			given = append(given, g.Holding)
		}
	}
	return slices.DeleteFunc(w.listHoldings(), func(h rule.Holding) bool { return !h.Open }), given, w.listEnded()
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
	for rest := s.index.series; len(rest) > 0 && w != nil; rest = rest[1:] {
		if !rd.pause() {
			return nil, rd.err
		}
		d := rest[0].device
		if len(d.series) == 0 || rest[0] != d.series[0] {
			continue
		}
		if s.isWatched(w, d) {
			devices = append(devices, d.key)
		}
		if last := len(d.series) - 1; last < len(rest) && rest[last] == d.series[last] { // they came together, as most do
			rest = rest[last:]
		}
	}
	return devices, nil
}

// WatchedNames returns those of a device's series that a rule reads, but for stale markers.
func (s *State) WatchedNames(name string, key series.Device) []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if w, d := s.watches.named(name), s.index.devices[key]; w != nil && d != nil {
		return w.namesOn(d)
	}
	return nil
}

// Changes returns the marks of a device's changed points that a rule has yet to follow.
func (s *State) Changes(name string, key series.Device) []rule.Span {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if w := s.watches.named(name); w != nil {
		return slices.Concat(w.fresh[key], w.taken[key])
	}
	return nil
}

// WatchedExtent returns a span that has all points which a rule reads on a device.
func (s *State) WatchedExtent(name string, key series.Device) (all rule.Span) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if w, d := s.watches.named(name), s.index.devices[key]; w != nil && d != nil {
		for _, r := range d.series {
			if w.reads(r) {
				all = all.Join(s.extent(r))
			}
		}
	}
	return all
}

func (w *watch) namesOn(d *device) (names []string) {
	for _, r := range d.series {
		if !series.IsStale(r.name) && w.reads(r) {
			names = append(names, r.name)
		}
	}
	return names
}

// SparedAt returns a time after which a series spares no value, nor has one in its record. It fails if the series surely has none.
func (s *State) SparedAt(name series.Series) (last int64, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var value retention.Value
	if r := s.index.find(name); r != nil {
		if value = s.sparings.now(r.id).Value; s.mayStoreExpired(r, s.purgeFrom(r)) {
			return r.keepFrom - 1, true
		}
	}
	if recorded := s.lostByName(name).Value; recorded != nil && recorded.Outlasts(value) {
		value = *recorded
	}
	return value.T, value.Has
}

// KeptFrom returns a series' cut-off.
func (s *State) KeptFrom(name series.Series) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r := s.index.find(name); r != nil {
		return r.keepFrom
	}
	return math.MinInt64
}

// Unsealed is some points of a device's series. Its zero value is ready, and reuse avoids allocation.
type Unsealed struct {
	Columns   []Column // with only T and V
	Lacking   bool     // the device does not have all those series
	selection head.Selection
}

// ReadUnsealed reads the points that some series of a device now have in [first, last]. It fails if files may have any.
func (s *State) ReadUnsealed(into *Unsealed, key series.Device, names []string, first, last int64) (ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	d := s.index.devices[key]
	if d == nil || d.shelved.meets(first, last) {
		return false
	}
	into.Columns = slices.Grow(into.Columns[:0], len(names))[:len(names)]
	into.Lacking = false
	into.selection.Reset()
	into.selection.Aim(first, last, math.MaxUint64)
	for i, name := range names {
		col := &into.Columns[i]
		col.T, col.V = col.T[:0], col.V[:0]
		if place := s.index.place(d, name); place < 0 {
			into.Lacking = true
		} else {
			r := d.series[place]
			if r.hasRun(first, last, func(run run) bool { return run.file.live() }) {
				return false
			}
			into.selection.Of(&r.head)
			col.T, col.V = append(col.T, into.selection.T...), append(col.V, into.selection.V...)
		}
	}
	return true
}

// HasWatchedPoint reports whether a series that a rule reads on a device surely has a point in [first, last].
func (s *State) HasWatchedPoint(name string, key series.Device, first, last int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w, d := s.watches.named(name), s.index.devices[key]
	rd := reading{s: s, index: s.Applied, lastSeal: s.LastSeal, sel: &Selection{First: first, Last: last}}
	return w != nil && d != nil && first <= last && slices.ContainsFunc(d.series, func(r *record) bool {
		return !series.IsStale(r.name) && w.reads(r) && rd.surelyHasPoints(r)
	})
}
