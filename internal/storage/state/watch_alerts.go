package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// inheritAlerts is for a rule that begins anew. If it has become one of statistics, it takes all alerts over to close them.
func (w *watch) inheritAlerts(former *watch) {
	w.recalled = former.recalled || !former.spec.IsCurrent()
	if w.spec.Every > 0 {
		w.holdings, w.ended = former.holdings, former.ended
		for _, g := range former.given {
			if g.Holding.Open && !w.holdings[g.Device].Open {
				w.holdings[g.Device] = g.Holding
			}
		}
	}
	if former.spec.IsCurrent() {
		return
	}
	for device, h := range w.holdings {
		h.IsOld = h.Open
		w.holdings[device] = h
	}
	for device, e := range w.ended {
		e.IsOld = true
		w.ended[device] = e
	}
	w.given = slices.Clone(w.given)
	for i, g := range w.given {
		w.given[i].Holding.IsOld = g.Holding.Open
	}
}

// giveSilences sets aside the stored ones that a rule has yet to compare on a device.
func (w *watch) giveSilences(device series.Device) {
	if spans := w.silences[device]; len(spans) > 0 {
		w.given = append(slices.Clip(w.given), rule.Given{Device: device, Spans: slices.Clone(spans), Stored: true})
	}
}

// markValue follows a spared value that comes from elsewhere, or may be erased. It has no point, but conditions rest on it.
func (s *State) markValue(r *record, t int64) {
	for _, w := range s.watches.all {
		if w.spec.IsCurrent() && w.spec.Every == 0 && !w.spec.Silence && t < w.horizon && w.reads(r) && !s.isArriving(r.device.key) {
			w.fresh.Add(r.device.key, rule.Including(t, t))
		}
	}
}

// HasRecord reports whether a series is in the index, or has left a record of lost spans under its own name.
func (s *State) HasRecord(name series.Series) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	known, isKept := s.losses.forgotten[name]
	return s.index.find(name) != nil || isKept && known.countsAt(s.Applied)
}

// LastLost returns a time that is no earlier than the last of the points which a rule read on a device, and which are gone
// although nobody has deleted them. It fails if there is none.
func (s *State) LastLost(name string, key series.Device) (last int64, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w, d := s.watches.named(name), s.index.devices[key]
	if w == nil || d == nil {
		return 0, false
	}
	last = math.MinInt64
	for _, r := range d.series {
		if series.IsStale(r.name) || !w.reads(r) {
			continue
		}
		lost := s.lostNow(r).Undeleted
		if from := s.purgeFrom(r); from < r.keepFrom {
			lost = lost.Union(s.storedBounds(r, from, r.keepFrom-1).Spans)
		}
		if end, has := lost.End(); has {
			last, ok = max(last, end), true
		}
	}
	return last, ok
}

// HasLostFrom reports whether the record of a series that a rule reads on a device has an undeleted point from some time on.
func (s *State) HasLostFrom(name string, key series.Device, t int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w, d := s.watches.named(name), s.index.devices[key]
	return w != nil && d != nil && !s.losses.byID.empty() && slices.ContainsFunc(d.series, func(r *record) bool {
		return s.lostNow(r).Undeleted.Meets(t, math.MaxInt64) && !series.IsStale(r.name) && w.reads(r)
	})
}

// IntactFrom returns for each of some devices a time from which it has lost no point that a rule reads, even in series that
// have left the index.
func (s *State) IntactFrom(name string, devices []series.Device) map[series.Device]int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w, from := s.watches.named(name), make(map[series.Device]int64, len(devices))
	note := func(lost series.Series, last int64, has bool) {
		if known, isAsked := from[lost.Device]; isAsked && has {
			from[lost.Device] = max(known, rule.Shift(last, 1))
		}
	}
	for _, key := range devices {
		if from[key] = math.MinInt64; w == nil {
			from[key] = math.MaxInt64
			continue
		}
		unknown := series.Series{Name: name, Device: key}
		last, has := s.unnamedLoss().of(unknown).End()
		note(unknown, last, has)
		for i, d := 0, s.index.devices[key]; d != nil && i < len(d.series); i++ {
			if r := d.series[i]; w.reads(r) {
				last, has := s.lostAtMost(r).Union(s.unnamedLoss().unrecorded(r.series())).End()
				note(r.series(), last, has)
			}
		}
	}
	for lost, known := range s.losses.forgotten {
		if _, isAsked := from[lost.Device]; isAsked && w != nil && w.readsName(lost.Name, lost.Device) {
			last, has := known.Spans.End()
			note(lost, last, has)
		}
	}
	return from
}

// KnownDevices returns the group's own on which a rule has read any points, even if those have all expired. Each has the names of
// its series that have left the index.
func (s *State) KnownDevices(name string) map[series.Device][]string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w, all := s.watches.named(name), map[series.Device][]string{}
	if w == nil {
		return nil
	}
	for key, d := range s.index.devices {
		if w.readsFrom(d) && s.isHomeOf(d) && !s.isArriving(key) {
			all[key] = nil
		}
	}
	for lost, known := range s.losses.forgotten {
		if known.Until == 0 && len(known.Undeleted) > 0 && w.readsName(lost.Name, lost.Device) && !s.isArriving(lost.Device) {
			all[lost.Device] = append(all[lost.Device], lost.Name)
		}
	}
	return all
}
