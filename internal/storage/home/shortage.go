package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// joinTime is how long a write waits for the merges that would give it room.
const joinTime = time.Second

// roomFound is how the leader judged a part.
type roomFound struct {
	state.Spread
	manifest    int64 // its bytes then
	seriesLimit int64 // the index's, less what unsealed windows will take
	maxSeries   int
	noSeries    bool  // one of the part's series may have no room
	expected    int64 // see arriving
	alone       bool  // the same
}

func (room *roomFound) lacking() bool { return len(room.NoRoom) > 0 || room.noSeries }

// outrunsMerges reports whether late points must wait for merges, which it hastens. Those in windows that their series
// already have are never refused, but each seal of them leaves a file in each window.
func (r *replica) outrunsMerges(room *roomFound) bool {
	if room.Runs == 0 {
		return false
	}
	limit := r.indexLimit()
	if room.Free > -limit/8 || r.upkeep.Joined().Surplus <= limit/16 && !r.state.MergesMakeRoom(limit, int64(r.svc.Tuning.FilePoints)) {
		return false
	}
	r.hastenMerges()
	return true
}

func (r *replica) hastenMerges() {
	r.svc.upkeep.NoteShortage()
	r.upkeep.Join()
}

// waitForMerges holds up a part for the few merges that it lacks the room of. It reports whether they are done, in
// which case the part must be judged again.
func (r *replica) waitForMerges(ctx context.Context, room *roomFound) (joined bool, err error) {
	if r.outrunsMerges(room) {
		return false, cluster.Errorf(cluster.Overloaded, "group %d has too many files of late points to merge, and %s", r.group, BehindOnSeals)
	}
	if len(room.NoRoom) == 0 {
		return false, nil
	}
	if surplus := r.upkeep.Joined().Surplus; surplus > r.indexLimit()/16 || !room.givenRoomBy(surplus) {
		return false, nil
	}
	r.upkeep.Join()
	r.svc.wake.Notify()
	for end := r.svc.Runtime.Now() + joinTime; err == nil && r.svc.Runtime.Now() < end; {
		if r.upkeep.Joined().Surplus == 0 {
			return true, nil
		}
		err = sched.Sleep(ctx, r.svc.Runtime, 10*time.Millisecond)
	}
	return false, err
}

// passingShortage returns an error if a repeat of a part may find the room that it lacks. Senders drop the points that
// are refused, and repeat a write that fails. The part must not be logged then: it would be seen in pieces.
func (r *replica) passingShortage(room *roomFound) error {
	if !room.lacking() {
		return nil
	}
	limit, until := r.indexLimit(), "the files of late points have been merged"
	switch {
	case r.roomIsComing():
		until = "its expired series have left it"
	case r.state.MergesMakeRoom(limit, int64(r.svc.Tuning.FilePoints)):
		r.hastenMerges()
	case room.mayFit(r.upkeep.Joined(), limit):
		r.upkeep.Join()
	default:
		return nil
	}
	r.svc.metrics.fullIndexes.Inc()
	return cluster.Errorf(cluster.Overloaded, "the index of group %d is full until %s", r.group, until)
}

// mayFit reports whether a point that lacks room may have it in the joined index.
func (room *roomFound) mayFit(joined state.Joined, limit int64) bool {
	gain := room.manifest - joined.Manifest
	return room.givenRoomBy(gain) || room.noSeries && gain > 0 && joined.Promised < limit && joined.ByFiles
}

// givenRoomBy reports whether a smaller manifest may have room for a window that was refused. What a device's own files
// lose counts twice: it holds less, and more is free.
func (room *roomFound) givenRoomBy(gain int64) bool {
	return len(room.NoRoom) > 0 && 2*gain >= room.Short
}
