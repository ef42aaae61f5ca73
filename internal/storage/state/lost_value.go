package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// A dead device gives up its spared values, and that must change no alert. So one that an alert rests on enters its series' record
// of lost spans, where no query finds it. It goes wherever the record does, until a delete names it or a later point is lost.

// alertRestsOn reports whether a series has episodes, or is an input of an alert that is or may soon be open on its device.
func (s *State) alertRestsOn(r *record) bool {
	if !s.keepsLosses() || series.IsStale(r.name) || !s.isHomeOf(r.device) {
		return false
	}
	key := r.device.key
	return isOfEpisodes(r) || slices.ContainsFunc(s.watches.all, func(w *watch) bool {
		_, holds := w.holdings[key]
		mayHold := holds || !w.recalled || w.earliestMark(key) < math.MaxInt64
		return mayHold && w.spec.IsCurrent() && w.spec.Every == 0 && !w.spec.Silence && w.reads(r)
	})
}

func isOfEpisodes(r *record) bool {
	return series.Value(r.device.key, series.MeasurementLabel) == rule.EpisodeMeasurement
}

// recordValue comes before a dead device's series gives up its spared value. It fails if the leader must log that first.
func (s *State) recordValue(r *record) (ok bool) {
	if !s.alertRestsOn(r) {
		return true
	}
	if s.mayStoreExpired(r, s.purgeFrom(r)) {
		return false
	}
	if value := s.logged(r).Last(); value.Has && (value.V != 0 || !isOfEpisodes(r)) {
		lost := s.lostNow(r)
		lost.Value = &value
		s.setLost(r, lost)
	}
	return true
}

// awaitsValue reports whether recordValue would fail.
func (s *State) awaitsValue(r *record) bool {
	return s.alertRestsOn(r) && s.mayStoreExpired(r, s.purgeFrom(r))
}

// markArrival has an alert look at a device that a move has brought, which may be dead before its giver hands the alert over.
func (s *State) markArrival(w *watch, d *device) {
	if w.spec.IsCurrent() && w.spec.Every == 0 && !w.spec.Silence && slices.ContainsFunc(d.series, s.maySpare) {
		w.backlog.Add(d.key, rule.Including(w.horizon-1, w.horizon-1))
	}
}

// markRenamed has alerts look at a device to which a rename brings lost points. Their series enters the index, so that a delete finds it.
func (s *State) markRenamed(given retention.Lost, e *Bestow) {
	last, has := given.Undeleted.End()
	if !has || e.Mirror || e.Awaited == 0 || e.By != (Writer{}) {
		return
	}
	for _, w := range s.watches.all {
		if name := given.Series; w.spec.IsCurrent() && w.spec.Every == 0 && last < w.horizon && w.readsName(name.Name, name.Device) {
			w.fresh.Add(s.define(name).device.key, rule.Including(last, last))
		}
	}
}

// lostByName returns the present record of a series, which may have left the index.
func (s *State) lostByName(name series.Series) retention.Lost {
	if r := s.index.find(name); r != nil {
		return s.lostNow(r)
	}
	return s.lostUnindexed(name, s.Applied)
}

// LostValue is the last point that a field has lost, if queries take no value from it.
type LostValue struct {
	Series series.Series
	Value  retention.Value // which only has its time, unless the record has kept it
	Until  int64           // a point that has expired since ends it there, if no other does earlier
	// HasMarkers says that the field may have stale markers.
	HasMarkers bool
}

// LostValues returns those of some fields that a rule reads on some devices.
func (s *State) LostValues(name string, devices []series.Device, fields []string) (all []LostValue) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w := s.watches.named(name)
	if w == nil || !s.keepsLosses() {
		return nil
	}
	for _, device := range devices {
		for _, field := range fields {
			if last, has := s.lostValue(series.Series{Name: field, Device: device}); has && w.readsName(field, device) {
				all = append(all, last)
			}
		}
	}
	return all
}

func (s *State) lostValue(field series.Series) (last LostValue, has bool) {
	for _, name := range namesOfKinds(field) {
		lost := s.lostByName(name)
		if t, lostAny := lost.Undeleted.End(); lostAny && (!has || t > last.Value.T) {
			if last, has = (LostValue{Series: name, Value: retention.Value{T: t}, Until: math.MaxInt64}), true; lost.Value != nil {
				last.Value = *lost.Value
			}
		}
	}
	if !has || series.IsStale(last.Series.Name) {
		return last, false
	}
	kinds := s.kindsOf(field)
	if slices.ContainsFunc(kinds, func(r *record) bool { return s.written(r).Meets(last.Value.T, math.MaxInt64) }) {
		return last, false
	}
	for _, r := range kinds {
		last.HasMarkers = last.HasMarkers || series.IsStale(r.name)
		if !s.mayStoreExpired(r, s.purgeFrom(r)) {
			continue
		}
		if later := s.storedBounds(r, max(rule.Shift(last.Value.T, 1), s.purgeFrom(r)), r.keepFrom-1).Undeleted; len(later) > 0 {
			last.Until = min(last.Until, later[0].First)
		}
	}
	return last, true
}

// lostValueBytes is what a record's value takes, which may be nil.
func lostValueBytes(v *retention.Value) int {
	const fixed = 48
	if v == nil {
		return 0
	}
	return fixed + len(v.Text)
}
