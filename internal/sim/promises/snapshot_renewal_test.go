package promises

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/state"
)

func TestARenewedSnapshotOutlivesItsTime(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.writeSome()
		scope := chart.Scope{Selectors: []string{anySeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
		_, token, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 10})
		r.Must(err)
		scope.Snapshot = token
		for range 20 {
			r.writeSome()
			r.Sleep(r.homeTuning.FloorDelay / 3)
			r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Query.Renew(ctx, &scope) }))
		}
		_, _, err = r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 10})
		r.Must(err)
	})
}

// Each start of a node, and each of its pauses, can bring new terms.
func TestTheFloorRisesAndSparesRenewedSnapshotsWhileANodeKeepsFailing(t *testing.T) {
	t.Parallel()
	for _, failuresPerDelay := range []time.Duration{2, 3} {
		for name, fail := range map[string]func(*rig, *sim.Machine){
			"crash": func(r *rig, m *sim.Machine) { m.Kill(); r.Sleep(time.Second); m.Start() },
			"pause": func(r *rig, m *sim.Machine) { m.Process.Pause(); r.Sleep(time.Second); m.Process.Resume() },
		} {
			t.Run(fmt.Sprintf("%s/%d", name, failuresPerDelay), func(t *testing.T) {
				t.Parallel()
				sim.Seeds(t, 2, func(seed uint64) sim.Result {
					size := func(*sim.World) shape { return shape{nodes: 3, groups: 3, windows: 2, floorDelay: 20 * time.Second} }
					return simulateShape(seed&^growing, size, func(r *rig) { r.flapBesideSnapshots(r.homeTuning.FloorDelay/failuresPerDelay, fail) })
				})
			})
		}
	}
}

func (r *rig) flapBesideSnapshots(period time.Duration, fail func(*rig, *sim.Machine)) {
	delay, sound := r.homeTuning.FloorDelay, r.Machines[0]
	groups := func() (all []state.Counters) {
		r.Must(r.on(sound, time.Minute, func(_ context.Context, n *node.Node) error {
			for _, group := range n.Control.Topology().GroupIDs()[1:] {
				all = append(all, n.Home.LocalStats(group))
			}
			return nil
		}))
		return all
	}
	r.writeSome()
	scope := chart.Scope{Selectors: []string{anySeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
	_, token, err := r.chart(sound, chart.Request{Scope: scope, Method: chart.LTTB, Points: 10})
	r.Must(err)
	scope.Snapshot = token
	for range 3 {
		before := groups()
		for began := r.World.Now(); r.World.Now()-began < 3*delay+period; {
			next := r.World.Now() + period
			r.Must(r.on(sound, time.Minute, func(ctx context.Context, n *node.Node) error {
				return errors.Join(n.Leaders.Seal(ctx), n.Query.Renew(ctx, &scope))
			}))
			fail(r, r.Machines[2])
			for range 4 {
				r.Must(r.write(sound, r.newPoints()))
			}
			r.Sleep(max(0, next-r.World.Now()))
		}
		for group, now := range groups() {
			if changed := before[group].LastChange; now.Floor < changed {
				r.World.Failf("the floor of group %d is %d, three times its delay after index %d", group, now.Floor, changed)
			}
		}
	}
	_, _, err = r.chart(sound, chart.Request{Scope: scope, Method: chart.LTTB, Points: 10})
	r.Must(err)
}

// No replica stays up for the floor's delay.
func TestTheFloorRisesAndSparesRenewedSnapshotsWhileAllNodesKeepRestarting(t *testing.T) {
	t.Parallel()
	const delay = 40 * time.Second
	for _, c := range []struct {
		nodes, atOnce int
		period        time.Duration
	}{{3, 1, 4 * time.Second}, {3, 1, 10 * time.Second}, {3, 3, 15 * time.Second}, {1, 1, 15 * time.Second}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			size := func(*sim.World) shape { return shape{nodes: c.nodes, groups: 1, windows: 1, floorDelay: delay} }
			sim.Seeds(t, 1, func(seed uint64) sim.Result {
				return simulateShape(seed&^growing, size, func(r *rig) { r.restartBesideSnapshot(c.atOnce, c.period) })
			})
		})
	}
}

// restartBesideSnapshot renews a snapshot for five delays of the floor, and goes on for five more.
func (r *rig) restartBesideSnapshot(atOnce int, period time.Duration) {
	delay, turn, scope := r.homeTuning.FloorDelay, 0, r.takeSnapshot()
	stats := func() state.Counters { return r.nodes[r.Machines[0].Process].Home.LocalStats(0) }
	restartFor := func(renews bool) {
		for range 2 {
			changed := stats().LastChange
			for began := r.World.Now(); r.World.Now()-began < 5*delay/2; {
				r.writeSome()
				if renews {
					r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Query.Renew(ctx, &scope) }))
				}
				for range atOnce {
					m := r.Machines[turn%len(r.Machines)]
					m.Kill()
					m.Start()
					turn++
				}
				r.Sleep(period)
			}
			if floor := stats().Floor; floor < changed {
				r.World.Failf("the floor is %d, over twice its delay after index %d", floor, changed)
			}
		}
	}
	restartFor(true)
	r.Must(r.chartAt(scope))
	restartFor(false)
	if err := r.chartAt(scope); !cluster.Is(err, cluster.SnapshotExpired) {
		r.World.Failf("a snapshot that nobody renews gives %v", err)
	}
}

func TestALeaseDoesNotAgeWhileItsGroupHasNoMajority(t *testing.T) {
	t.Parallel()
	size := func(*sim.World) shape { return shape{nodes: 3, groups: 3, windows: 1, floorDelay: 40 * time.Second} }
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed&^growing, size, func(r *rig) {
			scope := r.takeSnapshot()
			r.writeSome()
			r.Sleep(5 * time.Second)
			for _, m := range r.Machines[1:] {
				m.Process.Pause()
			}
			r.Sleep(2 * r.homeTuning.FloorDelay)
			for _, m := range r.Machines[1:] {
				m.Process.Resume()
			}
			r.Sleep(10 * time.Second)
			r.Must(r.chartAt(scope))
		})
	})
}

func (r *rig) takeSnapshot() chart.Scope {
	r.writeSome()
	scope := chart.Scope{Selectors: []string{anySeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
	_, token, err := r.chart(r.Machines[0], chart.Request{Scope: scope, Method: chart.LTTB, Points: 10})
	r.Must(err)
	scope.Snapshot = token
	return scope
}

func (r *rig) chartAt(scope chart.Scope) error {
	_, _, err := r.chart(r.Machines[0], chart.Request{Scope: scope, Method: chart.LTTB, Points: 10})
	return err
}
