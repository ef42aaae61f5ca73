package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

func (r *rig) controlLeader() *server {
	for _, m := range r.Machines {
		if s := r.running[m.Process]; s.Host.Status(cluster.ControlGroup).Leading {
			return s
		}
	}
	return r.running[r.Machines[0].Process]
}

func (r *rig) deadAre(want ...cluster.NodeID) error {
	var dead []cluster.NodeID
	for _, n := range r.controlLeader().Control.Topology().Nodes {
		if n.State == cluster.Dead {
			dead = append(dead, n.ID)
		}
	}
	if !slices.Equal(dead, want) {
		return fmt.Errorf("the dead nodes are %v, want %v", dead, want)
	}
	return nil
}

func (r *rig) keepsDead(want ...cluster.NodeID) {
	for range 3 * control.DefaultDeadAfter / time.Second {
		r.Sleep(time.Second)
		r.Must(r.deadAre(want...))
	}
}

func TestANodeThatLosesLargePacketsIsGivenUpUntilItIsMended(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.Sleep(5 * time.Second)
			for _, m := range r.Machines {
				if !slices.Contains(r.topology.Group(cluster.ControlGroup).Replicas, m.ID) {
					r.narrowed = m.ID
				}
			}
			r.Await(3*control.DefaultDeadAfter, func() error { return r.deadAre(r.narrowed) })
			r.keepsDead(r.narrowed)

			leader := r.Machines[r.controlLeader().Host.Status(cluster.ControlGroup).Leader-1]
			leader.Kill() // the next has sent no echo yet
			r.Sleep(time.Second)
			leader.Start()
			r.Sleep(time.Second)
			r.keepsDead(r.narrowed)

			r.narrowed = 0
			r.Await(control.DefaultDeadAfter, func() error { return r.deadAre() })
		})
	})
}

func TestAControlLeaderThatLosesLargePacketsGivesUpNobody(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.Sleep(5 * time.Second)
			r.narrowed = r.controlLeader().Host.Status(cluster.ControlGroup).Leader
			r.keepsDead()
		})
	})
}

func TestAControlLeaderWhoseEchoesBlockItsCallsGivesUpNobody(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.Sleep(5 * time.Second)
			r.narrowed, r.blockedUntil = r.controlLeader().Host.Status(cluster.ControlGroup).Leader, map[[2]cluster.NodeID]time.Duration{}
			r.keepsDead()
		})
	})
}
