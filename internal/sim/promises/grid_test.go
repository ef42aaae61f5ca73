package promises

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// TestGrid holds charts and aggregates that stored levels serve to the raw points of their snapshots, while the past
// changes, files are merged, and side files are lost and damaged.
func TestGrid(t *testing.T) {
	t.Parallel()
	const quick = 12
	totals := sim.Seeds(t, quick, gridUnderFaults)
	for _, name := range []string{"series from levels", "series from both", "series from slices", "series drawn", "overviews_written", "aggregates checked", "folds checked", "deletes", "retention rules"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

func TestGridSeedsRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 1, gridUnderFaults)
}

const gridHistory = 2 * history

func gridUnderFaults(seed uint64) sim.Result { return gridWhile(seed, (*operator).disturb) }

func gridWhile(seed uint64, disturb func(*operator)) sim.Result {
	return simulate(seed, []int{1, 3, 4, 6}, func(r *rig) {
		w, op := r.World, operator{rig: r}
		for _, s := range r.ledger.series {
			r.Await(time.Minute, func() error { return r.store(s, -gridHistory, w.Between(10*time.Second, 40*time.Second), 0) })
		}
		r.every(400*time.Millisecond, func() { _ = r.store(r.someSeries(), r.present(), 2*time.Second, r.present()+8*time.Second) })
		r.every(w.Between(2*time.Second, 10*time.Second), func() { disturb(&op) })
		for range 2 {
			r.every(2*time.Second, func() { _ = r.checkGrid(r.Any()) })
		}
		r.Torment(sim.Plan{For: 25 * time.Second, LoseData: len(r.Machines) > 1, Moments: append([]string{".side", ".overview", "sides.Build", "sides.Fetch"}, moments...)})
		r.stopClients()

		op.awaitRecovery()
		r.Await(recoveryLimit, r.hasSideFiles)
		for _, m := range r.InService() {
			r.Must(r.checkGrid(m))
		}
		r.countSources()
	})
}

func (r *rig) checkGrid(m *sim.Machine) error {
	w, end := r.World, sim.Epoch.Add(r.present()-r.World.Between(0, history)*time.Duration(r.World.Rand.IntN(2)))
	req := chart.Request{
		Scope:  chart.Scope{Selectors: []string{allSeries}, Timeout: requestLimit, End: end.UnixNano()},
		Method: []chart.Method{chart.LTTBTime, chart.LTTBTime, chart.M4}[w.Rand.IntN(3)], Points: chart.TiledPoints, Grid: true,
	}
	req.Start = req.End - 150*int64(time.Minute)*[]int64{1, 1, 2, 7, 30, 30}[w.Rand.IntN(6)]
	req.GapNanos = int64(req.Drawn().Step) * w.Rand.Int64N(2)
	raw, err := r.checkChart(m, req)
	if err != nil {
		return err
	}
	of := chart.AggregateRequest{Scope: req.Scope}
	of.Snapshot, of.Selectors, of.Exact, of.Functions = raw.token, nil, r.ledger.series, chart.AllFunctions
	of.Every = int64(time.Minute) * []int64{0, 5, 10, 60}[w.Rand.IntN(4)]
	r.checkAggregate(m, of, raw.lines)
	_ = r.checkFold(m, of, raw.lines)
	return nil
}

// rawPoints is all of a snapshot.
type rawPoints struct {
	token string
	lines []chart.Line
}

func (r *rig) checkChart(m *sim.Machine, req chart.Request) (rawPoints, error) {
	lines, token, err := r.chart(m, req)
	r.tally("long charts", err)
	if err != nil {
		return rawPoints{}, err
	}
	scope := chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Snapshot: token, Timeout: requestLimit}
	raw, _, err := r.chart(m, chart.Request{Scope: scope, Method: chart.LTTB, Points: 1 << 16})
	if err != nil {
		return rawPoints{}, err
	}
	if want := r.expected(req, raw); !slices.EqualFunc(lines, want, sameLine) {
		r.World.Failf("the chart %+v is\n%v, but the reference gives\n%v", req, lines, want)
	}
	return rawPoints{token, raw}, nil
}

func (r *rig) hasSideFiles() error {
	r.Sleep(2 * time.Second) // so that each node has looked
	return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		for g, group := range n.Control.Topology().Groups {
			for _, id := range group.Replicas {
				if lacking := n.Sides.Lacking(ctx, id, cluster.GroupID(g)); lacking > 0 {
					return fmt.Errorf("node %d lacks %d side files", id, lacking)
				}
			}
		}
		return nil
	})
}

// countSources brings the counts of what has answered, and of side files, up to date.
func (r *rig) countSources() {
	counts := map[string]int{}
	defer func() { maps.Copy(r.Counts, counts) }()
	for _, registry := range r.registries {
		families, _ := registry.Gather()
		for _, family := range families {
			for _, m := range family.GetMetric() {
				if family.GetName() == "shardline_query_series_total" {
					counts["series from "+m.GetLabel()[0].GetValue()] += int(m.GetCounter().GetValue())
				} else if family.GetName() == "shardline_query_series_drawn_total" {
					counts["series drawn"] += int(m.GetCounter().GetValue())
				} else if name, ok := strings.CutPrefix(family.GetName(), "shardline_side_"); ok && m.GetCounter() != nil {
					counts[strings.TrimSuffix(name, "_total")] += int(m.GetCounter().GetValue())
				}
			}
		}
	}
}
