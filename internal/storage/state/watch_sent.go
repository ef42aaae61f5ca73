package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// A rule erases its statistics whose points are gone, and must tell those from the ones that clients have sent. So the entry that
// writes a client's points to a series of statistics adds their times to its record, as retention.Lost.Sent.

// maxClaims is how many definitions of statistics the group remembers, besides those of its rules.
const maxClaims = 256

// ResultsWriter is the Writer of the results that rules store, and of a rename's copies, which bring their own record.
// With no Epoch, they are otherwise a client's writes.
var ResultsWriter = Writer{Key: math.MaxUint64 - 1}

// IsSender reports whether the points are a client's own, and no results or copies.
func (w Writer) IsSender() bool { return w == Writer{} }

// claim remembers where some rules store statistics. That outlasts a definition, which may be applied again.
func (ws *watches) claim(specs []rule.Spec, most int) {
	claims := slices.Clone(ws.claims)
	for _, spec := range specs {
		if spec.IsCurrent() && spec.Every > 0 {
			claims = append(slices.DeleteFunc(claims, writesAs(spec)), rule.Spec{Every: spec.Every, Writes: spec.Writes})
		}
	}
	ws.claims = claims[max(0, len(claims)-most):]
}

func writesAs(spec rule.Spec) func(rule.Spec) bool {
	return func(other rule.Spec) bool {
		return other.Writes.Into == spec.Writes.Into && slices.Equal(other.Writes.Functions, spec.Writes.Functions)
	}
}

// HasClaims reports whether a Watch has brought all of these.
func (s *State) HasClaims(claims []rule.Spec) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !slices.ContainsFunc(claims, func(c rule.Spec) bool { return !slices.ContainsFunc(s.watches.claims, writesAs(c)) })
}

func (ws *watches) mayClaim(d *device) bool {
	measurement := series.Value(d.key, series.MeasurementLabel)
	for i := range ws.claims {
		if ws.claims[i].Writes.Into == measurement {
			return true
		}
	}
	return false
}

// windowOf returns the length of the windows of a series of statistics, or zero if it is none.
func (ws *watches) windowOf(r *record) int64 {
	measurement := series.Value(r.device.key, series.MeasurementLabel)
	for _, c := range slices.Backward(ws.claims) {
		if c.Writes.Into == measurement && len(c.Writes.FieldsOf(r.name)) > 0 {
			return c.Every
		}
	}
	return 0
}

// noteSentWrite follows the write at hand.
func (s *State) noteSentWrite(by Writer) {
	if len(s.watches.claims) == 0 || !by.IsSender() {
		return
	}
	for i := range s.stretches {
		if st := &s.stretches[i]; st.part != nil || s.watches.mayClaim(s.index.byID(st.first).device) {
			s.noteSentPart(s.columnsOf(st))
		}
	}
}

func (s *State) noteSentPart(part []byte) {
	reader := batch.Scan(part)
	defer reader.Close()
	var (
		at        cursor
		unclaimed *device
	)
	for reader.Next() {
		r := at.find(&s.index, &reader.Column)
		switch {
		case r == nil || r.device == unclaimed:
		case s.watches.mayClaim(r.device):
			s.noteSentPoints(r, reader.T)
		default:
			unclaimed = r.device
		}
	}
}

// noteSentPoints leaves out the times that had a point already. It joins those of neighbouring windows.
func (s *State) noteSentPoints(r *record, times []int64) {
	every := s.watches.windowOf(r)
	if every == 0 {
		return
	}
	var spans retention.Spans
	for _, t := range times {
		if !r.head.Holds(t, t, s.Applied-1, math.MaxUint64) {
			continue
		}
		if t%every == 0 {
			spans = append(spans, retention.Span{First: t, Last: rule.Shift(t, every-1)})
		} else {
			spans = append(spans, retention.Span{First: t, Last: t})
		}
	}
	s.noteSent(r, spans)
}

// noteSentFiles knows only the bounds of runs.
func (s *State) noteSentFiles(files []manifest.Built) {
	if len(s.watches.claims) == 0 {
		return
	}
	for _, built := range files {
		for _, run := range built.Runs {
			for id := range run.EachSeries {
				if r := s.index.byID(id); s.watches.windowOf(r) > 0 {
					s.noteSent(r, retention.Spans{{First: run.First, Last: run.Last}})
				}
			}
		}
	}
}

func (s *State) noteSent(r *record, spans retention.Spans) {
	if len(spans) > 0 {
		s.setLost(r, united(s.lostNow(r), retention.Lost{Sent: spans}))
		s.checkSent(r, spans)
	}
}

// checkSent has rules compare the results at some sent times, and so take back those that have points.
func (s *State) checkSent(r *record, sent retention.Spans) {
	for _, w := range s.watches.all {
		for i := 0; i < len(sent) && w.checksResultsOn(r.device); i++ {
			w.restored.Add(r.device.key, rule.Including(sent[i].First, sent[i].Last))
		}
	}
}

// asksCheck reports whether a record that an entry brings needs checkSent, even if the series has it already.
func (s *State) asksCheck(r *record, given retention.Lost, e *Bestow) bool {
	return r != nil && len(given.Sent) > 0 && !e.Reclaims && !e.By.Copies() &&
		slices.ContainsFunc(s.watches.all, func(w *watch) bool { return w.checksResultsOn(r.device) })
}
