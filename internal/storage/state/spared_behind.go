package state

import (
	"math"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// Once a cut-off has gone back, the logged value may lie in the kept time, and its point may be stored again. Then the value
// is not needed, and the series must spare its last point before the cut-off. A restore brings those two in any order, so the
// earlier one waits behind the logged value, unseen, until that one's point is back.

// waitsBehind reports whether a series would keep a value that its logged one outlasts. One in the kept time must be the last of
// its lost span, as nothing would end it at the next lost point.
func (s *State) waitsBehind(r *record, value retention.Value) bool {
	own := s.sparings.now(r.id).Value
	return s.keepsLosses() && value.Has && own.Within(r.keepFrom, math.MaxInt64) && value.T < own.T && value.Outlasts(s.losses.behind[r.id]) &&
		(value.T < r.keepFrom || !s.lostNow(r).Undeleted.Meets(value.T+1, value.T+1))
}

func (r *record) surelyStores(t int64) bool {
	return t >= r.keepFrom && r.storesStartOf(retention.Span{First: t, Last: t})
}

// keepBehind takes a value that may be none.
func (all *losses) keepBehind(id uint32, value retention.Value) {
	if own, has := all.behind[id]; has {
		all.bytes -= Sparing{Value: own}.bytes()
		delete(all.behind, id)
	}
	if !value.Has {
		return
	}
	if all.behind == nil {
		all.behind = map[uint32]retention.Value{}
	}
	all.behind[id], all.bytes = value, all.bytes+Sparing{Value: value}.bytes()
}

// bringForward logs the value that waits, if the logged one has gone or may be a point again.
func (s *State) bringForward(r *record) {
	waiting, has := s.losses.behind[r.id]
	if !has {
		return
	}
	switch own := s.sparings.now(r.id); {
	case own.Value.Has && own.Value.T < r.keepFrom:
	case own.Value.Has && waiting.T >= r.keepFrom && !r.surelyStores(own.Value.T): // a run may lie around that time
		return
	case !own.Value.Has || s.mayStoreNow(r, own.Value.T, own.Value.T):
		s.noteStoredAgain(r, waiting)
		s.setSparing(r, waiting, own.PurgeFrom)
	default:
		return
	}
	s.losses.keepBehind(r.id, retention.Value{})
}

// awaitReturn notes that a lost point up to a time may be stored again, which would change what a series spares.
func (s *State) awaitReturn(upTo int64) {
	if s.LastAwaited != 0 {
		upTo = max(upTo, s.AwaitedTo)
	}
	s.LastAwaited, s.AwaitedTo = s.Applied, upTo
}

// noteAdded is told the first time of the points that some series gain.
func (s *State) noteAdded(first int64, gaining ...*record) {
	if s.LastAwaited != 0 && first <= s.AwaitedTo {
		for _, r := range gaining {
			s.doubtValues(r)
		}
	}
}

// noteReturned takes the latest lost spans for undone, as far as the series has points among them again, and they have left no value.
// A marker in the place of a lost marker, or of a single point, ends nothing that those would not.
func (s *State) noteReturned(r *record) {
	if series.IsStale(r.name) {
		return
	}
	for lost, value := s.lostNow(r), s.sparings.now(r.id).Value; len(lost.Undeleted) > 0; lost = s.lostNow(r) {
		last := lost.Undeleted[len(lost.Undeleted)-1]
		from := max(last.First, r.keepFrom)
		if last.First == last.Last || value.Within(last.Last, math.MaxInt64) || !s.mayStoreNow(r, from, last.Last) {
			return
		}
		if value.Within(last.First, from-1) && from > last.First {
			from = value.T + 1
		}
		lost.Undeleted = lost.Undeleted.Without(from, math.MaxInt64)
		s.losses.add(r.id, lossOf(s.Applied, lost))
	}
}
