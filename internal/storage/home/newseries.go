package home

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// arriving counts the series that parts on their way to the log may define. Without it, each of several parts would
// be judged to have room, and the last would be refused although expired series were about to leave.
//
// A part's limit is a count of series, priced at their worst, so that it holds when others overtake the part. Where that
// may refuse series which fit, the part goes alone, and they are priced by what they take.
type arriving struct {
	series atomic.Int64
	alone  atomic.Bool // a part has the index to itself, or waits for those before it
}

// roomFound is how the leader judged a part's new series.
type roomFound struct {
	limit     int64 // of the index
	maxSeries int
	refused   []uint32 // points
	noSeries  bool     // one of them may have no room
	expected  int64    // see arriving
	alone     bool     // the same
	isOfRule  bool
}

// passingShortage returns an error if a repeat of a part may find the room that it lacks. Senders drop the points that
// are refused, and repeat a write that fails. The part must not be logged then: it would be seen in pieces.
func (r *replica) passingShortage(part []byte, room *roomFound) error {
	var until string
	switch {
	case room.isOfRule: // it tries again by itself, and its other series must not wait
		return nil
	case room.noSeries && r.roomIsComing():
		until = "its expired series have left it"
	case room.noSeries && r.reliefIsComing():
		until = "other groups have taken some of its devices"
	case room.noSeries && r.spreadMakesRoom(part, room):
		until = "all nodes are up, and its replicas have moved"
	default:
		return nil
	}
	r.svc.metrics.fullIndexes.Inc()
	return cluster.Errorf(cluster.Overloaded, "the index of group %d is full until %s", r.group, until)
}

// findRoom judges a part. Unless it fails, the caller releases the result from r.arriving once the part is applied or
// given up.
func (r *replica) findRoom(ctx context.Context, results *Results, part []byte, lookups *state.Lookups) (*roomFound, error) {
	a, end := &r.arriving, r.svc.Runtime.Now()+roomTimeout
	for {
		room := r.judgeRoom(results, lookups)
		if r.goesWithOthers(part, lookups, room) {
			return room, nil
		}
		a.release(room)
		if a.alone.CompareAndSwap(false, true) {
			if err := r.waitForArrivals(ctx, end, func() bool { return a.series.Load() == 0 }); err != nil {
				a.alone.Store(false)
				return nil, err
			}
			return r.judgeAlone(results, part, lookups), nil
		}
		if err := r.waitForArrivals(ctx, end, func() bool { return !a.alone.Load() }); err != nil {
			return nil, err
		}
	}
}

// judgeRoom prices a part's new series at their worst.
func (r *replica) judgeRoom(results *Results, lookups *state.Lookups) *roomFound {
	limit := r.indexLimitFor(results, !lookups.AllKnown())
	return &roomFound{limit: limit, isOfRule: results != nil, maxSeries: r.state.MaxSeries(lookups, limit)}
}

// goesWithOthers counts a part's new series as arriving, and notes in room whether one of them may find no room.
// It reports whether that judgement stands.
func (r *replica) goesWithOthers(part []byte, lookups *state.Lookups, room *roomFound) bool {
	if lookups.AllKnown() {
		return true
	}
	// A series counts twice, as it also adds to what its device holds. A part is counted before it looks at alone, so
	// that it either sees the one that goes alone or is waited for.
	a := &r.arriving
	room.expected = int64(lookups.Columns)
	if 2*(int(a.series.Add(room.expected))+r.state.SeriesCount()) < room.maxSeries && !a.alone.Load() {
		return true
	}
	a.release(room)
	fresh := r.state.NewSeries(part, room.limit)
	if room.expected = int64(fresh.Count); fresh.Count == 0 {
		return true
	}
	others := int(a.series.Add(room.expected)) - fresh.Count
	places := room.maxSeries - r.state.SeriesCount() - 2*others
	room.noSeries = fresh.Ahead >= places
	return !a.alone.Load() && (fresh.Fitting == 0 || !room.noSeries)
}

// judgeAlone judges a part while no other adds series.
func (r *replica) judgeAlone(results *Results, part []byte, lookups *state.Lookups) *roomFound {
	room := r.judgeRoom(results, lookups)
	fresh := r.state.NewSeries(part, room.limit)
	room.alone, room.maxSeries = true, max(room.maxSeries, r.state.SeriesCount()+fresh.Ahead+1)
	room.refused, room.noSeries = fresh.NoRoom, fresh.Fitting < fresh.Count
	return room
}

// waitForArrivals waits until done, and fails if it is not by end. The part is then repeated.
func (r *replica) waitForArrivals(ctx context.Context, end time.Duration, done func() bool) error {
	for r.svc.Runtime.Now() <= end {
		if done() {
			return nil
		}
		if err := sched.Sleep(ctx, r.svc.Runtime, 5*time.Millisecond); err != nil {
			return err
		}
	}
	return cluster.Errorf(cluster.Overloaded, "group %d is still adding the new series of other writes", r.group)
}

func (a *arriving) release(room *roomFound) {
	if room.expected > 0 {
		a.series.Add(-room.expected)
	}
	if room.alone {
		a.alone.Store(false)
	}
	room.expected, room.alone = 0, false
}
