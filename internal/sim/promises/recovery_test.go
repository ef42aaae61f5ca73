package promises

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

// returnLimit is how soon service must be back, on the simulation's clock.
const returnLimit = 5 * time.Second

// addSmallVoters gives a cluster of three nodes two voters that hold no points.
func (r *rig) addSmallVoters() {
	for range 2 {
		joiner := member(cluster.NodeID(len(r.Machines) + 1))
		joiner.VoterOnly = true
		r.Must(r.on(r.Machines[0], requestLimit, func(ctx context.Context, n *node.Node) error {
			return n.Control.Edit(ctx, func(t *cluster.Topology) error {
				control.Join(t, joiner)
				return nil
			})
		}))
		r.topologies = append(r.topologies, r.topology())
		r.Add()
	}
	r.Await(recoveryLimit, func() error {
		if voters := r.nodes[r.Machines[0].Process].Host.Status(cluster.ControlGroup).Voters; len(voters) != placement.ControlVoters {
			return fmt.Errorf("the control group's voters are %v", voters)
		}
		return r.settled()
	})
}

// simulateFive runs five or nine nodes, or three with two small voters.
func simulateFive(seed uint64, main func(*rig)) sim.Result {
	size := []shape{{nodes: 3, groups: 4}, {nodes: 5, groups: 5}, {nodes: 9, groups: 9}}[seed%3]
	size.windows = 2
	return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
		if size.nodes == 3 {
			r.addSmallVoters()
		}
		main(r)
	})
}

// cutPower restarts all machines but one, and drops what they had not synced.
func (r *rig) cutPower(staysOff *sim.Machine) {
	for _, m := range r.Machines {
		m.Kill()
		m.Disk.LosePower()
	}
	for _, m := range r.Machines {
		if m != staysOff {
			m.Start()
		}
	}
}

// leaderless returns an error while some group has no leader.
func (r *rig) leaderless() error {
	for _, id := range r.topology().GroupIDs() {
		if r.leaderOf(id) == nil {
			return fmt.Errorf("group %d has no leader", id)
		}
	}
	return nil
}

func (r *rig) leaderOf(id cluster.GroupID) *sim.Machine {
	for _, m := range r.Machines {
		if n := r.nodes[m.Process]; n != nil && n.Host.Status(id).Leading {
			return m
		}
	}
	return nil
}

// writeFew makes a write that goes through the log, and needs no holder.
func (r *rig) writeFew(m *sim.Machine) error {
	points := r.newPoints()
	return r.write(m, points[:min(len(points), bulkPoints/2)])
}

// requireReturn fails the run unless every running node serves within returnLimit.
func (r *rig) requireReturn() {
	began := r.World.Now()
	r.Await(returnLimit, r.leaderless)
	r.Counts["ms until all groups led"] += int((r.World.Now() - began).Milliseconds())
	for _, m := range r.Machines {
		if m.Process != nil {
			for r.nodes[m.Process] == nil && r.World.Now()-began < returnLimit { // no group needed it, and it is still opening
				r.Sleep(time.Millisecond)
			}
			r.Must(r.writeFew(m))
			r.Must(r.read(m, m, 0))
		}
	}
}

func TestServiceReturnsAfterAPowerCutWithoutOneMachine(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return simulateFive(seed, func(r *rig) {
			r.useOnly(r.Machines...)
			for range 2 { // the second time, the machine that was away may be needed
				r.Sleep(r.World.Between(time.Second, 2*time.Second))
				r.cutPower(r.Any())
				r.requireReturn()
			}
			r.stopClients()
			for _, m := range r.Machines {
				m.Start()
			}
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

func TestServiceReturnsAfterARestartBesideADeadMachine(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) sim.Result {
		return simulateFive(seed, func(r *rig) {
			r.writeFor(time.Second)
			r.Machines[r.topology().Groups[0].Replicas[0]-1].Retire()
			for _, m := range r.InService() {
				r.Sleep(r.World.Between(0, 2*time.Second))
				putBack(m, m.Disk)
				r.requireReturn()
			}
		})
	}
	sim.Seeds(t, 9, run)
	sim.Replay(t, run, 30038, 30200)
}

func TestThreeNodesSurviveARestartOnceADeadVoterIsDropped(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 10, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.writeFor(time.Second)
			m, dead, disk := r.Machines[1], r.Machines[2], r.Machines[1].Disk.Copy()
			r.writeFor(time.Second)
			dead.Kill()
			if seed%5 > 0 {
				r.Sleep(r.deadAfter + 8*time.Second)
			}
			switch seed % 5 {
			case 0:
				r.Sleep(time.Second)
				r.Must(r.on(m, 10*time.Second, func(ctx context.Context, n *node.Node) error { n.PrepareStop(ctx); return nil }))
				putBack(m, m.Disk)
			case 1:
				putBack(m, m.Disk)
			case 2:
				putBack(m, disk)
			case 3:
				putBack(m, r.World.NewDisk())
			default:
				r.cutPower(dead)
			}
			r.requireReturn()
			dead.Start()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// "The restarted disk is sound" looks the same as "it is old, and the dead node has the only copy of a write".
func TestThreeNodesWaitAfterAPowerCutThatKillsOne(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.writeFor(time.Second)
			r.cutPower(r.Machines[2])
			r.Sleep(time.Minute)
			if r.writeFew(r.Machines[0]) == nil {
				r.World.Failf("two restarted nodes of three acknowledge a write")
			}
			r.Machines[2].Start()
			r.requireReturn()
		})
	})
}

func TestNodesThatStopTogetherDropNobody(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.Machines[0].Kill()
			var waits []func()
			for _, m := range r.Machines[1:] {
				waits = append(waits, r.aside(func() {
					r.Must(r.on(m, 10*time.Second, func(ctx context.Context, n *node.Node) error { n.PrepareStop(ctx); return nil }))
				}))
			}
			for _, wait := range waits {
				wait()
			}
			if voters := r.topology().Control.Replicas; len(voters) != 3 {
				r.World.Failf("the control group is left with %v", voters)
			}
		})
	})
}

// A confirmed write is on two disks. One machine is away, and the other's disk is put back.
func TestAGroupWaitsForTheOnlyCopyOfAConfirmedWrite(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 5, groups: 1, windows: 1} }, func(r *rig) {
			r.writeFor(time.Second)
			replicas := r.topology().Groups[0].Replicas
			away, forgetful, laggard := r.Machines[replicas[0]-1], r.Machines[replicas[1]-1], r.Machines[replicas[2]-1]
			laggard.Kill()
			old := forgetful.Disk.Copy()
			for range 3 {
				r.Must(r.writeFew(away))
			}
			away.Kill()
			putBack(forgetful, old)
			laggard.Start()
			r.Sleep(20 * time.Second)
			if r.leaderOf(0) != nil || len(r.topology().Reigns) > 0 {
				r.World.Failf("the group has been restarted without its confirmed writes")
			}
			away.Start()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

func TestRecoveryUnderFaults(t *testing.T) {
	t.Parallel()
	const quick = 24
	totals := sim.Seeds(t, quick, tormentRecovery)
	for _, name := range []string{"reigns", "splits", "forgotten commits", "blackout without one", "writes", "snapshots checked"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

// tormentRecovery overlaps absences with all other faults, and in half of its runs with splits.
func tormentRecovery(seed uint64) sim.Result {
	seed |= seed % 2 * growing
	return simulate(seed, []int{3, 3, 3, 4, 5, 5, 5, 6}, func(r *rig) {
		w, op := r.World, operator{rig: r}
		if len(r.Machines) == 3 && w.Chance(0.7) {
			r.addSmallVoters()
		}
		for range 2 {
			r.every(w.Between(50*time.Millisecond, time.Second), r.writeSome)
			r.every(w.Between(300*time.Millisecond, 2*time.Second), r.readSome)
		}
		r.every(w.Between(2*time.Second, 20*time.Second), func() {
			_ = op.do("seals", func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
		})
		r.Torment(sim.Plan{For: 20 * time.Second, LoseData: true, Absences: true, Moments: slices.Concat(moments, []string{"control.Claim", "control.Confirmed"})})
		r.stopClients()
		r.Await(recoveryLimit, r.settled)
		r.requireService()
		r.Counts["reigns"] = len(r.topology().Reigns)
		if len(r.topology().Control.Replicas) == placement.ControlVoters {
			r.cutPower(r.Any())
			r.requireReturn()
		}
	})
}
