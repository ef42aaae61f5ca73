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

// roomFound is how the leader judged a part. Merges and seals may end before the part is answered.
type roomFound struct {
	state.Spread
	applied  uint64
	manifest int64 // its bytes
	claimed  int64 // by the new windows that await a seal
	guessed  int64 // the part of that which they may not take
}

func (r *replica) findRoom(part []byte, lookups *state.Lookups) roomFound {
	room := roomFound{applied: r.state.Stats().Applied, manifest: r.state.ManifestBytes()}
	room.claimed, room.guessed = r.scatter.claimed()
	room.Spread = r.spreadOf(part, lookups)
	return room
}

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

// passingShortage returns an error if a repeat of a write may find the room that it did not. Senders drop the points
// that are refused, and repeat a write that fails.
func (r *replica) passingShortage(receipt *state.Receipt, room *roomFound) error {
	overloaded := func(format string) error { return cluster.Errorf(cluster.Overloaded, format, r.group) }
	const untilMerged = "the index of group %d is full until the files of late points have been merged"
	limit := r.indexLimit()
	switch joined := r.upkeep.Joined(); {
	case r.roomIsComing():
		return overloaded("the index of group %d is full until its expired series have left it")
	case r.state.MergesMakeRoom(limit, int64(r.svc.Tuning.FilePoints)):
		r.hastenMerges()
		return overloaded(untilMerged)
	case room.Advanced(receipt):
		return overloaded("group %d has taken as many new windows as it can until they are sealed")
	case room.mayFit(joined, receipt, limit):
		r.upkeep.Join()
		return overloaded(untilMerged)
	case room.refusedSeries(receipt) && room.guessed > limit/16 && joined.Promised < limit-limit/16:
		r.scatter.askForSeal()
		return overloaded("the index of group %d is full until the new windows of late points have been sealed")
	case receipt.Index <= room.applied: // the part was sent twice, and judged the first time
		return overloaded("the index of group %d was full when this write first came")
	}
	return nil
}

func (room *roomFound) refusedSeries(receipt *state.Receipt) bool {
	return len(receipt.NoRoom) > len(room.NoRoom)
}

// mayFit reports whether a refused point may have room in the joined index.
func (room *roomFound) mayFit(joined state.Joined, receipt *state.Receipt, limit int64) bool {
	gain := room.manifest - joined.Manifest
	return room.givenRoomBy(gain) || room.refusedSeries(receipt) && gain > 0 && joined.Promised < limit && joined.ByFiles
}

// givenRoomBy reports whether a smaller manifest may have room for a window that was refused. What a device's own files
// lose counts twice: it holds less, and more is free.
func (room *roomFound) givenRoomBy(gain int64) bool {
	return len(room.NoRoom) > 0 && 2*gain >= room.Short
}
