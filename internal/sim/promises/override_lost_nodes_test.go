package promises

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/repair"
)

// loseUnknownJoiner leaves the first of three nodes as the heir of a cluster that had a fourth, of which it never heard.
func (r *rig) loseUnknownJoiner() (heir, joiner *sim.Machine) {
	r.writeFor(time.Second)
	r.Await(recoveryLimit, r.settled)
	heir = r.Machines[0]
	heir.Kill()
	joiner = r.join()
	r.Sleep(2 * time.Second)
	joiner.Kill()
	r.Machines[1].Retire()
	r.Machines[2].Retire()
	heir.Start()
	r.Sleep(2 * time.Second)
	_, err := r.override(heir, r.Machines[1:3]...)
	r.Must(err)
	return heir, joiner
}

// requireUndisturbed watches a node for 10 s, in which it must stay ready, take every write, and hold no election.
func (r *rig) requireUndisturbed(m *sim.Machine) {
	n := r.nodes[m.Process]
	terms := func() (terms []uint64) {
		for _, g := range n.Control.Topology().GroupIDs() {
			terms = append(terms, n.Host.Status(g).Term)
		}
		return terms
	}
	before := terms()
	for range 100 {
		r.Sleep(100 * time.Millisecond)
		r.Must(r.readyNode(m))
		r.Must(r.write(m, r.newPoints()))
	}
	if now := terms(); !slices.Equal(now, before) {
		r.World.Failf("node %d has gone from the terms %d to %d", m.ID, before, now)
	}
}

func TestLostJoinerThatTheHeirNeverKnewWakes(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			heir, joiner := r.loseUnknownJoiner()
			restarted := seed%2 == 0
			if restarted { // it then cannot know that its disk is not old
				putBack(heir, heir.Disk)
			}
			r.Await(recoveryLimit, func() error { return r.readyNode(heir) })
			joiner.Start()
			if restarted {
				r.Sleep(3 * time.Second) // for a question and an election
			}
			r.requireUndisturbed(heir)
			r.Must(r.write(heir, r.newPoints()))
			if slices.Contains(r.InService(), joiner) {
				r.World.Failf("the lost node runs on")
			}
			r.requireRecovery()
		})
	})
}

// An heir that has not restarted gets no time to become ready first.
func TestLostJoinerWakesRightAfterTheOverride(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			heir, joiner := r.loseUnknownJoiner()
			restarted := seed%2 == 0
			if restarted {
				putBack(heir, heir.Disk)
				r.Await(recoveryLimit, func() error { return r.readyNode(heir) })
			}
			term := r.nodes[heir.Process].Host.Status(cluster.ControlGroup).Term
			joiner.Start()
			r.Sleep(10 * time.Second)
			if now := r.nodes[heir.Process].Host.Status(cluster.ControlGroup).Term; !restarted && now != term {
				r.World.Failf("the heir has stopped for the lost node, and gone from term %d to %d", term, now)
			}
			r.Must(r.write(heir, r.newPoints()))
			if slices.Contains(r.InService(), joiner) {
				r.World.Failf("the lost node runs on")
			}
			r.requireRecovery()
		})
	})
}

func TestLostJoinerThatCannotBeAskedBack(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			heir, joiner := r.loseUnknownJoiner()
			putBack(heir, heir.Disk)
			r.Await(recoveryLimit, func() error { return r.readyNode(heir) })
			r.Network.Cut(heir.ID, joiner.ID)
			joiner.Start()
			r.requireUndisturbed(heir)
			joiner.Retire()
			putBack(heir, heir.Disk)
			r.requireRecovery()
		})
	})
}

// The leader's history may be the false one, so its word that a file is dead does not count.
func TestDivergedReplicaKeepsItsGroupsFiles(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 2} }, func(r *rig) {
			keeper, other := r.Machines[2], r.Machines[0]
			holds := func(m *sim.Machine) (count int) {
				for _, holders := range r.sliceHolders() {
					if slices.Contains(holders, m) {
						count++
					}
				}
				return count
			}
			emptied := func(m *sim.Machine) func() error {
				return func() error {
					if holds(m) > 0 {
						return errors.New("a node still has slices")
					}
					return nil
				}
			}
			r.writeFor(time.Second)
			r.Sleep(3 * repair.AuditEvery) // all is sealed and merged
			r.Must(r.on(keeper, time.Second, func(_ context.Context, n *node.Node) error {
				n.Host.Diverge(0, "a test")
				return nil
			}))
			before := holds(keeper)
			r.Sleep(5 * time.Second)
			r.deleteAllVia(other)
			r.Await(3*repair.AuditEvery, emptied(other))
			r.Sleep(2 * repair.AuditEvery)
			if after := holds(keeper); before == 0 || after < before {
				r.World.Failf("the node had %d slices, and has %d", before, after)
			}
			putBack(keeper, keeper.Disk)
			r.Await(3*repair.AuditEvery, emptied(keeper))
		})
	})
}

// The two are a majority of the old membership, so they miss no leader and ask nobody.
func TestAnOverriddenMajorityStopsOnceItReachesTheHeir(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.writeFor(time.Second)
			heir := r.Any()
			lost := []*sim.Machine{r.Machines[heir.ID%3], r.Machines[(heir.ID+1)%3]}
			heir.Isolate()
			r.Sleep(5 * time.Second)
			_, err := r.override(heir, lost...)
			r.Must(err)
			r.Sleep(r.World.Between(5*time.Second, time.Minute))
			for _, m := range lost {
				r.Network.Mute(m.ID, heir.ID)
			}
			r.Network.Heal()
			r.Sleep(2 * time.Second)
			for _, m := range lost {
				if n := r.nodes[m.Process]; n != nil && n.Control.Topology().Node(m.ID).State != cluster.Removed {
					r.World.Failf("node %d goes on as a member", m.ID)
				}
				m.Retire()
			}
		})
	})
}

// The control group keeps its majority, so it is not restarted, and must drop its two lost voters.
func TestANodeMayRestartAsSoonAsAnOverrideEnds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 5, groups: 1, windows: 2} }, func(r *rig) {
			r.deadAfter = time.Hour
			r.Sleep(15 * time.Second)
			for _, m := range r.Machines[3:] {
				m.Retire()
			}
			r.Sleep(3 * time.Second)
			_, err := r.override(r.Machines[0], r.Machines[3:]...)
			r.Must(err)
			r.Machines[seed%3].Kill()
			r.Machines[seed%3].Start()
			r.Await(recoveryLimit, r.ready)
		})
	})
}
