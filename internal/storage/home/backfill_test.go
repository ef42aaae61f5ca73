package home_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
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
