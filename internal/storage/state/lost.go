package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// Each series has a record of the points that it has lost although nobody deleted them. It has all such points before the
// purge time. Those between that and the cut-off are still stored, so a read finds them there, and they enter the record
// when the purge time passes them or an entry erases them.

const (
	lossBytes = 168 // of a loss, with its share of the map
	spanBytes = 16
)

// loss is a series' record from the entry at an index on.
type loss struct {
	index            uint64
	spans, undeleted retention.Spans
	sent, erased     retention.Spans
	value            *retention.Value
}

func lossOf(index uint64, lost retention.Lost) loss {
	if slices.Equal(lost.Spans, lost.Undeleted) {
		lost.Undeleted = lost.Spans
	}
	return loss{index, lost.Spans, lost.Undeleted, lost.Sent, lost.Erased, lost.Value}
}

func (l loss) of(name series.Series) retention.Lost {
	return retention.Lost{Series: name, Spans: l.spans, Undeleted: l.undeleted, Sent: l.sent, Erased: l.erased, Value: l.value}
}

func (l loss) bytes() int64 {
	if slices.Equal(l.spans, l.undeleted) {
		return int64(lossBytes + lostValueBytes(l.value) + spanBytes*(cap(l.spans)+cap(l.sent)+cap(l.erased)))
	}
	return int64(lossBytes + lostValueBytes(l.value) + spanBytes*(cap(l.spans)+cap(l.undeleted)+cap(l.sent)+cap(l.erased)))
}

type losses struct {
	byID      histories[loss] // the present one of each series, after any earlier ones that a readable index needs
	forgotten map[series.Series]forgottenLoss
	unnamed   unnamedLoss
	bytes     int64
	nameBytes int       // of the keys of forgotten
	changed   uint64    // no later entry has bestowed any; a restored replica may know less than the others
	doubted   []*record // by the entry at hand: see endOlderValues
}

func (all *losses) at(id uint32, index uint64) loss {
	for _, one := range slices.Backward(all.byID.of(id)) {
		if one.index <= index {
			return one
		}
	}
	return loss{}
}

func (all *losses) add(id uint32, one loss) {
	history := all.byID.of(id)
	if n := len(history); n > 0 && history[n-1].index == one.index {
		history, all.bytes = history[:n-1:n-1], all.bytes-history[n-1].bytes()
	}
	all.byID.set(id, append(history, one))
	all.bytes += one.bytes()
}

func (all *losses) remove(id uint32) {
	for _, one := range all.byID.of(id) {
		all.bytes -= one.bytes()
	}
	all.byID.set(id, nil)
}

func (s *State) keepsLosses() bool { return s.LossesSince != 0 }

// lostAt returns what the log had recorded of a series by an index.
func (s *State) lostAt(r *record, index uint64) retention.Lost {
	if !s.keepsLosses() {
		return s.lostUnrecorded(r, s.formerCutoffSoFar())
	}
	return s.losses.at(r.id, index).of(r.series())
}

func (s *State) lostNow(r *record) retention.Lost { return s.lostAt(r, math.MaxUint64) }

// setLost reports whether that has changed the record.
func (s *State) setLost(r *record, lost retention.Lost) bool {
	if !s.keepsLosses() {
		return false
	}
	if lost = bounded(lost, r.keepFrom); lost.SameTimes(s.lostNow(r)) {
		return false
	}
	s.losses.add(r.id, lossOf(s.Applied, lost))
	s.doubtValues(r)
	return true
}

func bounded(lost retention.Lost, cutoff int64) retention.Lost {
	lost.Spans, lost.Undeleted = lost.Spans.Bounded(cutoff), lost.Undeleted.Bounded(cutoff)
	lost.Undeleted = lost.Undeleted.Less(lost.Undeleted.Less(lost.Spans)) // as they may have closed different gaps
	lost.Sent, lost.Erased = lost.Sent.Bounded(cutoff), lost.Erased.Bounded(math.MaxInt64)
	return lost.WithValue(nil)
}

func united(lost, more retention.Lost) retention.Lost {
	lost.Spans, lost.Sent, lost.Erased = lost.Spans.Union(more.Spans), lost.Sent.Union(more.Sent), lost.Erased.Union(more.Erased)
	return lost.With(more.Undeleted).WithValue(more.Value)
}

// storedBounds returns a record of the points that a series stores in [first, last], as far as that takes no file.
func (s *State) storedBounds(r *record, first, last int64) (lost retention.Lost) {
	if first > last {
		return lost
	}
	if r.head.Holds(first, last, 0, math.MaxUint64) {
		lost = lost.With(retention.SpansOf(head.Between(first, last).Of(&r.head).T))
	}
	r.hasRun(first, last, func(run run) bool {
		for from, to := range r.appendHoles(nil, run, math.MaxUint64).Around(max(first, run.First), min(last, run.Last)) {
			if run.file.live() {
				lost = lost.WithUnread(retention.Span{First: from, Last: to}, retention.Span{First: run.First, Last: run.Last})
			}
		}
		return false
	})
	if own := r.device.shelved; own.meets(first, last) {
		var shelved retention.Spans
		for f := range s.manifest.shelvedIn(max(first, own.first), min(last, own.last)) {
			if !f.live() || !f.mayHave(r, first, last) {
				continue
			}
			left := retention.Spans{{First: max(first, own.first, f.first), Last: min(last, own.last, f.last)}}
			for _, t := range r.tombstones {
				if f.asOf() < t.Index {
					left = left.Without(t.First, t.Last)
				}
			}
			shelved = append(shelved, left...)
		}
		lost.Spans = lost.Spans.Union(shelved)
	}
	return lost
}

// lostAtMost returns spans that have all the points which a series has lost. They may begin earlier and end later than those.
func (s *State) lostAtMost(r *record) retention.Spans {
	lost := s.lostNow(r).Spans
	if from := s.purgeFrom(r); from < r.keepFrom {
		return lost.Union(s.storedBounds(r, from, r.keepFrom-1).Spans)
	}
	return lost
}

// LostAtMost returns spans that have all the points which a series has lost by now. It reads no file, so they may begin earlier
// and end later than those.
func (s *State) LostAtMost(name series.Series) retention.Spans {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r := s.index.find(name); r != nil {
		return s.lostAtMost(r)
	}
	return s.lostUnindexed(name, s.Applied).Spans
}

// recordErased comes before an entry erases [first, last]. The points there that have expired, or are before the time due, were
// lost first. The leader has recorded those of an index, unless that is zero.
func (s *State) recordErased(r *record, first, last int64, recorded uint64, due int64) {
	from, before := max(first, s.purgeFrom(r)), max(r.keepFrom, due)
	if from >= before || !s.keepsLosses() || s.following() { // a standby's backups say what it has lost
		return
	}
	if s.hasRecorded(r, from, before-1, recorded) {
		from = max(from, due, s.cutoffsAt(recorded).of(r))
	}
	s.setLost(r, united(s.lostNow(r), retention.Lost{Spans: s.storedBounds(r, from, min(last, before-1)).Spans}))
}

// hasRecorded reports whether the leader's look at an index, if that is not zero, saw all points in [first, last] that had expired.
func (s *State) hasRecorded(r *record, first, last int64, recorded uint64) bool {
	return recorded != 0 && s.readable(recorded, recorded+1) && !s.mayHaveGained(Replaced{r.series(), first, last}, recorded)
}

// recordDeleted is recordErased for a delete. That had begun by the leader's look, so what has expired since counts as deleted.
func (s *State) recordDeleted(r *record, first, last int64, recorded uint64) {
	from := max(first, s.purgeFrom(r))
	if from >= r.keepFrom || !s.keepsLosses() || !s.hasRecorded(r, from, r.keepFrom-1, recorded) {
		s.recordErased(r, first, last, 0, math.MinInt64)
		return
	}
	for _, span := range s.storedBounds(r, max(from, s.cutoffsAt(recorded).of(r)), min(last, r.keepFrom-1)).Spans {
		s.mark(r.device, span.First, span.Last)
	}
}

// recordUnread comes before a series gives up its expired points, although the leader has not read them. From some time on
// there can be few, and only those count that are certain.
func (s *State) recordUnread(r *record, fewFrom int64) {
	if from := s.purgeFrom(r); from < r.keepFrom && s.keepsLosses() && !s.following() {
		stored := s.storedBounds(r, from, r.keepFrom-1)
		if !s.isHomeOf(r.device) { // shelved slices seem to have its points for as long as it is in the index
			fewFrom = math.MinInt64
		}
		stored.Spans = stored.Spans.Without(fewFrom, math.MaxInt64)
		s.setLost(r, united(s.lostNow(r), stored))
	}
}

// knowsExpired reports whether it takes no file to tell where a series' expired points begin and end.
func (s *State) knowsExpired(r *record) bool {
	first, last := s.purgeFrom(r), r.keepFrom-1
	return first >= r.keepFrom || s.suspect(r, first, last, (*file).live) == nil && !r.hasRun(first, last, func(run run) bool {
		return run.file.live() && r.shows(run, first, last, math.MaxUint64) &&
			(run.First < first || run.Last > last || len(r.appendHoles(nil, run, math.MaxUint64)) > 0)
	})
}

// givenLoss returns the record that a series has, and the one that it gets from an entry.
func (s *State) givenLoss(given retention.Lost, e *Bestow) (r *record, own, next retention.Lost) {
	cutoff := int64(math.MinInt64)
	if r = s.index.find(given.Series); r != nil {
		own, cutoff = s.lostNow(r), r.keepFrom
	} else if known, has := s.losses.forgotten[given.Series]; has && known.Until == 0 {
		own = known.lost()
	} else if !s.isBrought(given.Series.Device) {
		own.Spans = s.losses.unnamed.spans
	}
	if !e.Mirror {
		next = own
	}
	if next.Series = given.Series; e.Reclaims {
		next.Sent, given.Sent = next.Sent.Less(given.Sent), nil
		next.Spans, given.Spans = withoutRegained(next, given.Spans.Within(cutoff, math.MaxInt64)), nil
	}
	return r, own, bounded(united(next, given), cutoff)
}

func (s *State) changesLoss(given retention.Lost, e *Bestow) bool {
	if given.Unnamed() {
		return !s.losses.unnamed.with(given, e.Mirror).equal(s.losses.unnamed)
	}
	r, own, next := s.givenLoss(given, e)
	return !next.SameTimes(own) || s.asksCheck(r, given, e)
}

func (s *State) bestowLosses(e *Bestow) {
	if !s.keepsLosses() || len(e.Lost) == 0 {
		return
	}
	s.losses.changed = s.Applied
	for _, given := range e.Lost {
		if given.Unnamed() {
			s.losses.unnamed = s.losses.unnamed.with(given, e.Mirror)
			continue
		}
		s.markRenamed(given, e)
		r, own, next := s.givenLoss(given, e)
		if s.asksCheck(r, given, e) {
			s.checkSent(r, given.Sent)
		}
		switch {
		case next.SameTimes(own):
		case r == nil:
			s.losses.keepByName(next, s.Applied)
			for _, other := range s.kindsOf(given.Series.Numbers()) {
				s.doubtValues(other)
			}
		default:
			s.setLost(r, next)
			for _, span := range next.Spans.Less(own.Spans).Union(own.Spans.Less(next.Spans)) {
				if !e.By.Copies() {
					s.mark(r.device, span.First, span.Last)
				}
			}
		}
	}
	s.boundForgotten()
}

// disownLosses drops the records of the devices that are at home elsewhere.
func (s *State) disownLosses(isOwn func(series.Device) bool) {
	for id := range s.losses.byID.all {
		if r := s.index.byID(id); !isOwn(r.device.key) && !s.lostNow(r).Empty() {
			s.losses.add(id, loss{index: s.Applied})
		}
	}
	for name, known := range s.losses.forgotten {
		if known.Until == 0 && !isOwn(name.Device) {
			known.Until = s.Applied
			s.losses.forgotten[name] = known
		}
	}
}

// forgetLosses drops the records that no readable index needs.
func (s *State) forgetLosses() {
	s.losses.byID.thin(func(_ uint32, history []loss) (kept []loss) {
		for i, one := range history {
			if i == len(history)-1 || s.readable(one.index, history[i+1].index) {
				kept = append(kept, one)
			} else {
				s.losses.bytes -= one.bytes()
			}
		}
		return kept
	})
	for name, known := range s.losses.forgotten {
		if known.Until != 0 && !s.readable(0, known.Until) {
			s.losses.dropByName(name)
		}
	}
}
