package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// Lost points lie in the kept time once a cut-off has gone back, or a rename has brought them under a longer rule. A stored point
// may then come before them, and must not hold past the first. A marker at a lost point ends nothing that the point would not.

// lostInKeptTime returns those of a series' undeleted spans that reach its cut-off.
func (s *State) lostInKeptTime(r *record) retention.Spans {
	spans := s.lostNow(r).Undeleted
	for len(spans) > 0 && spans[0].Last < r.keepFrom {
		spans = spans[1:]
	}
	return spans
}

// endStoredValue returns the marker that a field needs if the latest lost span that follows a stored point is to end it. That
// replaces the wanted one only where it does that one's work too, and never one that was written.
func (s *State) endStoredValue(kinds []*record, wanted retention.Value) retention.Value {
	var best retention.Value
	for _, r := range kinds {
		spans := s.lostInKeptTime(r)
		if last, has := spans.End(); has {
			s.awaitReturn(last)
		}
		if t, has := s.lastUnended(r, spans, kinds); has && (!best.Has || t > best.T) {
			best = retention.Value{Has: true, T: t, V: standIn}
		}
	}
	isInTheWay := func(r *record) bool {
		value := s.sparings.now(r.id).Value
		if series.IsStale(r.name) {
			return value.Has && !isStandIn(r, value)
		}
		return wanted.Has && (value.Within(best.T, wanted.T) || s.mayStoreNow(r, best.T, wanted.T))
	}
	if !best.Has || wanted.Has && wanted.T < best.T || slices.ContainsFunc(kinds, isInTheWay) {
		return wanted
	}
	return best
}

// lastUnended returns the start of the latest of a series' lost spans up to which a stored point of its field may hold.
func (s *State) lastUnended(r *record, spans retention.Spans, kinds []*record) (int64, bool) {
	storedIn := func(first, last int64) bool {
		return slices.ContainsFunc(kinds, func(kind *record) bool {
			return !series.IsStale(kind.name) && s.mayStoreNow(kind, max(first, s.purgeFrom(kind)), last)
		})
	}
	for i, span := range slices.Backward(spans) {
		if span.First == math.MinInt64 || !storedIn(math.MinInt64, span.First-1) {
			break
		}
		from := int64(math.MinInt64)
		if i > 0 {
			from = spans[i-1].First
		}
		if storedIn(from, span.First-1) && !s.isBack(r, span) {
			return span.First, true
		}
	}
	return 0, false
}

// isBack reports whether a series seems to have the first point of a lost span again, or spares it. Where a delete has cut the
// span, that point's time is unknown, so any in the span will do.
func (s *State) isBack(r *record, span retention.Span) bool {
	if value := s.sparings.now(r.id).Value; value.Within(span.First, span.First) && !isStandIn(r, value) {
		return true
	}
	if s.lostNow(r).Spans.Meets(span.First-1, span.First-1) {
		return s.mayStoreNow(r, span.First, span.Last)
	}
	return r.head.Holds(span.First, span.First, 0, math.MaxUint64) || r.hasRun(span.First, span.First, func(run run) bool {
		hasAnEnd := span.First <= run.First || run.Last <= span.Last // or else it may lie around the span
		return run.file.live() && hasAnEnd && r.shows(run, span.First, span.First, math.MaxUint64)
	})
}

// hasAgain is isBack for one lost point, of a series that may be nil.
func (s *State) hasAgain(r *record, t int64) bool {
	return r != nil && (s.sparings.now(r.id).Value.Within(t, t) || t >= s.purgeFrom(r) && s.isBack(r, retention.Span{First: t, Last: t}))
}

// noteStoredAgain comes before a series spares an earlier value, because the point of its logged one is back.
func (s *State) noteStoredAgain(r *record, earlier retention.Value) {
	own, lost := s.sparings.now(r.id).Value, s.lostNow(r)
	if s.keepsLosses() && own.Outlasts(earlier) && own.T >= r.keepFrom && slices.Contains(lost.Undeleted, retention.Span{First: own.T, Last: own.T}) {
		lost.Undeleted = lost.Undeleted.Without(own.T, own.T)
		s.setLost(r, lost)
	}
}

// dropEndedBy takes the logged values that a written marker has ended, as a later one is to take that marker's place.
func (s *State) dropEndedBy(written retention.Value, kinds []*record) {
	for _, r := range kinds {
		if own := s.sparings.now(r.id); !series.IsStale(r.name) && written.Outlasts(own.Value) && own.Value.Has {
			s.setSparing(r, retention.Value{}, own.PurgeFrom)
		}
	}
}
