package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/retention"
)

// Once a cut-off has gone back, the logged value may lie in the kept time, and its point may be stored again. Then the value
// is not needed, and the series must spare its last point before the cut-off. A restore brings those two in any order, so the
// earlier one waits behind the logged value, unseen, until that one's point is back.

// waitsBehind reports whether a series would keep a value that its logged one outlasts.
func (s *State) waitsBehind(r *record, value retention.Value) bool {
	return s.keepsLosses() && value.Has && value.T < r.keepFrom &&
		s.sparings.now(r.id).Value.Within(r.keepFrom, math.MaxInt64) && value.Outlasts(s.losses.behind[r.id])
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

// bringForward logs the value that waits, if the logged one has gone or may be a point again. Should it be none after all,
// endOlderValues ends the earlier value there.
func (s *State) bringForward(r *record) {
	waiting, has := s.losses.behind[r.id]
	if !has {
		return
	}
	switch own := s.sparings.now(r.id); {
	case own.Value.Has && own.Value.T < r.keepFrom:
	case !own.Value.Has || s.mayStoreNow(r, own.Value.T, own.Value.T):
		s.setSparing(r, waiting, own.PurgeFrom)
	default:
		return
	}
	s.losses.keepBehind(r.id, retention.Value{})
}

// doubtWaiting has endOlderValues look at all the series whose values wait.
func (s *State) doubtWaiting() {
	for _, id := range slices.Sorted(maps.Keys(s.losses.behind)) {
		s.doubtValues(s.index.byID(id))
	}
}

// doubtWritten is doubtWaiting for the series of the write at hand.
func (s *State) doubtWritten() {
	if len(s.losses.behind) > 0 {
		s.eachColumn(func(r *record, _ *batch.Reader) { s.doubtIfWaiting(r) })
	}
}

func (s *State) doubtIfWaiting(r *record) {
	if _, waits := s.losses.behind[r.id]; waits {
		s.doubtValues(r)
	}
}
