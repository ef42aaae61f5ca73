package promises

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/chart"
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

func TestTheFloorRisesWhileNodesRestartInTurn(t *testing.T) {
	t.Parallel()
	var broken error
	size := func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1, floorDelay: 40 * time.Second} }
	result := simulateShape(1, size, func(r *rig) {
		for turn := range 18 {
			r.writeSome()
			m := r.Machines[turn%3]
			m.Kill()
			m.Start()
			r.Sleep(10 * time.Second)
		}
		if stats := r.nodes[r.Machines[0].Process].Home.LocalStats(0); stats.LastChange > 0 && stats.Floor == 0 {
			broken = errors.New("the floor has not risen")
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	knownbug.Expect(t, "nodes_restarting_in_turn_stop_writes", broken, "the floor has not risen")
}
