package promises

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// override runs the command through a node, and returns the groups that it restarted.
func (r *rig) override(through *sim.Machine, lost ...*sim.Machine) (groups []string, _ error) {
	var req admin.Override
	for _, m := range lost {
		req.Lost = append(req.Lost, member(m.ID).Name)
	}
	err := r.on(through, time.Minute, func(ctx context.Context, n *node.Node) error {
		result, err := n.Override(ctx, req)
		if err == nil {
			groups = result.Groups
		}
		return err
	})
	r.Logf("an override through node %d restarted %q: %v", through.ID, groups, err)
	return groups, err
}

// aside starts f, and returns a function that waits for it.
func (r *rig) aside(f func()) (wait func()) {
	done := false
	r.World.Main().Go(func() { f(); done = true })
	return func() {
		for !done {
			r.Sleep(time.Millisecond)
		}
	}
}

// awaitLeap returns once an override has reached some replica.
func (r *rig) awaitLeap() {
	for deadline := r.World.Now() + time.Minute; r.World.Now() < deadline; r.Sleep(100 * time.Microsecond) {
		for _, m := range r.Machines {
			if n := r.nodes[m.Process]; n != nil && slices.ContainsFunc(n.Control.Topology().GroupIDs(), func(g cluster.GroupID) bool {
				return n.Host.Status(g).Term >= cluster.OverrideLeap
			}) {
				return
			}
		}
	}
	r.Must(errors.New("no override has begun"))
}

func (r *rig) writeFor(d time.Duration) {
	for until := r.World.Now() + d; r.World.Now() < until; r.Sleep(50 * time.Millisecond) {
		r.Must(r.write(r.Any(), r.newPoints()))
	}
}

// useOnly starts clients that write and read through some nodes.
func (r *rig) useOnly(machines ...*sim.Machine) {
	pick := func() *sim.Machine { return machines[r.World.Rand.IntN(len(machines))] }
	for range 4 {
		r.every(30*time.Millisecond, func() { _ = r.write(pick(), r.newPoints()) })
	}
	r.every(200*time.Millisecond, func() { _ = r.read(pick(), pick(), 0) })
}

// stall hangs one of three nodes and restarts another, so that every group waits for the first or for an override.
// Each majority has a survivor, so no write may be lost.
func (r *rig) stall() (lost *sim.Machine, survivors []*sim.Machine) {
	r.writeFor(time.Second)
	lost = r.Any()
	survivors = []*sim.Machine{r.Machines[lost.ID%3], r.Machines[(lost.ID+1)%3]}
	lost.Process.Pause()
	r.Sleep(time.Second)
	r.useOnly(survivors...)
	r.Sleep(r.World.Between(0, time.Second))
	survivors[0].Kill()
	r.Sleep(100 * time.Millisecond)
	survivors[0].Start()
	r.Sleep(time.Second)
	return lost, survivors
}

func (r *rig) requireRecovery() {
	r.Sleep(5 * time.Second)
	r.stopClients()
	r.Await(recoveryLimit, r.settled)
	r.requireService()
}

func TestOverridesThatOverlap(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			lost, survivors := r.stall()
			var restarts []string
			run := func(through *sim.Machine) func() {
				return r.aside(func() {
					groups, err := r.override(through, lost)
					r.Must(err)
					restarts = append(restarts, groups...)
				})
			}
			first := run(survivors[seed%2])
			r.Sleep(r.World.Between(0, 400*time.Millisecond))
			run(survivors[1-seed%2])()
			first()
			if want := len(r.topologies[0].Groups) + 1; len(restarts) < want || len(slices.Compact(slices.Sorted(slices.Values(restarts)))) != len(restarts) {
				r.World.Failf("the overrides restarted %q, want each group once", restarts)
			}
			lost.Retire()
			r.requireRecovery()
		})
	})
}

func TestLostNodeWakesInAnOverride(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 16, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			lost, survivors := r.stall()
			wait := r.aside(func() {
				_, err := r.override(survivors[seed%2], lost)
				r.Must(err)
			})
			r.awaitLeap()
			r.Sleep(r.World.Between(0, 5*time.Millisecond))
			lost.Process.Resume()
			wait()
			r.Sleep(r.World.Between(0, time.Second))
			lost.Retire()
			r.requireRecovery()
		})
	})
}

// The two may go on by themselves for a while, but a write that is acknowledged after the override must stay.
func TestLostMajorityWakesInAnOverride(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.writeFor(time.Second)
			r.Sleep(5 * time.Second)
			survivor := r.Any()
			lost := []*sim.Machine{r.Machines[survivor.ID%3], r.Machines[(survivor.ID+1)%3]}
			for _, m := range lost {
				m.Process.Pause()
			}
			wait := r.aside(func() {
				_, err := r.override(survivor, lost...)
				r.Must(err)
			})
			r.awaitLeap()
			r.Sleep(r.World.Between(0, 30*time.Millisecond))
			for _, m := range lost {
				m.Process.Resume()
			}
			wait()
			r.useOnly(survivor)
			r.Sleep(r.World.Between(0, 2*time.Second))
			for _, m := range lost {
				m.Retire()
			}
			r.requireRecovery()
		})
	})
}

// The node that runs the override dies in the middle of it. The lost node may then come back after all.
func TestInterruptedOverrideIsFinished(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 20, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			lost, survivors := r.stall()
			wait := r.aside(func() { _, _ = r.override(survivors[0], lost) })
			r.awaitLeap()
			r.Sleep(r.World.Between(0, 10*time.Millisecond))
			victim := survivors[r.World.Rand.IntN(2)]
			victim.Kill()
			victim.Start()
			wait()
			if seed%2 == 0 {
				lost.Process.Resume()
			} else {
				lost.Retire()
			}
			r.Sleep(3 * time.Second)
			_, err := r.override(survivors[1], lost)
			switch removed := r.nodes[survivors[1].Process].Control.Topology().Node(lost.ID).State == cluster.Removed; {
			case err == nil && removed:
				lost.Retire()
			case err == nil && seed%2 != 0:
				r.World.Failf("the lost node is still a member")
			case err != nil && (seed%2 != 0 || !strings.Contains(err.Error(), "is not lost")):
				r.Must(err)
			}
			r.requireRecovery()
		})
	})
}

// Two nodes wake while the override looks at their groups, which have no leader yet and nothing on the lost node.
func TestOverrideSparesGroupsThatHaveAMajority(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 16, func(seed uint64) sim.Result {
		return simulate(seed, []int{4}, func(r *rig) {
			lost, through, sleepers := r.Machines[3], r.Machines[0], r.Machines[1:3]
			lost.Retire()
			r.Sleep(r.deadAfter)
			r.Await(recoveryLimit, r.settled)
			r.useOnly(r.Machines[:3]...)
			for _, m := range sleepers {
				m.Process.Pause()
			}
			r.Sleep(2 * time.Second)
			wait := r.aside(func() {
				if groups, _ := r.override(through, lost); len(groups) > 0 {
					r.World.Failf("the override restarted %q", groups)
				}
			})
			r.Sleep(r.World.Between(5700*time.Millisecond, 6300*time.Millisecond))
			for _, m := range sleepers {
				m.Process.Resume()
			}
			wait()
			r.requireRecovery()
		})
	})
}

// apart creates a cluster whose one home group shares no node with the control group.
func apart(seed uint64, main func(r *rig, control, home []*sim.Machine)) sim.Result {
	return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 8, groups: 1, windows: 2} }, func(r *rig) {
		var control, home []*sim.Machine
		for _, m := range r.Machines {
			if slices.Contains(r.topologies[0].Control.Replicas, m.ID) {
				control = append(control, m)
			} else if slices.Contains(r.topologies[0].Groups[0].Replicas, m.ID) {
				home = append(home, m)
			}
		}
		if len(home) != cluster.Copies {
			r.Must(errors.New("the groups share a node"))
		}
		main(r, control, home)
	})
}

// Only the lost nodes have the latest cut, and the home group falls silent after the override has found it working.
func TestOverrideNeverKeepsAnOldCut(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, control, home []*sim.Machine) {
			r.writeFor(time.Second)
			survivor, lost := control[0], control[1:] // the first node runs the override
			survivor.Kill()
			r.Sleep(time.Second)
			for range 5 {
				r.Must(r.write(lost[0], r.newPoints()))
			}
			acknowledged := r.nodes[lost[0].Process].Control.KnownCut()[0]
			for _, m := range lost {
				m.Retire()
			}
			survivor.Start()
			r.Sleep(100 * time.Millisecond)
			paused := false
			survivor.Net.OnCall = func(method string) {
				if method == "node.Supersede" && !paused {
					paused = true
					for _, m := range home {
						m.Process.Pause()
						if seed > 8 { // it misses the question for its position, but not the next
							r.World.Main().Go(func() { r.Sleep(12 * time.Second); m.Process.Resume() })
						}
					}
				}
			}
			_, err := r.override(survivor, lost...)
			if !paused {
				r.World.Failf("the override did not come to the control group: %v", err)
			}
			if err == nil && r.nodes[survivor.Process].Control.KnownCut()[0] < acknowledged {
				r.World.Failf("the cut has gone back from entry %d", acknowledged)
			}
			read := r.aside(func() { _ = r.read(survivor, survivor, 0) })
			r.Sleep(100 * time.Millisecond)
			for _, m := range home {
				m.Process.Resume()
			}
			read()
			if err != nil {
				_, err = r.override(survivor, lost...)
			}
			r.Must(err)
			r.requireService()
		})
	})
}

// Operators name one node again and again, through any other, and so succeed whenever a fault keeps it from answering.
func TestOverridesUnderFaults(t *testing.T) {
	t.Parallel()
	totals := sim.Seeds(t, 10, func(seed uint64) sim.Result {
		return simulate(seed, []int{3, 3, 4, 5}, func(r *rig) {
			lost := r.Any()
			others := slices.DeleteFunc(slices.Clone(r.Machines), func(m *sim.Machine) bool { return m == lost })
			other := func() *sim.Machine { return others[r.World.Rand.IntN(len(others))] }
			r.every(100*time.Millisecond, func() { _ = r.write(other(), r.newPoints()) })
			r.every(300*time.Millisecond, func() { _ = r.read(other(), other(), 0) })
			for range 3 {
				r.every(2*time.Second, func() {
					groups, _ := r.override(other(), lost)
					r.Counts["groups overridden"] += len(groups)
				})
			}
			r.every(10*time.Second, func() { // the case that an override is for
				r.Sleep(r.World.Between(0, 5*time.Second))
				lost.Isolate()
				if m := other(); m.Process != nil {
					putBack(m, m.Disk)
				}
			})
			r.Torment(sim.Plan{For: 25 * time.Second, Moments: []string{"node.Supersede", "node.Crown", "node.Committed", ".checkpoint", "topology"}})
			r.stopClients()
			r.Network.Heal()
			lost.Retire()
			r.Await(recoveryLimit, func() error {
				_, err := r.override(other(), lost)
				return err
			})
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
	if totals["seeds"] >= 10 && totals["groups overridden"] == 0 {
		t.Error("no override restarts a group")
	}
}

// The heirs are still sole voters, and their layouts list the lost nodes as leaving.
func TestHeirRestartsJustAfterAnOverride(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 5, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.writeFor(time.Second)
			r.Sleep(5 * time.Second)
			r.overrideTwoLost()
			r.Sleep(20 * time.Millisecond)
			heir := r.Any()
			putBack(heir, heir.Disk)
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// The override dies with its overseer once a group has an heir, and then the lost node wakes.
func TestRerunOfAnOverrideTakesBackTheNodesThatAnswer(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			lost, survivors := r.stall()
			overseer, other := survivors[0], survivors[1]
			if other.ID < overseer.ID {
				overseer, other = other, overseer
			}
			wait := r.aside(func() { _, _ = r.override(overseer, lost) })
			r.awaitLeap()
			r.Sleep(r.World.Between(0, 10*time.Millisecond))
			for n, end := r.nodes[other.Process], r.World.Now()+5*time.Second; r.World.Now() < end; r.Sleep(100 * time.Microsecond) {
				if slices.ContainsFunc(n.Control.Topology().GroupIDs(), func(g cluster.GroupID) bool { return n.Host.Status(g).Leading }) {
					break
				}
			}
			overseer.Kill()
			overseer.Start()
			wait()
			lost.Process.Resume()
			r.Sleep(3 * time.Second)
			_, _ = r.override(other, lost) // refused, unless it has groups to restart
			if r.nodes[other.Process].Control.Topology().Node(lost.ID).State == cluster.Removed {
				lost.Retire()
			}
			r.stopClients()
			r.Await(30*time.Second, r.settled)
			r.requireService()
		})
	})
}

// The survivor had caught up, so the ledger allows no loss.
func TestOverrideAfterALostMajority(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 5, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.every(100*time.Millisecond, r.writeSome)
			r.Sleep(3 * time.Second)
			r.stopClients()
			r.Sleep(5 * time.Second)
			r.overrideTwoLost()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// A group runs on three old disks, and so in later terms. One node then gets its true disk back, and another is lost.
func TestOverrideChoosesTheReplicaThatHasTheCut(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, control, home []*sim.Machine) {
			var old []*sim.Disk
			for _, m := range home {
				old = append(old, m.Disk.Copy())
			}
			r.writeFor(2 * time.Second)
			r.Sleep(5 * time.Second)
			keeper, lost := home[seed%3], home[(seed+1)%3]
			keeper.Kill()
			sound := keeper.Disk
			for i, m := range home {
				putBack(m, old[i])
			}
			r.Sleep(5 * time.Second)
			lost.Retire()
			putBack(keeper, sound)
			r.Sleep(2 * time.Second)
			_, err := r.override(control[0], lost)
			r.Must(err)
			r.Must(r.read(control[0], control[0], 0))
			other := home[(seed+2)%3]
			putBack(other, other.Disk)
			r.requireRecovery()
		})
	})
}
