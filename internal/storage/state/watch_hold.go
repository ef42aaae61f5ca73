package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// Points wait for their statistics: a series' cut-off passes no window that is due or marked, nor one that others will add to.

// wait is a rule.Wait, if there is one.
type wait struct {
	*rule.Wait
	version uint64
	devices rule.Marks
}

func newWait(stored *rule.Wait, version uint64) wait {
	if stored == nil {
		return wait{}
	}
	return wait{stored, version, rule.MarksOf(stored.Devices)}
}

// from returns the time from which a device's points are held.
func (w wait) from(device string) int64 {
	if w.Wait == nil {
		return math.MaxInt64
	}
	if spans := w.devices[device]; len(spans) > 0 {
		return min(w.From, spans[0].From)
	}
	return w.From
}

func (w wait) isFed() bool { return w.Wait != nil && w.Fed }

func (w wait) feeders() []rule.Wait {
	if !w.isFed() {
		return nil
	}
	return w.Feeders
}

func (e *Await) apply(s *State, _ []byte) *Result {
	if e.Version < s.watches.version {
		return &Result{Stale: true}
	}
	s.noteLag()
	for _, w := range s.watches.all {
		w.wait = wait{}
		if at := slices.IndexFunc(e.Waits, func(h rule.Wait) bool { return h.Name == w.spec.Name }); at >= 0 {
			w.wait = newWait(&e.Waits[at], e.Version)
		}
	}
	return &Result{}
}

// Waits returns those that are logged.
func (s *State) Waits() (logged Await) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, w := range s.watches.all {
		if w.wait.Wait != nil {
			logged.Version, logged.Waits = w.wait.version, append(logged.Waits, *w.wait.Wait)
		}
	}
	return logged
}

func (s *State) hasStatistics(r *record) bool {
	return slices.ContainsFunc(s.watches.all, func(w *watch) bool { return w.spec.Every > 0 && w.reads(r) })
}

// opensWide reports whether a new series begins with no cut-off, since others know better which of its points may expire.
func (s *State) opensWide(r *record) bool {
	return s.followsGiver(r) || slices.ContainsFunc(s.watches.all, func(w *watch) bool { return w.wait.isFed() && w.reads(r) })
}

// heldBack returns the latest cut-off up to one that leaves a series all its windows whose statistics are still to come.
func (s *State) heldBack(r *record, cutoff int64) int64 {
	if s.followsGiver(r) {
		return r.keepFrom
	}
	for _, w := range s.watches.all {
		if w.spec.Every > 0 && cutoff > r.keepFrom {
			cutoff = w.keeps(r, min(w.due, w.earliestMark(r.device.key), w.failed.from(r), w.wait.from(r.device.key)), cutoff)
			cutoff = s.awaitFeeders(w, r, cutoff)
		}
	}
	return cutoff
}

// awaitFeeders lowers a cut-off for the rules that are still to write a series which another reads.
func (s *State) awaitFeeders(w *watch, r *record, cutoff int64) int64 {
	if w.wait.isFed() && w.keeps(r, rule.Earliest(w.wait.Feeders), cutoff) < cutoff {
		return w.keeps(r, s.watches.awaited(w.wait.Feeders, r.series()), cutoff)
	}
	return cutoff
}

// awaited returns from when some rules are still to write a series, for lack of time or of what others are to feed them.
func (ws *watches) awaited(feeders []rule.Wait, name series.Series) int64 {
	from := int64(math.MaxInt64)
	for i, fed := range feeders {
		w := ws.named(fed.Name)
		if w == nil || !w.spec.IsCurrent() {
			from = min(from, rule.Earliest(feeders[i:i+1]))
			continue
		}
		device, isOf := w.spec.Writes.SourceOf(name.Device)
		for _, field := range w.spec.Writes.FieldsOf(name.Name) {
			if isOf && w.readsName(field, device) {
				from = min(from, fed.From)
				if earlier := ws.awaited(fed.Feeders, series.Series{Name: field, Device: device}); earlier < from {
					from = w.startOf(earlier)
				}
			}
		}
	}
	return from
}

// keeps lowers a cut-off to the start of some time's window, if the rule reads the series.
func (w *watch) keeps(r *record, from, cutoff int64) int64 {
	if start := w.startOf(from); start < cutoff && w.reads(r) {
		return start
	}
	return cutoff
}

func (w *watch) startOf(t int64) int64 {
	windows := chart.Windows{Every: max(1, w.spec.Every)}
	start, _ := windows.Of(t)
	return start
}

// WaitsForStatistics reports whether a series may have points before some time whose statistics are due or marked.
func (s *State) WaitsForStatistics(name series.Series, before int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r := s.index.find(name)
	if r == nil {
		return false
	}
	points := s.extent(r).Meet(rule.Span{From: math.MinInt64, To: before})
	return !points.Empty() && slices.ContainsFunc(s.watches.all, func(w *watch) bool {
		return w.spec.Every > 0 && w.keeps(r, min(w.due, w.earliestMark(name.Device), w.failed.from(r)), points.To) < points.To
	})
}

// unstored returns from when a rule has yet to store statistics: on all devices, and on those that are further behind.
// It leaves out the series that have failed, as the next rule of a chain would wait on all the others of their devices, and likewise
// those that wait for its feeders.
func (w *watch) unstored() (from int64, devices map[series.Device]int64) {
	from, devices = w.due, map[series.Device]int64{}
	note := func(device series.Device, spans []rule.Span) {
		if earliest, has := devices[device]; len(spans) > 0 && (!has || spans[0].From < earliest) {
			devices[device] = spans[0].From
		}
	}
	for _, marks := range w.allMarks() {
		for device, spans := range marks {
			note(device, spans)
		}
	}
	for _, g := range w.given {
		note(g.Device, g.Spans)
	}
	if w.wait.isFed() {
		from = min(from, w.wait.From)
		for device, spans := range w.wait.devices {
			note(device, spans)
		}
	}
	for device, earliest := range devices {
		devices[device] = w.startOf(earliest)
	}
	from = w.startOf(from)
	maps.DeleteFunc(devices, func(_ series.Device, earliest int64) bool { return earliest >= from })
	return from, devices
}

// Unstored returns from when a rule has yet to store statistics: on all of the group's devices, and on those that are further behind.
// A rule that another feeds waits for that one too, so it needs a wait that follows from some version of the rules.
func (s *State) Unstored(name string, id, fedAt uint64) (from int64, devices map[series.Device]int64, feeders []rule.Wait) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w := s.watches.named(name)
	if w == nil || w.spec.ID != id || w.wait.version < fedAt || s.openTransit() != nil {
		return math.MinInt64, nil, nil
	}
	from, devices = w.unstored()
	return from, devices, w.wait.feeders()
}

// lag says that before an index, some statistics were still to be stored from a time on. Backups ask about earlier indexes.
type lag struct {
	until uint64
	from  int64
}

func (ws *watches) unstoredFrom() int64 {
	earliest := int64(math.MaxInt64)
	for _, w := range ws.all {
		if w.spec.Every == 0 {
			continue
		}
		from, devices := w.unstored()
		earliest = min(earliest, from)
		if fed := rule.Earliest(w.wait.feeders()); fed < from {
			earliest = min(earliest, w.startOf(fed))
		}
		for _, from := range devices {
			earliest = min(earliest, from)
		}
		for _, spans := range w.failed.eachHeld {
			if len(spans) > 0 {
				earliest = min(earliest, w.startOf(spans[0].From))
			}
		}
	}
	return earliest
}

// noteLag comes before an entry that may end some of that work. The lags ascend in both their fields.
func (s *State) noteLag() {
	ws := &s.watches
	if from := ws.unstoredFrom(); from < math.MaxInt64 {
		ws.lags = append(slices.DeleteFunc(ws.lags, func(l lag) bool { return l.from >= from }), lag{s.Applied, from})
	}
}

func (s *State) forgetLags() {
	var from uint64
	s.watches.lags = slices.DeleteFunc(s.watches.lags, func(l lag) bool {
		needed := s.readable(from, l.until)
		from = l.until
		return !needed
	})
}

// HoldsExpiry reports whether cut-offs that count back from a clock may pass a window whose statistics were not stored at a
// readable index.
func (s *State) HoldsExpiry(index uint64, clock int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	from := s.watches.unstoredFrom()
	if at := slices.IndexFunc(s.watches.lags, func(l lag) bool { return l.until > index }); at >= 0 {
		from = min(from, s.watches.lags[at].from)
	}
	isPassed := func(r Rule) bool { return from < retention.CountBack(clock, r.KeepNanos) }
	rules := s.rules.plain()
	return slices.ContainsFunc(rules, isPassed) && slices.ContainsFunc(s.index.series, func(r *record) bool {
		return int(r.rule) < len(rules) && isPassed(rules[r.rule]) && s.hasStatistics(r)
	})
}
