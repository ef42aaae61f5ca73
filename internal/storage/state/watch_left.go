package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
)

// A backup has no watches, since the cluster that goes on from it evaluates all its points anew. But those do not show what has been
// erased, nor whether they may expire. So a group keeps that much of the work that its rules had left, at each readable index.

// unstoredFrom returns the start of the earliest window whose statistics are due or marked.
func (ws *watches) unstoredFrom() int64 {
	earliest := int64(math.MaxInt64)
	for _, w := range ws.all {
		if w.spec.Every == 0 {
			continue
		}
		from := w.due
		for _, marks := range w.allMarks() {
			for _, spans := range marks {
				from = min(from, spans[0].From)
			}
		}
		for _, g := range w.given {
			if len(g.Spans) > 0 {
				from = min(from, g.Spans[0].From)
			}
		}
		windows := chart.Windows{Every: w.spec.Every}
		start, _ := windows.Of(from)
		earliest = min(earliest, start)
	}
	return earliest
}

// noteLag comes before an entry that may end some of that work. The lags ascend in both their fields.
func (s *State) noteLag() {
	ws := &s.watches
	if from := ws.unstoredFrom(); from < math.MaxInt64 {
		ws.lags = append(slices.DeleteFunc(slices.Clone(ws.lags), func(l lag) bool { return l.From >= from }), lag{s.Applied, from})
	}
}

// HoldsExpiry reports whether cut-offs that count back from a clock may pass a window whose statistics were not stored at a
// readable index.
func (s *State) HoldsExpiry(index uint64, clock int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	from := s.watches.unstoredFrom()
	if at := slices.IndexFunc(s.watches.lags, func(l lag) bool { return l.Until > index }); at >= 0 {
		from = min(from, s.watches.lags[at].From)
	}
	isPassed := func(r Rule) bool { return from < retention.CountBack(clock, r.KeepNanos) }
	rules := s.rules.plain()
	return slices.ContainsFunc(rules, isPassed) && slices.ContainsFunc(s.index.series, func(r *record) bool {
		return int(r.rule) < len(rules) && isPassed(rules[r.rule]) && s.hasStatistics(r)
	})
}

func (ws *watches) noteErased(device string, names []string, span rule.Span) {
	if span.Empty() {
		return
	}
	if ws.erased == nil {
		ws.erased = map[string]*erasedSpans{}
	}
	e := ws.erased[device]
	if e == nil {
		e = &erasedSpans{Of: rule.Given{Device: device}}
		ws.erased[device] = e
	}
	for _, name := range names {
		if at, has := slices.BinarySearch(e.Of.Names, name); !has {
			e.Of.Names = slices.Insert(e.Of.Names, at, name)
		}
	}
	spans := rule.Marks{device: e.Of.Spans}
	spans.Add(device, span)
	e.Of.Spans, e.Until = spans[device], 0
}

// erasedAt has all erasures that the rules had yet to follow at a readable index, and may have others.
func (ws *watches) erasedAt(index uint64) (all []rule.Given) {
	for _, device := range slices.Sorted(maps.Keys(ws.erased)) {
		if e := ws.erased[device]; e.Until == 0 || index < e.Until {
			all = append(all, rule.Given{Device: device, Names: slices.Clone(e.Of.Names), Spans: slices.Clone(e.Of.Spans)})
		}
	}
	return all
}

// Erased returns erasedAt.
func (s *State) Erased(index uint64) []rule.Given {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.watches.erasedAt(index)
}

func (e *Recheck) apply(s *State, _ []byte) *Result {
	ws := &s.watches
	if e.Epoch > ws.erasedIn {
		ws.erased, ws.erasedIn = nil, e.Epoch
	}
	for _, g := range e.Devices {
		for _, span := range g.Spans {
			ws.noteErased(g.Device, g.Names, span)
		}
	}
	for _, w := range ws.all {
		if w.round != 0 { // the others do so when they begin
			w.recheck(e.Devices)
		}
	}
	return &Result{}
}

// recheck has erasures handed over to their devices' groups, which may be this one.
func (w *watch) recheck(erasures []rule.Given) {
	w.given = slices.Clip(w.given)
	for _, g := range erasures {
		if g.Names = slices.DeleteFunc(slices.Clone(g.Names), func(name string) bool { return !w.readsName(name, g.Device) }); len(g.Names) > 0 {
			w.given = append(w.given, g)
		}
	}
}

// mayHaveLeft reports whether the rule may have yet to follow an erasure. Its backlog has the time in which an erased value held.
func (w *watch) mayHaveLeft(g *rule.Given) bool {
	meets := func(mark rule.Span) bool {
		return slices.ContainsFunc(g.Spans, func(span rule.Span) bool { return !span.Meet(mark).Empty() })
	}
	return w.round == 0 || len(w.given)+len(w.backlog[g.Device]) > 0 || slices.ContainsFunc(w.fresh[g.Device], meets) || slices.ContainsFunc(w.taken[g.Device], meets)
}

// forgetLeftWork keeps the erasures while there is no watch, as the rules may be waiting for a restore or a promotion.
func (s *State) forgetLeftWork() {
	ws, from := &s.watches, uint64(0)
	ws.lags = slices.DeleteFunc(slices.Clone(ws.lags), func(l lag) bool {
		needed := s.readable(from, l.Until)
		from = l.Until
		return !needed
	})
	maps.DeleteFunc(ws.erased, func(_ string, e *erasedSpans) bool {
		if e.Until == 0 && len(ws.all) > 0 && !slices.ContainsFunc(ws.all, func(w *watch) bool { return w.mayHaveLeft(&e.Of) }) {
			e.Until = s.Applied
		}
		return e.Until != 0 && !s.readable(0, e.Until)
	})
}
