package overload

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

var allSizes = []int{2, 3, 6, 8}

// onSizes runs a test on clusters of several sizes. One above the usual has a single group, so some nodes get no pulse from the control leader.
func onSizes(t *testing.T, sizes []int, main func(r *rig, leader cluster.NodeID)) {
	for _, size := range sizes {
		groups := size
		if size > nodes {
			groups = 1
		}
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			sim.Seeds(t, 1, func(seed uint64) sim.Result {
				return simulateOn(seed, size, groups, func(r *rig) {
					r.Sleep(5 * time.Second)
					r.blockedUntil = map[[2]cluster.NodeID]time.Duration{}
					main(r, r.controlLeader().Host.Status(cluster.ControlGroup).Leader)
				})
			})
		})
	}
}

// sendLarge has a node call each other node with a large request now and then, as its charts would.
func (r *rig) sendLarge(from *sim.Machine) {
	p := from.Process
	for _, to := range r.Machines {
		p.Go(func() {
			for to != from && r.narrowed != 0 {
				r.running[p].Host.Echoes(context.Background(), to.ID, 10*time.Second)
			}
		})
	}
}

func TestHeartbeatsBehindLostPacketsGiveUpNobody(t *testing.T) {
	t.Parallel()
	onSizes(t, allSizes, func(r *rig, _ cluster.NodeID) {
		r.narrowed = everyNode
		for _, m := range r.Machines {
			r.sendLarge(m)
		}
		r.keepsDead()
	})
}

func TestCallsBehindLostPacketsGiveUpNobody(t *testing.T) {
	t.Parallel()
	onSizes(t, allSizes, func(r *rig, leader cluster.NodeID) {
		r.narrowed = leader
		r.sendLarge(r.Machines[leader-1])
		r.keepsDead()
	})
}

func TestConnectionsThatRecoverOneByOneGiveUpNobody(t *testing.T) {
	t.Parallel()
	onSizes(t, allSizes, func(r *rig, leader cluster.NodeID) {
		r.narrowed = leader
		r.keepsDead()
		r.narrowed = 0
		for i, m := range r.Machines {
			r.blockedUntil[[2]cluster.NodeID{leader, m.ID}] = r.World.Now() + time.Duration(i%3)*6*time.Second
		}
		r.keepsDead()
	})
}

func TestANodeAtFaultIsGivenUpOnTime(t *testing.T) {
	t.Parallel()
	const span = control.DefaultDeadAfter
	for _, c := range []struct {
		name   string
		fault  func(*rig, *sim.Machine)
		within time.Duration
	}{
		{"killed", func(_ *rig, m *sim.Machine) { m.Kill() }, span + time.Second},
		{"walled", func(_ *rig, m *sim.Machine) { m.Net.Walled = true }, span + span/4 + time.Second}, // from the next call
		{"narrow", func(r *rig, m *sim.Machine) { r.narrowed = m.ID }, 2*span + span/4 + time.Second}, // from the next echo
	} {
		t.Run(c.name, func(t *testing.T) {
			onSizes(t, []int{3, 6, 8}, func(r *rig, leader cluster.NodeID) {
				victim := r.Machines[len(r.Machines)-1]
				if victim.ID == leader {
					victim = r.Machines[0]
				}
				c.fault(r, victim)
				r.Await(c.within, func() error { return r.deadAre(victim.ID) })
				r.keepsDead(victim.ID)
			})
		})
	}
}

func TestANarrowControlLeaderGivesUpANodeWhosePulsesStop(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) {
			r.Sleep(5 * time.Second)
			r.narrowed = everyNode
			victim := r.Machines[int(r.controlLeader().Host.Status(cluster.ControlGroup).Leader)%len(r.Machines)]
			victim.Kill()
			r.Await(control.DefaultDeadAfter+5*time.Second, func() error { return r.deadAre(victim.ID) })
		})
	})
}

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
