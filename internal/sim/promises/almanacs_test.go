package promises

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

const (
	oneDay  = 24 * time.Hour
	seasons = 600 * oneDay
)

// withOffloadedSeasons has series that keep only their points, points and some levels, only levels, and wide levels for each run.
func withOffloadedSeasons(seed uint64, sizes []int, main func(*rig)) sim.Result {
	return simulateShape(seed, func(w *sim.World) shape {
		window := []time.Duration{56 * oneDay, 56 * oneDay, 45 * oneDay}[w.Rand.IntN(3)]
		return shape{nodes: sizes[w.Rand.IntN(len(sizes))], groups: 1 + w.Rand.IntN(2), windows: 1, window: window, filePoints: 512 << w.Rand.IntN(3)}
	}, func(r *rig) {
		for i, s := range r.ledger.series {
			step := time.Duration([]int{2, 9, 30, 200}[(i+int(seed))%4])*time.Hour + r.World.Between(0, 10*time.Minute)
			r.Await(time.Minute, func() error { return r.store(s, -seasons+r.World.Between(0, 100*oneDay), step, 0) })
		}
		r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
		r.awaitOffload(r.Any())
		r.Await(recoveryLimit, r.hasSideFiles)
		main(r)
		r.countSources()
	})
}

// chartOfSeasons has a step from 6 hours to 16 days.
func (r *rig) chartOfSeasons(end time.Duration) chart.Request {
	w := r.World
	req := chart.Request{
		Scope:  chart.Scope{Selectors: []string{allSeries}, Timeout: requestLimit, End: sim.Epoch.Add(end).UnixNano()},
		Method: []chart.Method{chart.LTTBTime, chart.LTTBTime, chart.M4}[w.Rand.IntN(3)], Points: chart.TiledPoints, Grid: true,
	}
	req.Start = req.End - 150*int64(6*time.Hour)<<w.Rand.IntN(7)
	req.GapNanos = int64(req.Drawn().Step) * w.Rand.Int64N(2)
	return req
}

func (r *rig) checkSeasons() error {
	_, err := r.checkChart(r.Any(), r.chartOfSeasons(r.present()-r.World.Between(0, seasons)*time.Duration(r.World.Rand.IntN(2))))
	return err
}

// disturbSeasons writes late points, deletes some, writes a deleted one anew, or has some expire.
func (op *operator) disturbSeasons() {
	w, s := op.World, op.someSeries()
	at := -w.Between(0, seasons)
	erase := func(length time.Duration) {
		d := &chart.Deletion{Exact: []series.Series{s}, Start: sim.Epoch.Add(at).UnixNano(), End: sim.Epoch.Add(at + length).UnixNano()}
		_ = op.do("deletes", func(ctx context.Context, n *node.Node) error {
			_, err := n.Leaders.Delete(ctx, d, func(chart.Deleted) {})
			return err
		})
	}
	switch w.Rand.IntN(6) {
	case 0, 1:
		_ = op.store(s, at, time.Hour, at+time.Duration(1+w.Rand.IntN(2)*bulkPoints)*time.Hour)
	case 2, 3:
		erase(w.Between(oneDay, 128*oneDay>>w.Rand.IntN(4)))
	case 4:
		_ = op.store(s, at, time.Hour, at+bulkPoints*time.Hour)
		erase(1)
		_ = op.store(s, at, time.Hour, at+1)
	default:
		rule := admin.RetentionRule{Selector: `{turbine="T0"}`, Keep: w.Between(seasons/4, seasons)}
		_ = op.do("retention rules", func(ctx context.Context, n *node.Node) error {
			_, err := n.ChangeRetention(ctx, admin.RetentionChange{RetentionRule: rule})
			return err
		})
	}
}

func TestAlmanacsUnderFaults(t *testing.T) {
	t.Parallel()
	const quick = 6
	totals := sim.Seeds(t, quick, func(seed uint64) sim.Result {
		return withOffloadedSeasons(seed, []int{1, 3, 4}, func(r *rig) {
			op := operator{rig: r}
			r.every(r.World.Between(time.Second, 5*time.Second), op.disturbSeasons)
			r.every(time.Second, func() { _ = r.checkSeasons() })
			live := &viewer{rig: r, req: r.chartOfSeasons(0)}
			live.length = time.Duration(live.req.End - live.req.Start)
			r.every(2*time.Second, live.refresh)
			r.Torment(sim.Plan{For: 40 * time.Second, LoseData: len(r.Machines) > 1, Moments: append([]string{".almanac", "sides.Fetch"}, offloadMoments...)})
			r.stopClients()
			op.awaitRecovery()
			r.awaitOffload(r.Any())
			r.Await(recoveryLimit, r.hasSideFiles)
			for range 10 {
				r.Must(r.checkSeasons())
			}
		})
	})
	for _, name := range []string{"almanacs_built", "series drawn", "series from both", "deletes", "retention rules"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

func TestLongChartsNeedNoStoreEvenAfterADiskIsLost(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return withOffloadedSeasons(seed, []int{3}, func(r *rig) {
			r.Must(r.store(r.someSeries(), -300*oneDay, time.Hour, -299*oneDay)) // the other series' pages are then copied
			r.awaitOffload(r.Any())
			r.Await(recoveryLimit, r.hasSideFiles)
			all := chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
			raw, _, err := r.chart(r.Any(), chart.Request{Scope: all, Method: chart.LTTB, Points: 1 << 16})
			r.Must(err)

			r.stores.Fault = sim.StoreDown
			for _, m := range r.Machines {
				m.Kill()
				for _, path := range m.Disk.Files() {
					if strings.HasSuffix(path, ".almanac") {
						r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
					}
				}
				m.Start()
				r.Await(recoveryLimit, r.ready)
				r.Await(recoveryLimit, r.hasSideFiles)
			}
			for range 30 {
				req := r.chartOfSeasons(-r.World.Between(0, 200*oneDay))
				for range 3 { // a line is kept the second time
					lines, _, err := r.chart(r.Any(), req)
					if want := r.expected(req, raw); err != nil || !slices.EqualFunc(lines, want, sameLine) {
						r.World.Failf("the chart %+v is wrong: %v", req, err)
					}
				}
			}
		})
	})
}
