package home_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

// queueQueries keeps more of their steps waiting than the node has cores.
func (r *rig) queueQueries(lasts time.Duration) {
	until := r.process.Now() + lasts
	for range 10 {
		r.process.Go(func() {
			for r.process.Now() < until {
				turn, _ := r.Turns.Take(context.Background(), admission.Flow{Class: 1}, r.process.Now())
				r.process.Sleep(5 * time.Millisecond)
				turn.Leave()
			}
		})
	}
	r.process.Sleep(100 * time.Millisecond)
}

// timeUntil returns how long the first job of a kind takes to end.
func (r *rig) timeUntil(kind string) time.Duration {
	began := r.process.Now()
	for r.metric(kind) == 0 {
		r.require(r.process.Now()-began < 5*time.Minute, "no %s came", kind)
		r.process.Sleep(100 * time.Millisecond)
	}
	return r.process.Now() - began
}

func TestASealWaitsForABurstOfQueriesButNotForAFlood(t *testing.T) {
	for lasts, want := range map[time.Duration]time.Duration{0: 0, 4 * time.Second: 4 * time.Second, time.Minute: gate.MostYield} {
		onTunedNode(t, home.Tuning{SealPoints: 100}, func(r *rig) {
			r.queueQueries(lasts)
			r.store(line{"a", 1, r.now()})
			for i := range int64(100) {
				r.store(line{"a", 1, r.now() + 1 + i})
			}
			took := r.timeUntil("seal")
			r.require((took-want).Abs() < 1500*time.Millisecond, "beside %v of queries the seal came after %v", lasts, took)
		})
	}
}

func TestQueriesPutOffNoSealUntilWritesWait(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.queueQueries(time.Minute)
		for at := r.now() - int64(time.Hour); r.metric("seal") == 0; r.process.Sleep(50 * time.Millisecond) {
			var b batch.Builder
			times, values := make([]int64, 1000), make([]float64, 1000)
			for i := range times {
				at += 1 + r.world.Rand.Int64N(1e6)
				times[i], values[i] = at, r.world.Rand.Float64()
			}
			b.AddColumn(series.NewDevice(map[string]string{"id": "a"}), "f", times, values, 1)
			began := r.process.Now()
			_, err := r.Writer.Write(context.Background(), b.Split(1))
			r.require(err == nil && r.process.Now()-began < 300*time.Millisecond, "a write took %v: %v", r.process.Now()-began, err)
		}
	})
}

func TestAMergeWaitsForABurstOfQueries(t *testing.T) {
	var took [2]time.Duration
	for i, lasts := range []time.Duration{0, 12 * time.Second} {
		onOneNode(t, func(r *rig) {
			r.store(line{"a", 1, r.now()})
			for layer := range int64(2) {
				r.store(line{"a", 1, r.now() - int64(3*week) + layer})
				r.must(r.Leaders.Seal(context.Background()))
			}
			r.queueQueries(lasts)
			took[i] = r.timeUntil("compact")
		})
	}
	if took[0] > 8*time.Second || took[1] < 11*time.Second || took[1] > 13*time.Second {
		t.Errorf("the merge ended after %v alone, and after %v beside 12 s of queries", took[0], took[1])
	}
}
