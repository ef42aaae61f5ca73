package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// Lost points lie in the kept time once a cut-off has gone back, or a rename has brought them under a longer rule. A stored point
// may then come before them, and must not hold past the first. So a series logs the times at which lost spans begin after its stored
// points, as its ends. Scans take those for stale markers, and one at a lost point ends nothing that the point would not.
//
// A span does not have the times of its points. So where it is stored again only in part, a read ends the last of that part: see Remnant.

// lostInKeptTime returns those of a series' undeleted spans that reach its cut-off.
func (s *State) lostInKeptTime(r *record) retention.Spans {
	spans := s.lostNow(r).Undeleted
	for len(spans) > 0 && spans[0].Last < r.keepFrom {
		spans = spans[1:]
	}
	return spans
}

// endStoredValues brings the ends of a field's numbers and text up to date.
func (s *State) endStoredValues(kinds []*record) {
	for _, r := range kinds {
		if last, has := s.lostInKeptTime(r).End(); has {
			s.awaitReturn(last)
		}
	}
	for _, r := range kinds {
		if own, ends := s.sparings.now(r.id), s.endsOf(r, kinds); !slices.Equal(own.Ends, ends) {
			own.Index, own.Ends = s.Applied, ends
			s.sparings.add(own)
		}
	}
}

// endsOf returns the ascending times at which lost points of a field may end a value of one of its series.
func (s *State) endsOf(r *record, kinds []*record) (ends []int64) {
	hasValueIn := func(first, last int64) bool {
		return s.sparings.now(r.id).hasValueIn(first, last) || s.mayStoreNow(r, max(first, s.purgeFrom(r)), last)
	}
	// The field's marker lies at its last lost point. If that is in the kept time, those before the cut-off need ends too.
	isNeeded := !series.IsStale(r.name) && slices.ContainsFunc(kinds, func(kind *record) bool { return len(s.lostInKeptTime(kind)) > 0 })
	for i := 0; i < len(kinds) && isNeeded; i++ {
		for _, span := range s.lostNow(kinds[i]).Undeleted {
			t := span.First
			if t == math.MinInt64 || !hasValueIn(math.MinInt64, t) || s.isBack(kinds[i], span) {
				continue
			}
			if hasValueIn(math.MinInt64, t-1) {
				ends = append(ends, t)
			}
			if series.EndsAtSameTime(r.series(), kinds[i].series()) && hasValueIn(t, t) { // a marker ends no text of its own time
				ends = append(ends, t+1)
			}
		}
	}
	for _, own := range s.logged(r) {
		if t, isEnded := s.firstEnder(r, own.T); isEnded {
			ends = append(ends, t)
		}
	}
	slices.Sort(ends)
	return slices.Compact(ends)
}

// firstEnder returns the earliest time at which another kind may have lost a point that ended a series' value, if that kind has
// also lost a later one in the kept time.
func (s *State) firstEnder(r *record, valueAt int64) (first int64, has bool) {
	for _, name := range r.series().Enders() {
		undeleted, other := s.losses.forgotten[name].Undeleted, s.index.find(name)
		if other != nil {
			undeleted = s.lostNow(other).Undeleted
		}
		last, _ := undeleted.End()
		if len(undeleted) == 0 || last < r.keepFrom || last <= valueAt {
			continue
		}
		between := undeleted.Within(valueAt+1, last-1)
		if series.EndsAtSameTime(r.series(), name) && undeleted.Meets(valueAt, valueAt) && !s.hasAgain(other, valueAt) {
			between = between.Union(retention.Spans{{First: valueAt + 1, Last: valueAt + 1}}) // a marker ends no text of its own time
		}
		if len(between) == 0 || has && first <= between[0].First {
			continue
		}
		if t := between[0].First; other == nil || t < other.keepFrom || !s.mayStoreNow(other, t, between[0].Last) { // unless it has them again
			first, has = t, true
		}
	}
	return first, has
}

// isBack reports whether a series seems to have the first point of a lost span again, or spares it. Where a delete has cut the
// span, that point's time is unknown, so any in the span will do.
func (s *State) isBack(r *record, span retention.Span) bool {
	if s.written(r).Meets(span.First, span.First) {
		return true
	}
	if span.Last < s.purgeFrom(r) { // whatever is left there only waits for its purge
		return false
	}
	if s.lostNow(r).Spans.Meets(span.First-1, span.First-1) {
		return s.mayStoreNow(r, span.First, span.Last)
	}
	return r.storesStartOf(span)
}

// storesStartOf is sure for a single time. Of a longer span, a run may have only later points.
func (r *record) storesStartOf(span retention.Span) bool {
	return r.head.Holds(span.First, span.First, 0, math.MaxUint64) || r.hasRun(span.First, span.First, func(run run) bool {
		hasAnEnd := span.First <= run.First || run.Last <= span.Last // or else it may lie around the span
		return run.file.live() && hasAnEnd && r.shows(run, span.First, span.First, math.MaxUint64)
	})
}

// hasAgain is isBack for one lost point, of a series that may be nil.
func (s *State) hasAgain(r *record, t int64) bool {
	return r != nil && (s.sparings.now(r.id).hasValueIn(t, t) || t >= s.purgeFrom(r) && s.isBack(r, retention.Span{First: t, Last: t}))
}

// Remnant is a lost span in which a series may have points or values again. Unless it stores the span's last point, the latest of
// those holds no further, as a lost one may follow at once. That moves with each write of a reload, so no entry logs it.
type Remnant struct {
	View *View
	retention.Span
	Logged retention.Value // the latest in the span, before its end
}

// Remnants returns those that bear on the views of a Read.
func (s *State) Remnants(index uint64, sel *Selection, views []View) (all []Remnant, _ error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.LastAwaited == 0 { // no lost point has ever lain in the kept time
		return nil, nil
	}
	rd := s.newReading(index, &Selection{First: sel.First, Last: sel.Last})
	for i := range views {
		r := s.index.byID(views[i].ID)
		if r == nil || !s.readable(index, index+1) {
			return nil, cluster.Errorf(cluster.SnapshotExpired, "the snapshot has expired")
		}
		if all = rd.appendRemnants(all, r, &views[i]); !rd.pause() {
			return nil, rd.err
		}
	}
	return all, nil
}

func (rd *reading) appendRemnants(all []Remnant, r *record, view *View) []Remnant {
	spans, cutoff := rd.s.losses.at(r.id, rd.index).undeleted, rd.cutoffs.of(r)
	if last, has := spans.End(); !has || last < cutoff || series.IsStale(r.name) {
		return all
	}
	values, storedFrom := rd.s.sparings.at(r.id, rd.index).values(), min(cutoff, rd.storedFrom(r))
	for _, span := range spans {
		if span.First == span.Last || span.First > rd.sel.Last || span.Last < view.First && view.First > cutoff {
			continue
		}
		logged, from := values.Within(span.First, span.Last-1).Last(), max(span.First, storedFrom)
		if logged.Has || from < span.Last && rd.mayStore(r, from, span.Last-1) {
			all = append(all, Remnant{view, span, logged})
		}
	}
	return all
}
