package home_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// storeAtLast repeats a write for as long as it is told to, as senders do.
func (r *rig) storeAtLast(lines ...line) {
	noRoom, err := r.write(lines...)
	for began := r.process.Now(); cluster.Is(err, cluster.Overloaded) && r.process.Now()-began < 5*time.Minute; {
		r.process.Sleep(time.Second)
		noRoom, err = r.write(lines...)
	}
	r.require(noRoom == 0 && err == nil, "%d points found no room: %v", noRoom, err)
}

// Until they are merged, these points have a file for each window and seal.
func TestABackfillInNoOrderLosesNothing(t *testing.T) {
	const windows, devices, each = 400, 4, 3
	onOneNode(t, func(r *rig) {
		var all []line
		for i := range windows * devices * each {
			all = append(all, line{fmt.Sprint(i / windows % devices), 1, r.now() - int64(3+i%windows)*int64(week) + int64(i)})
		}
		r.world.Rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		for some := range slices.Chunk(all, 300) {
			r.storeAtLast(some...)
			r.must(r.Leaders.Seal(context.Background()))
		}
		r.require(r.pointsLeft() == int64(len(all)), "%d points of %d are stored", r.pointsLeft(), len(all))
	})
}

func TestNewSeriesOutlastABackfillInNoOrder(t *testing.T) {
	onOneNode(t, func(r *rig) {
		for range 5 {
			var lines []line
			for window := range 350 {
				lines = append(lines, line{"old", 1, r.now() - int64(3+window)*int64(week)})
			}
			r.storeAtLast(lines...)
			r.must(r.Leaders.Seal(context.Background()))
		}
		r.storeAtLast(r.newcomers(0, 500)...)
	})
}
