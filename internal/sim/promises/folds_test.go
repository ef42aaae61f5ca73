package promises

import (
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sim"
)

// A fold counts each series once: at a snapshot that a split has since passed, and at one that has a child and its parent.
func TestFoldsAcrossSplits(t *testing.T) {
	t.Parallel()
	const quick = 6
	totals := sim.Seeds(t, quick, func(seed uint64) sim.Result { return foldUnderFaults(seed | growing) })
	for _, name := range []string{"folds from before a split", "folds with a child", "merged totals checked"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

// A total that draws lines also reads its series' text and stale markers, by name. Those reads must know the snapshot's map.
func TestAnIntegralIsAnsweredAfterDevicesHaveMoved(t *testing.T) {
	t.Parallel()
	placed(t, 2, threeGroups, func(r *rig) {
		for _, s := range r.ledger.series {
			r.Await(recoveryLimit, func() error { return r.store(s, -history, time.Minute, 0) })
		}
		r.moveAllTo(1)
		r.Sleep(5 * time.Second)
		scope := chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
		raw, _, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 1 << 16})
		r.Must(err)
		var whole []fold.Series
		for _, line := range raw {
			whole = append(whole, fold.Series{Series: line.Series, T: line.T, V: line.V})
		}
		integral := fold.Spec{Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1e9}}}
		r.Must(r.compareFold(r.Any(), fold.Request{Scope: scope, Spec: integral}, whole))
	})
}

func foldUnderFaults(seed uint64) sim.Result {
	return simulate(seed, []int{1, 3, 4}, func(r *rig) {
		w, op := r.World, operator{rig: r}
		r.every(300*time.Millisecond, func() { _ = r.store(r.someSeries(), -w.Between(0, history), w.Between(10*time.Second, time.Minute), 0) })
		r.every(3*time.Second, op.disturb)
		for range 3 {
			r.every(300*time.Millisecond, func() { _ = r.foldSnapshot(w.Between(0, 2*time.Second)) })
		}
		r.Torment(sim.Plan{For: 12 * time.Second, Moments: moments})
		r.stopClients()
		op.awaitRecovery()
		if err := r.foldSnapshot(0); err != nil {
			w.Failf("a healthy cluster gave no fold: %v", err)
		}
	})
}

// foldSnapshot reads the raw points of a fresh snapshot, and after a pause checks a fold of it on any node.
func (r *rig) foldSnapshot(pause time.Duration) error {
	w, before := r.World, r.topology()
	scope := chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
	raw, token, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 1 << 16})
	if err != nil {
		return err
	}
	groups := len(r.topology().Groups)
	r.Sleep(pause)
	of, after := chart.AggregateRequest{Scope: scope}, r.topology()
	of.Snapshot, of.Every = token, int64(time.Minute)*[]int64{0, 1, 5, 60}[w.Rand.IntN(4)]
	if w.Chance(0.3) {
		of.Selectors, of.Exact = nil, r.ledger.series
	}
	if err := r.checkFold(r.Any(), of, raw); err != nil {
		return err
	}
	if len(after.Groups) > groups && !after.Splitting {
		r.Counts["folds from before a split"]++
	}
	if len(before.Groups) > len(r.topologies[0].Groups) && !before.Splitting {
		r.Counts["folds with a child"]++
	}
	return nil
}
