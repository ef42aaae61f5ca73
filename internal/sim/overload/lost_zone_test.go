package overload

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

// loseZone pauses every third machine, and returns just before those count as dead.
func (r *rig) loseZone() {
	r.gateways = slices.DeleteFunc(r.gateways, func(m *sim.Machine) bool {
		if m.ID%3 == 0 {
			m.Process.Pause()
		}
		return m.ID%3 == 0
	})
	r.Sleep(control.DefaultDeadAfter - 3*time.Second)
}

// rebuilding counts the groups that still have a voter in the lost zone. It fails if a node sends or takes two states at once.
func (r *rig) rebuilding() (groups int) {
	parts := map[cluster.NodeID]int{}
	for _, id := range r.topology.GroupIDs()[1:] {
		done := false
		for _, m := range r.gateways {
			status := r.running[m.Process].Host.Status(id)
			if !status.Leading {
				continue
			}
			done = !slices.ContainsFunc(status.Voters, func(n cluster.NodeID) bool { return n%3 == 0 })
			for _, learner := range status.Learners {
				parts[m.ID]++
				if parts[learner]++; max(parts[m.ID], parts[learner]) > 1 {
					r.World.Failf("node %d or %d has a part in two rebuilds", m.ID, learner)
				}
			}
		}
		if !done {
			groups++
		}
	}
	return groups
}

func TestNoChartWaitsForTheRebuildOfALostZone(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateInCells(seed, 12, 1000*time.Hour, func(r *rig) {
			r.loadHistory()
			r.loseZone()
			for _, m := range r.gateways { // a new replica takes a second to catch up
				since := map[cluster.GroupID]time.Duration{}
				m.Wedge(func(g cluster.GroupID) bool {
					since[g] = cmp.Or(since[g], r.World.Now())
					return g != cluster.ControlGroup && !slices.Contains(r.topology.Group(g).Replicas, m.ID) && r.World.Now() < since[g]+time.Second
				})
			}
			left := len(r.topology.Groups)
			r.World.Main().Go(func() {
				for ; left > 0; r.Sleep(20 * time.Millisecond) {
					left = r.rebuilding()
				}
			})
			for r.running[r.gateways[0].Process].Control.Topology().Node(3).State != cluster.Dead {
				r.Sleep(10 * time.Millisecond)
			}
			charts := &stream{rate: 40, next: r.dashboard}
			r.offer(10*time.Second, charts)
			if left > 0 || len(charts.refused) > 0 || slowest(charts.answered) > 50*time.Millisecond {
				r.World.Failf("%d groups are left; %d charts were refused, and the slowest took %v", left, len(charts.refused), slowest(charts.answered))
			}
		})
	})
}

func TestRebuildsGiveWayToAFloodForAWhile(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateInCells(seed, nodes, 1000*time.Hour, func(r *rig) {
			r.loadHistory()
			r.loseZone()
			for _, c := range r.cores {
				c.Slowness = 30000
			}
			over, all := false, len(r.topology.Groups)
			var again func(outcome)
			again = func(outcome) {
				r.World.Main().Go(func() {
					if r.Sleep(time.Millisecond); !over {
						r.start(r.dashboard(), again)
					}
				})
			}
			for range 24 {
				again(outcome{})
			}
			if r.Sleep(gate.MostYield); r.rebuilding() == 0 {
				r.World.Failf("all groups were rebuilt in a burst")
			}
			r.Await(time.Duration(all)*gate.MostYield, func() error {
				if left := r.rebuilding(); left > 0 {
					return fmt.Errorf("%d groups are left", left)
				}
				return nil
			})
			over = true
		})
	})
}
