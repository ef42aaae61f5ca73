package home_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// sendStretches sends a request for each stretch of three hours, in a crowd, so that they share bundles. Its three
// series have irregular times, and the first field has the value given. It returns the sums of the outcomes.
func (r *rig) sendStretches(start int64, stretches []int, first float64) (replays, conflicts int) {
	r.must(sched.Each(r.process, len(stretches), 32, func(i int) error {
		var b batch.Builder
		rng := rand.New(rand.NewPCG(uint64(stretches[i]), 0))
		for field, value := range []float64{first, 1, 1} {
			for k := range int64(4) {
				at := start + int64(stretches[i])*int64(3*time.Hour) + k*int64(45*time.Minute) + rng.Int64N(int64(time.Minute))
				b.AddColumn(series.NewDevice(map[string]string{"id": "a"}), fmt.Sprint("f", field), []int64{at}, []float64{value}, 1)
			}
		}
		outcomes, err := r.Writer.Write(context.Background(), b.Split(1))
		if err == nil {
			replays, conflicts = replays+outcomes[0].Replays, conflicts+len(outcomes[0].Conflicts)
		}
		return err
	}))
	return replays, conflicts
}

func TestAShuffledBackfillIsCheckedExactlyAndMergedOnceItEnds(t *testing.T) {
	onOneNode(t, func(r *rig) {
		const rounds, each = 3, 160
		start, order := r.now()-int64(12*week), rand.New(rand.NewPCG(1, 1)).Perm(rounds*each)
		for round := range rounds {
			fresh, before := order[round*each:][:each], order[:round*each]
			for ; len(fresh) > 0; fresh = fresh[40:] {
				replays, conflicts := r.sendStretches(start, fresh[:40], 1)
				r.require(replays+conflicts == 0, "round %d: new points made %d replays and %d conflicts", round, replays, conflicts)
				r.process.Sleep(2 * time.Second)
			}
			replays, conflicts := r.sendStretches(start, before, 2)
			r.require(replays == 8*len(before) && conflicts == 4*len(before), "round %d: %d replays and %d conflicts", round, replays, conflicts)
			r.must(r.Leaders.Seal(context.Background()))
		}
		r.require(r.metric("compact") == 0, "windows were merged in full while the backfill went on")
		r.process.Sleep(time.Minute)
		r.require(r.metric("compact") > 0 && r.pointsLeft() == 12*rounds*each, "%v merges, and %d points", r.metric("compact"), r.pointsLeft())
	})
}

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
