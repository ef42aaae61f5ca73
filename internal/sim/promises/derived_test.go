package promises

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/derived"
)

// Formulas, held values and bins are those of their snapshot's raw points and spared values, whatever is sealed, merged, split or lost meanwhile.
func TestDerivedSeriesUnderFaults(t *testing.T) {
	t.Parallel()
	const quick = 8
	totals := sim.Seeds(t, quick, func(seed uint64) sim.Result {
		return simulate(seed|seed%2*growing, []int{1, 3, 4, 6}, func(r *rig) {
			w, op := r.World, operator{rig: r}
			r.stored = map[point]bool{}
			r.every(300*time.Millisecond, func() { _ = r.store(r.someSeries(), -w.Between(0, history), w.Between(10*time.Second, time.Minute), 0) })
			r.every(3*time.Second, op.disturb)
			for range 3 {
				r.every(300*time.Millisecond, func() { _ = r.deriveFromSnapshot(w.Between(0, 2*time.Second)) })
			}
			r.Torment(sim.Plan{For: 12 * time.Second, Moments: moments})
			r.stopClients()
			op.awaitRecovery()
			if err := r.deriveFromSnapshot(0); err != nil {
				w.Failf("a healthy cluster gave no derived series: %v", err)
			}
		})
	})
	if totals["seeds"] >= quick && totals["answers beside spared values"] == 0 {
		t.Error("the simulation no longer reaches a spared value")
	}
	for _, kind := range derived.Kinds {
		if totals["seeds"] >= quick && totals[string(kind)+" checked"] == 0 {
			t.Errorf("the simulation no longer reaches any %s", kind)
		}
	}
}

// deriveFromSnapshot reads the raw points of a fresh snapshot, and after a pause checks some answers about it on any nodes.
func (r *rig) deriveFromSnapshot(pause time.Duration) error {
	scope := chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
	raw, token, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 1 << 16})
	r.Sleep(pause)
	for i := 0; i < 3 && err == nil; i++ {
		q, ok := derived.New(r.World.Rand, allSeries, raw)
		if !ok {
			break
		}
		err = r.checkDerived(q, token, raw)
	}
	return err
}

func (r *rig) checkDerived(q *derived.Question, token string, raw []chart.Line) error {
	if !q.GoesBy(token) {
		return nil
	}
	ask := func(q *derived.Question) (got derived.Answer, _ error) {
		err := r.on(r.Any(), 2*requestLimit, func(ctx context.Context, n *node.Node) (err error) {
			got, err = q.Ask(ctx, n.Query, token, requestLimit)
			if cluster.Is(err, cluster.BadRequest) || cluster.Is(err, cluster.OverBudget) {
				r.World.Failf("%+v was refused: %v", q, err)
			}
			return err
		})
		return got, err
	}
	if len(r.disturbed.keeps) > 0 {
		switch err := q.LearnSpared(raw, math.MaxInt64, r.relaxing(), ask); {
		case errors.Is(err, derived.ErrWrongSpared):
			r.World.Failf("%v", err)
		case errors.Is(err, derived.ErrSparedZero):
			return nil
		case err != nil:
			return err
		}
	}
	for s, values := range q.Spared {
		for _, p := range values {
			if s.Device != device(0) || !r.stored[point{key{s, p.T}, p.V}] {
				r.World.Failf("%v spares %v, which was never sent or has no rule", s, p)
			}
		}
		r.Counts["series with several spared values"] += min(1, len(values)-1)
	}
	got, err := ask(q)
	if err != nil {
		return err
	}
	if err := q.Judge(got, raw); err != nil {
		r.World.Failf("%v", err)
	}
	r.Counts[string(q.Kind)+" checked"]++
	r.Counts["answers beside spared values"] += min(1, len(q.Spared))
	return nil
}

// disturbances are what disturb has asked for, whether or not it came about.
type disturbances struct {
	keeps   []time.Duration // of the retention rules
	deletes []*chart.Deletion
}

// relaxing returns what the rules so far allow.
func (r *rig) relaxing() (all derived.Relaxing) {
	for i, keep := range r.disturbed.keeps {
		if keep > slices.Min(r.disturbed.keeps[:i+1]) {
			all = derived.Relaxing{More: all.More + 1, MayEnd: r.mayEnd}
		}
	}
	return all
}

// mayEnd reports whether a value may end at a point that has expired, or where a delete has cut a stretch of such. One that lies
// inside a stretch may end at once, which is the open bug rename_to_longer_retention_keeps_ended_value.
func (r *rig) mayEnd(s series.Series, value, end int64) bool {
	cutoff := sim.Epoch.Add(r.World.Now() - slices.Min(r.disturbed.keeps) + time.Minute).UnixNano() // clocks may be ahead
	var hasEarlier, hasLater bool
	for p := range r.stored {
		if p.key == (key{s, p.t}) && s.Device == device(0) && p.t < cutoff {
			if p.t == end {
				return true
			}
			hasEarlier, hasLater = hasEarlier || p.t <= value, hasLater || p.t > end
		}
	}
	cuts := func(d *chart.Deletion) bool { return d.Exact[0] == s && (end == d.Start-1 || end == d.End) }
	return hasEarlier && hasLater && (end == value+1 || slices.ContainsFunc(r.disturbed.deletes, cuts))
}
