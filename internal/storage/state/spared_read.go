package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// Expired is what a state knows of a series' spared values at one index.
type Expired struct {
	Values retention.Values
	// Slices or the head may have a later one in [First, Last], unless that is empty. Selection.Expired reads them.
	First, Last int64
	eachFrom    int64 // see sparesEachFrom
}

// Unread reports whether it takes such a read to be sure of the value.
func (e *Expired) Unread() bool { return e.First <= e.Last }

// Settle takes what that read has found.
func (e *Expired) Settle(found retention.Value) {
	e.Values, e.First, e.Last = e.Values.With(found, e.eachFrom), math.MaxInt64, math.MinInt64
}

// ToLog returns the value for a Found.
func (e *Expired) ToLog() retention.Value { return e.Values.Before(e.eachFrom) }

// storedFrom returns the earliest time of a series' points that may have its spared value.
func (rd *reading) storedFrom(r *record) int64 {
	if since := rd.s.SparesSince; since == 0 || since > rd.index {
		return rd.cutoffs.of(r)
	}
	return rd.s.sparings.at(r.id, rd.index).PurgeFrom
}

// earliest returns the time from which the read takes a series' points.
func (rd *reading) earliest(r *record) int64 {
	switch cutoff := rd.cutoffs.of(r); {
	case rd.sel.Expired:
		return rd.storedFrom(r)
	case rd.choosingSpared && cutoff > math.MinInt64:
		return min(cutoff, rd.storedFrom(r))
	default:
		return cutoff
	}
}

// hasLogged reports whether the read wants spared values, and the series has a logged one in the span. For a delete, an
// undeleted lost span counts too, as that would go on ending earlier values.
func (rd *reading) hasLogged(r *record) bool {
	return rd.sel.Spared && rd.s.sparings.at(r.id, rd.index).hasValueIn(rd.sel.First, rd.sel.Last) ||
		rd.choosingLost && rd.s.losses.at(r.id, rd.index).undeleted.Meets(rd.sel.First, rd.sel.Last)
}

// expiredOf returns nil if the series surely has no spared value in the span, or if that is not the last point that is wanted.
func (rd *reading) expiredOf(r *record) *Expired {
	cutoff := max(rd.cutoffs.of(r), rd.s.dueBefore(r, rd.sel.Clock))
	own := rd.s.sparings.at(r.id, rd.index)
	e := Expired{First: math.MaxInt64, Last: math.MinInt64, eachFrom: rd.s.sparesEachFrom(cutoff, rd.index)}
	if rd.sel.OnlyLast && !own.hasValueIn(cutoff, math.MaxInt64) && (cutoff == math.MinInt64 || rd.showsAPoint(r)) {
		return nil
	}
	if from := rd.storedFrom(r); from < cutoff && rd.mayStore(r, from, cutoff-1) {
		e.First, e.Last = from, cutoff-1
	}
	if !own.hasValueIn(rd.sel.First, rd.sel.Last) && !(span{e.First, e.Last}).meets(rd.sel.First, rd.sel.Last) {
		return nil
	}
	e.Values = own.values()
	return new(e)
}

// showsAPoint is surelyHasPoints with the runs that have been recalled.
func (rd *reading) showsAPoint(r *record) bool {
	first := rd.first(r)
	return first <= rd.sel.Last && (rd.hasUnsealed(r, first) || rd.hasRun(r, first, rd.sel.Last, func(run run) bool {
		return rd.inManifest(run.file) && rd.showsAnEnd(r, run)
	}))
}

// mayStore reports whether a series may have had points in [first, last] at the index, whether or not they had expired.
func (rd *reading) mayStore(r *record, first, last int64) bool {
	counts := func(f *file) bool { return rd.inManifest(f) || rd.inHead(f) }
	return r.head.Holds(first, last, 0, rd.index) || len(r.buried(first, last, rd.index)) > 0 ||
		rd.s.suspect(r, first, last, counts) != nil ||
		r.hasRun(first, last, func(run run) bool { return counts(run.file) && r.shows(run, first, last, rd.index) })
}

// Unspared returns the series that may have expired points which no Spare has passed.
func (s *State) Unspared() ([]uint32, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.unspared(func(*record) bool { return true })
}

// UnsparedOn returns those of the Unspared that some devices have. Their keys are sorted.
func (s *State) UnsparedOn(devices []series.Device) ([]uint32, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.unspared(func(r *record) bool {
		_, listed := slices.BinarySearch(devices, r.device.key)
		return listed
	})
}

// Reopened returns those of the Unspared whose cut-offs some rules would take back.
func (s *State) Reopened(plain []Rule) ([]uint32, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	next := parseRules(plain, s.rules)
	common := next.common(s.rules)
	return s.unspared(func(r *record) bool {
		return r.keepFrom > math.MinInt64 && next.openFrom(next.placeOf(r, common)) < r.keepFrom
	})
}

func (s *State) unspared(counts func(*record) bool) (ids []uint32, _ error) {
	rd := s.newReading(s.Applied, new(Selection))
	for _, r := range s.index.series {
		if counts(r) && s.mayStoreExpired(r, s.purgeFrom(r)) {
			ids = append(ids, r.id)
		}
		if !rd.pause() {
			return nil, rd.err
		}
	}
	return ids, nil
}
