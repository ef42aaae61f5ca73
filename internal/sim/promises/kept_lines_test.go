package promises

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// TestKeptLines opens the same few boards again and again, also at earlier snapshots, and holds each answer to its raw
// points. Meanwhile the past changes, groups split and begin new reigns, and at last a backup takes the place of all points.
func TestKeptLines(t *testing.T) {
	t.Parallel()
	const quick = 12
	totals := sim.Seeds(t, quick, keptLinesUnderFaults)
	for _, name := range []string{"lines resumed", "calls to borrow", "older snapshots charted", "deletes", "retention rules", "splits", "reigns"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

// board returns a chart on the grid with a step of so many minutes, whose range ends no sooner than at some time.
func board(method chart.Method, minutes int64, end time.Duration) chart.Request {
	scope := chart.Scope{Selectors: []string{allSeries}, Timeout: requestLimit, End: sim.Epoch.Add(end).UnixNano()}
	scope.Start = scope.End - 150*minutes*int64(time.Minute)
	return chart.Request{Scope: scope, Method: method, Points: chart.TiledPoints, Grid: true}
}

func keptLinesUnderFaults(seed uint64) sim.Result {
	return simulate(seed|seed%2*growing, []int{3, 4, 5, 5, 6, 6}, func(r *rig) {
		w, op := r.World, operator{rig: r}
		for _, s := range r.ledger.series {
			r.Await(time.Minute, func() error { return r.store(s, -gridHistory, w.Between(10*time.Second, 40*time.Second), 0) })
		}
		boards := []chart.Request{board(chart.LTTBTime, 1, 30*time.Minute), board(chart.LTTBTime, 7, time.Hour), board(chart.M4, 1+int64(seed/2%2), 30*time.Minute)}
		for i := range boards {
			boards[i].GapNanos = int64(boards[i].Drawn().Step) * w.Rand.Int64N(2)
		}
		type snapshot struct {
			token string
			taken time.Duration
		}
		var earlier []snapshot
		open := func() {
			req, now := boards[w.Rand.IntN(len(boards))], w.Now()
			earlier = slices.DeleteFunc(earlier, func(s snapshot) bool { return now+requestLimit > s.taken+r.homeTuning.FloorDelay })
			if len(earlier) > 0 && w.Chance(0.3) {
				req.Snapshot = earlier[w.Rand.IntN(len(earlier))].token
			}
			if raw, err := r.checkChart(r.Any(), req); err == nil && req.Snapshot == "" {
				earlier = append(earlier, snapshot{raw.token, now})
			} else if err == nil {
				r.Counts["older snapshots charted"]++
			}
		}
		r.every(400*time.Millisecond, func() { _ = r.store(r.someSeries(), r.present(), 2*time.Second, r.present()+8*time.Second) })
		r.every(w.Between(time.Second, 4*time.Second), op.disturb)
		for range 2 {
			r.every(700*time.Millisecond, open)
		}
		r.Sleep(5 * time.Second)
		r.Torment(sim.Plan{For: 15 * time.Second, LoseData: true, Absences: true, Moments: append([]string{"query.Lend", ".side"}, moments...)})
		r.stopClients()
		op.awaitRecovery()
		r.Counts["reigns"] = len(r.topology().Reigns)
		r.chartAcrossARestore(boards)
		r.Counts["lines resumed"], r.Counts["calls to borrow"] = r.counted("shardline_query_lines_resumed_total"), r.counted("shardline_query_borrowing_calls_total")
	})
}

func (r *rig) chartAcrossARestore(boards []chart.Request) {
	openAll := func() {
		r.Await(recoveryLimit, r.sealHeads)
		r.Await(recoveryLimit, r.hasSideFiles)
		for _, m := range r.InService() {
			for _, req := range boards {
				_, err := r.checkChart(m, req)
				r.Must(err)
			}
		}
	}
	_, err := r.act(backups.Request{Action: backups.Create}, recoveryLimit, ignoreProgress)
	r.Must(err)
	for _, s := range r.ledger.series {
		r.Must(r.store(s, r.present(), time.Second, r.present()+5*time.Minute))
	}
	openAll()
	r.deleteAllVia(r.Any())
	_, err = r.act(backups.Request{Action: backups.Restore}, recoveryLimit, ignoreProgress)
	r.Must(err)
	openAll()
}

func (r *rig) sealHeads() error {
	return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
}

// counted sums a counter over all processes so far.
func (r *rig) counted(name string) (sum int) {
	for _, registry := range r.registries {
		families, _ := registry.Gather()
		for _, family := range families {
			if family.GetName() == name {
				sum += int(family.GetMetric()[0].GetCounter().GetValue())
			}
		}
	}
	return sum
}

// Each seal leaves runs that are too short for levels, on nodes that have no replica.
func TestASealCostsTheGridNoRound(t *testing.T) {
	t.Parallel()
	totals := sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 9, groups: 2, windows: 1, filePoints: 1 << 20} }, (*rig).chartAfterSeals)
	})
	if totals["seeds"] >= 4 && totals["calls to borrow"] == 0 {
		t.Error("no replica had to borrow a run")
	}
}

func (r *rig) chartAfterSeals() {
	for _, s := range r.ledger.series {
		r.Must(r.store(s, -gridHistory, 5*time.Second, -history))
	}
	r.Must(r.sealHeads())
	r.Sleep(time.Minute) // for the merges
	r.Await(recoveryLimit, r.hasSideFiles)
	others := slices.DeleteFunc(slices.Clone(r.Machines), func(m *sim.Machine) bool { return slices.Contains(r.topology().Control.Replicas, m.ID) })
	gateway, req := others[0], board(chart.LTTBTime, 2, time.Hour)
	for i, paused := range append(make([]*sim.Machine, 3), others[1:]...) {
		for _, s := range r.ledger.series {
			r.Await(time.Minute, func() error {
				return r.store(s, time.Duration(i)*time.Minute, 15*time.Second, time.Duration(i+1)*time.Minute)
			})
		}
		r.Await(time.Minute, r.sealHeads)
		if paused != nil {
			paused.Process.Pause()
		}
		r.Must(r.on(gateway, requestLimit, func(ctx context.Context, n *node.Node) error {
			began := r.World.Now()
			answer, err := n.Query.Chart(ctx, &req)
			if err != nil {
				return err
			}
			defer answer.Release()
			if took := r.World.Now() - began; paused == nil && answer.Cost.Rounds != 1 || took > 200*time.Millisecond {
				r.World.Failf("after seal %d a chart took %v, and cost %+v", i, took, answer.Cost)
			}
			return nil
		}))
		_, err := r.checkChart(gateway, req)
		r.Must(err)
		if paused != nil {
			paused.Process.Resume()
			r.Sleep(time.Second)
		}
	}
	if r.Counts["calls to borrow"] = r.counted("shardline_query_borrowing_calls_total"); r.counted("shardline_query_lines_resumed_total") == 0 {
		r.World.Failf("no line was kept")
	}
}
