package state

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// Retention spares each series' last expired point, whose value still holds. No entry can read a slice, so that point stays
// where it is until the leader has logged it, and only then may it be purged:
//
//	          purged       |   expired, but stored    |      kept
//	time  -----------v-----+--x-----x-----x-----x-----+--o-----o-----o--->
//	          logged value purgeFrom                  keepFrom
//
// The spared value is the later of the logged one and the last x. A value that was logged before a cut-off went back past it
// lies among the o's, and is spared as well.

const sparingBytes = 144 // of a Sparing, with its share of the map

// sparings has the Sparing of each series that has had one, after any earlier ones that a readable index needs.
type sparings struct {
	byID   histories[Sparing]
	bytes  int64
	values int // series that have a logged value now
	// Of the bytes, text is that of all values, and latestText that of those which are logged now.
	text, latestText int64
}

func (all *sparings) at(id uint32, index uint64) Sparing {
	for _, one := range slices.Backward(all.byID.of(id)) {
		if one.Index <= index {
			return one
		}
	}
	return Sparing{Series: id, PurgeFrom: math.MinInt64}
}

func (all *sparings) now(id uint32) Sparing { return all.at(id, math.MaxUint64) }

func (all *sparings) add(one Sparing) {
	former := all.now(one.Series)
	if former.Value.Has {
		all.values--
	}
	if one.Value.Has {
		all.values++
	}
	all.byID.set(one.Series, append(all.byID.of(one.Series), one))
	all.count(one, 1)
	all.latestText += one.textBytes() - former.textBytes()
}

func (all *sparings) count(one Sparing, sign int64) {
	all.bytes, all.text = all.bytes+sign*one.bytes(), all.text+sign*one.textBytes()
}

func (one Sparing) textBytes() int64 {
	return int64(len(one.Value.Text)) + retention.Values(one.Earlier).TextBytes()
}

func (one Sparing) bytes() int64 {
	const valueBytes = 40
	return int64(sparingBytes+8*len(one.Ends)+valueBytes*len(one.Earlier)) + one.textBytes()
}

func (one Sparing) values() retention.Values {
	if !one.Value.Has {
		return nil
	}
	return append(slices.Clip(one.Earlier), one.Value)
}

func (one Sparing) hasValueIn(first, last int64) bool {
	return one.Value.Within(first, last) || retention.Values(one.Earlier).Meets(first, last)
}

// everHas reports whether any readable index has a logged value of a series.
func (all *sparings) everHas(id uint32) bool {
	return slices.ContainsFunc(all.byID.of(id), func(one Sparing) bool { return one.Value.Has })
}

// remove is for a series that leaves the index, and so has no value.
func (all *sparings) remove(id uint32) {
	for _, one := range all.byID.of(id) {
		all.count(one, -1)
	}
	all.byID.set(id, nil)
}

func (all *sparings) stored() (stored []Sparing) {
	for _, history := range all.byID.all {
		stored = append(buffers.Doubled(stored), history...)
	}
	return stored
}

// forgetSparings drops those that no readable index needs.
func (s *State) forgetSparings() {
	s.sparings.byID.thin(func(_ uint32, history []Sparing) (kept []Sparing) {
		for i, one := range history {
			if i == len(history)-1 || s.readable(one.Index, history[i+1].Index) {
				kept = append(kept, one)
			} else {
				s.sparings.count(one, -1)
			}
		}
		return kept
	})
}

// restoreSparings reports whether the stored ones are sound.
func (s *State) restoreSparings(stored []Sparing) bool {
	for _, one := range stored {
		if s.index.byID(one.Series) == nil {
			return false
		}
		s.sparings.add(one)
	}
	return true
}

// HasSparedValues reports whether any series has a logged one.
func (s *State) HasSparedValues() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.sparings.values > 0
}

// SparedText returns the bytes of text in the logged values, and in those that only old snapshots need.
func (s *State) SparedText() (lasting, passing int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.sparings.latestText, s.sparings.text - s.sparings.latestText
}

func (s *State) logged(r *record) retention.Values { return s.sparings.now(r.id).values() }

func (s *State) setSparing(r *record, values retention.Values, purgeFrom int64) {
	next := Sparing{Series: r.id, Index: s.Applied, PurgeFrom: purgeFrom, Value: values.Last(), Ends: s.sparings.now(r.id).Ends}
	if len(values) > 1 && s.keepsLosses() {
		next.Earlier = slices.Clone(values[:len(values)-1])
	}
	s.sparings.add(next)
}

func (s *State) setLogged(r *record, values retention.Values) {
	s.setSparing(r, values, s.sparings.now(r.id).PurgeFrom)
}

// sparesEachFrom returns the time from which a series with some cut-off spares each value, at an index. Of the earlier ones it
// spares the last. Until the KeepLosses, it spares only one.
func (s *State) sparesEachFrom(cutoff int64, index uint64) int64 {
	if !s.keepsLosses() || s.LossesSince > index {
		return math.MaxInt64
	}
	return cutoff
}

// loggedWith returns a series' values with one more.
func (s *State) loggedWith(r *record, value retention.Value) retention.Values {
	return s.logged(r).With(value, s.sparesEachFrom(r.keepFrom, math.MaxUint64))
}

// purgeFrom returns the time before which nothing needs a series' points.
func (s *State) purgeFrom(r *record) int64 {
	if s.SparesSince == 0 || r.keepFrom == math.MinInt64 {
		return r.keepFrom
	}
	return min(r.keepFrom, s.sparings.now(r.id).PurgeFrom)
}

// dueBefore returns a series' cut-off as its rule will have it by some time, or the earliest time for a clock of zero.
func (s *State) dueBefore(r *record, clock int64) int64 {
	if clock == 0 {
		return math.MinInt64
	}
	return retention.CountBack(clock, retention.Policy(s.rules).Keep(r.series()))
}

// maySpare reports whether a series has a logged value, or may have an expired point that is yet to be logged.
func (s *State) maySpare(r *record) bool {
	return s.sparings.now(r.id).Value.Has || s.mayStoreExpired(r, s.purgeFrom(r))
}

// mayStoreExpired reports whether the head or a live slice may have an expired point of a series, from a time on.
func (s *State) mayStoreExpired(r *record, first int64) bool {
	return first < r.keepFrom && s.mayStoreNow(r, first, r.keepFrom-1)
}

// mayStoreNow reports whether the head or a live slice may have a point of a series in [first, last], expired or not.
func (s *State) mayStoreNow(r *record, first, last int64) bool {
	if first > last {
		return false
	}
	return r.head.Holds(first, last, 0, math.MaxUint64) || s.suspect(r, first, last, (*file).live) != nil ||
		r.hasRun(first, last, func(run run) bool { return run.file.live() && r.shows(run, first, last, math.MaxUint64) })
}

// beginSparing passes over the points that have expired so far, since later ones of their series may have been purged.
func (s *State) beginSparing() {
	s.SparesSince = s.Applied
	for r := range s.eachSeries {
		if s.mayStoreExpired(r, math.MinInt64) {
			s.setSparing(r, s.logged(r), r.keepFrom)
		}
	}
}

// reopen is for a series whose expired points have just been erased, as its cut-off has gone back.
func (s *State) reopen(r *record) {
	if one := s.sparings.now(r.id); one.PurgeFrom > r.keepFrom {
		s.setSparing(r, one.values(), r.keepFrom)
	}
}

func (e *Spare) apply(s *State, _ []byte) *Result {
	if e.Checked < s.Floor { // the tombstones since may be gone
		return &Result{Stale: true}
	}
	result, freed := &Result{}, s.newFreeing()
	for _, found := range e.Found {
		r := s.index.byID(found.Series)
		if r == nil || !found.stillHolds(s, r, e.Checked) {
			result.Stale = true
			continue
		}
		if !e.Spans && s.keepsLosses() { // it was prepared before the record began
			found.Lost = s.storedBounds(r, s.purgeFrom(r), found.Before-1)
		}
		s.setLost(r, united(s.lostNow(r), found.Lost))
		s.doubtValues(r)
		freed.add(r, s.purgeFrom(r), found.Before)
		values := retention.ValuesOf(found.Value)
		if s.keepsLosses() {
			values = s.logged(r).With(found.Value, found.Before)
		}
		s.setSparing(r, values, found.Before)
	}
	freed.finish()
	return result
}

func (f *Found) stillHolds(s *State, r *record, checked uint64) bool {
	from := s.purgeFrom(r)
	return from < f.Before && f.Before <= r.keepFrom && s.sparings.now(r.id).Index <= checked &&
		!slices.ContainsFunc(r.tombstones, func(t Tombstone) bool { return t.Index > checked && t.First < f.Before }) &&
		(s.LastAdded <= checked || !s.overlapsAdded(r, from, f.Before-1, checked))
}

func (e *Bestow) apply(s *State, _ []byte) *Result {
	if s.fencedOff(e.By) || s.regroupedSince(e.Checked) || s.Bars(e.Awaited) {
		return &Result{Stale: true}
	}
	if seen, has := s.seenBy(e); has && !s.readable(seen, seen+1) {
		return &Result{Stale: true}
	}
	s.bestow(e)
	return &Result{}
}

func (s *State) bestow(e *Bestow) {
	freed := s.newFreeing()
	for given := range e.steps() {
		if !e.changes(s, given) || s.mayBeOutdated(given[0], e.By) {
			continue
		}
		if s.erasesForgotten(given[0].Series, e) {
			s.eraseForgotten(given[0].Series, *e.Within)
			continue
		}
		switch r := s.define(given[0].Series); {
		case !e.Mirror:
			s.addValue(r, given[0].Value)
		case s.expiredUnseen(r, e) != nil:
			s.eraseSeen(r, e)
		case e.Within != nil && s.keepsLosses():
			s.eraseExpired(r, e, *e.Within)
		default:
			values := valuesIn(given)
			s.noteUntold(r)
			freed.add(r, s.purgeFrom(r), r.keepFrom)
			s.setSparing(r, values, s.giveUpExpired(r, values.Last(), e))
			s.doubtValues(r)
		}
	}
	freed.finish()
	s.bestowLosses(e)
}

// steps returns each value alone, or for a Mirror all those of a series.
func (e *Bestow) steps() iter.Seq[[]retention.Spared] {
	if e.Mirror {
		return retention.ChunkSpared(e.Values, 1)
	}
	return slices.Chunk(e.Values, 1)
}

func valuesIn(given []retention.Spared) (values retention.Values) {
	for _, one := range given {
		values = values.With(one.Value, math.MinInt64)
	}
	return values
}

func (s *State) addValue(r *record, value retention.Value) {
	s.setLogged(r, s.loggedWith(r, value))
	s.markValue(r, value.T)
	if s.doubtValues(r); s.keepsLosses() && !series.IsStale(r.name) {
		s.setLost(r, s.lostNow(r).With(retention.Spans{{First: value.T, Last: value.T}}))
	}
}

// seenBy returns the index at which a rename has read the values that an entry takes from their old names.
func (s *State) seenBy(e *Bestow) (index uint64, has bool) {
	return e.Awaited - 1, e.Mirror && e.Awaited != 0 && s.keepsLosses()
}

// expiredUnseen returns the time that has expired since a rename's read, if the series may have had a point in it.
func (s *State) expiredUnseen(r *record, e *Bestow) retention.Spans {
	seen, has := s.seenBy(e)
	if !has {
		return nil
	}
	first, last := max(s.cutoffsAt(seen).of(r), s.dueBefore(r, e.Clock)), r.keepFrom-1
	if first >= r.keepFrom || !s.mayStoreNow(r, first, last) && !s.sparings.now(r.id).hasValueIn(first, last) {
		return nil
	}
	return retention.Spans{{First: first, Last: last}}
}

// eraseSeen leaves those points to a later step, since the new name has yet to get their value.
func (s *State) eraseSeen(r *record, e *Bestow) {
	seen, _ := s.seenBy(e)
	within := retention.Spans{*cmp.Or(e.Within, &retention.Span{First: math.MinInt64, Last: math.MaxInt64})}
	for _, span := range within.Less(s.expiredUnseen(r, e)) {
		s.eraseExpired(r, e, span)
	}
	for _, moved := range s.sparings.at(r.id, seen).values().Within(within[0].First, within[0].Last) {
		s.eraseGone(r, moved.T, moved.T)
	}
}

// eraseExpired takes from a series the points of a span that have expired or are due by an entry's clock, as a delete would.
func (s *State) eraseExpired(r *record, e *Bestow, span retention.Span) {
	first, last, due := span.First, span.Last, s.dueBefore(r, e.Clock)
	s.noteUntold(r)
	s.recordErased(r, first, last, e.Recorded, due)
	if before := max(r.keepFrom, due); first < before {
		s.newEraser(first, min(last, before-1)).erase(r)
	}
	s.eraseGone(r, first, last)
}

// giveUpExpired is for a series that is to spare a value from elsewhere, or none, for all its points that have expired or are
// due by an entry's clock. It returns the purge time.
func (s *State) giveUpExpired(r *record, value retention.Value, e *Bestow) int64 {
	due := s.dueBefore(r, e.Clock)
	if !s.keepsLosses() {
		return max(r.keepFrom, due)
	}
	s.recordErased(r, math.MinInt64, math.MaxInt64, e.Recorded, due)
	if due > r.keepFrom {
		s.newEraser(r.keepFrom, due-1).erase(r)
	}
	lost := s.lostNow(r)
	if lost.Undeleted = lost.Undeleted.Within(math.MinInt64, value.T); !value.Has {
		lost.Undeleted = nil
	}
	s.setLost(r, lost)
	return r.keepFrom
}

// changes takes one of the entry's steps.
func (e *Bestow) changes(s *State, given []retention.Spared) bool {
	r, value := s.index.find(given[0].Series), given[0].Value
	switch {
	case r == nil:
		return value.Has || s.erasesForgotten(given[0].Series, e)
	case e.Mirror && e.Within != nil && s.keepsLosses() && s.lostNow(r).Undeleted.Meets(e.Within.First, e.Within.Last):
		return true
	case e.Mirror:
		return e.Clock != 0 || !valuesIn(given).Equal(s.logged(r)) || s.mayStoreExpired(r, s.purgeFrom(r))
	}
	return value.Has && !s.sparings.now(r.id).hasValueIn(value.T, value.T) && s.loggedWith(r, value).Meets(value.T, value.T)
}

// Unbestowed returns those of the entry's values that would change their series.
func (s *State) Unbestowed(e *Bestow) (left []retention.Spared) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for given := range e.steps() {
		if e.changes(s, given) {
			left = append(left, given...)
		}
	}
	return left
}

// UnbestowedLosses returns those of the entry's records that would change the group's.
func (s *State) UnbestowedLosses(e *Bestow) []retention.Lost {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(e.Lost), func(given retention.Lost) bool { return !s.keepsLosses() || !s.changesLoss(given, e) })
}
