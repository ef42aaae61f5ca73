package promises

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// outgrowBySeeds grows a node that is alone to three, and returns its disk from before, or from on the way.
func (r *rig) outgrowBySeeds(alone *sim.Machine, midway bool) (old *sim.Disk) {
	r.writeFor(time.Second)
	old = alone.Disk.Copy()
	r.grow(alone, func() {
		if midway {
			r.Sleep(r.World.Between(0, 2*time.Second))
			old = alone.Disk.Copy()
		}
	})
	r.awaitThreeCopies()
	return old
}

func (r *rig) requireWaitForSeeds(m *sim.Machine) {
	err := r.on(m, time.Second, func(_ context.Context, n *node.Node) error { return n.AwaitsSeeds() })
	if err == nil || !strings.Contains(err.Error(), "waits for a seed") {
		r.World.Failf("node %d does not say what it waits for: %v", m.ID, err)
	}
}

// The other nodes are cut off, or down, for as long as it likes.
func TestAnOldLoneDiskNeverServes(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 16, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 1, func(r *rig) {
			first, midway := r.Machines[0], seed%2 == 0
			old := r.outgrowBySeeds(first, midway)
			if seed%4 < 2 {
				first.Isolate()
			} else {
				r.Machines[1].Kill()
				r.Machines[2].Kill()
			}
			putBack(first, old)
			r.useOnly(r.Machines...)
			for range 2 {
				r.requireSilence(r.World.Between(2*time.Second, 20*time.Second), first)
				if !midway {
					r.requireWaitForSeeds(first)
				}
				r.restart(first)
			}
			r.Network.Heal()
			r.Machines[1].Start()
			r.Machines[2].Start()
			r.requireRecovery()
		})
	})
}

// One seed has lost its disk as well, and so knows of no cluster.
func TestAnOldLoneDiskWaitsForEverySeed(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 1, func(r *rig) {
			first := r.Machines[0]
			old := r.outgrowBySeeds(first, false)
			r.Machines[2].Kill()
			putBack(r.Machines[1], r.World.NewDisk())
			putBack(first, old)
			r.requireSilence(20*time.Second, first)
		})
	})
}

// It has no replicas any more, so only its own questions reach the others.
func TestAnOldLoneDiskCatchesUpThroughItsSeeds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 1, func(r *rig) {
			first := r.Machines[0]
			old := r.outgrowBySeeds(first, false)
			r.addProcess(r.launches[first.ID].seeds...)
			r.Await(recoveryLimit, r.settled)
			first.Kill()
			r.Sleep(r.deadAfter + time.Minute)
			r.Must(r.write(r.Machines[3], r.newPoints()))
			r.Machines[1].Kill()
			r.Machines[2].Kill()
			putBack(first, old)
			r.requireSilence(10*time.Second, first)
			r.Machines[1].Start()
			r.Machines[2].Start()
			r.useOnly(first)
			r.requireRecovery()
		})
	})
}

// An override does not prove that the disk which it made is the latest.
func TestAnHeirsOldDiskNeverServes(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 3, func(r *rig) {
			heir, lost := r.Machines[0], r.Machines[1:]
			lost[0].Retire()
			lost[1].Retire()
			r.Sleep(3 * time.Second)
			_, err := r.override(heir, lost...)
			r.Must(err)
			r.Await(recoveryLimit, r.ready)
			r.writeFor(time.Second)
			old := heir.Disk.Copy()
			if seed%2 == 0 { // its seeds still name the lost nodes
				r.addProcess(r.launches[heir.ID].addr)
				r.addProcess(r.launches[heir.ID].addr)
			} else {
				r.grow(heir, func() {})
			}
			r.awaitThreeCopies()
			heir.Isolate()
			putBack(heir, old)
			r.useOnly(r.InService()...)
			r.requireSilence(10*time.Second, heir)
			r.requireWaitForSeeds(heir)
			r.Network.Heal()
			r.requireRecovery()
		})
	})
}

func TestAnHeirThatRestartsGoesOnOnceItIsToldAgain(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 3, func(r *rig) {
			heir, lost := r.Machines[0], r.Machines[1:]
			lost[0].Retire()
			lost[1].Retire()
			for range 2 {
				r.restart(heir)
				r.requireSilence(3*time.Second, heir)
				_, err := r.override(heir, lost...)
				r.Must(err)
				r.Await(recoveryLimit, r.ready)
				r.requireService()
			}
			r.restart(heir, r.launches[heir.ID].addr)
			r.Await(recoveryLimit, r.ready)
			r.requireService()
		})
	})
}

func TestANodeThatWasAloneDoesNotStartWithoutSeeds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 1, func(r *rig) {
			first := r.Machines[0]
			r.outgrowBySeeds(first, false)
			r.restart(first, r.launches[first.ID].addr)
			r.requireSilence(3*time.Second, first)
			if reason := r.launches[first.ID].waiting; !strings.Contains(reason, "--seed must name some of the other nodes") {
				r.Must(fmt.Errorf("the node says %q", reason))
			}
		})
	})
}

// So no joiner can stop it, or leave it with a disk that it would wrongly believe.
func TestALoneNodeAdmitsOnlyItsSeeds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 1, func(r *rig) {
			first := r.Machines[0]
			stray := r.addProcess(r.launches[first.ID].addr)
			r.requireSilence(5*time.Second, stray)
			if reason := r.launches[stray.ID].waiting; !strings.Contains(reason, "admits only its own seeds") {
				r.Must(fmt.Errorf("the joiner says %q", reason))
			}
			stray.Kill()
			r.restart(first)
			r.Await(time.Second, func() error { return errors.Join(r.readyNode(first), r.write(first, r.newPoints())) })

			stray.Start() // it may join once a seed votes
			r.grow(first, func() {})
			r.awaitThreeCopies()
		})
	})
}

// Its flags wrongly say that it is alone. While it is cut off it makes a history of its own, in ever higher terms. No client
// reaches it meanwhile.
func TestALoneDiskThatWasWronglyBelievedIsGivenUp(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 1, func(r *rig) {
			first := r.Machines[0]
			old := r.outgrowBySeeds(first, false)
			first.Kill()
			first.Disk = old
			first.Isolate()
			for range 1 + seed%4*4 {
				r.restart(first, r.launches[first.ID].addr)
				r.Sleep(2 * time.Second)
			}
			r.Must(r.readyNode(first))
			r.useOnly(r.Machines[1:]...)
			r.Sleep(3 * time.Second)
			if seed%3 == 0 {
				for _, m := range r.Machines {
					r.restart(m)
				}
			}
			r.Network.Heal()
			r.requireRecovery()
		})
	})
}

// Its flags say that it is alone, and its disk is as it would be had it been stopped when the copy was made.
func TestALoneNodeGoesOnFromAnOldDisk(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 1, func(r *rig) {
			m := r.Machines[0]
			old := m.Disk.Copy()
			r.writeAged()
			putBack(m, old)
			r.Await(time.Second, r.ready)
			if count := r.countVia(m); count != 0 {
				r.World.Failf("the node has %d points, and the copy had none", count)
			}
			r.writeAged()
			r.requirePoints(agedSeries*agedDays, "after they were sent again")
		})
	})
}

func TestANodeOnItsOldLoneDiskFailsNoWriteThatItTakesIn(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 1, func(r *rig) {
			first := r.Machines[0]
			old := r.outgrowBySeeds(first, false)
			first.Kill()
			r.Sleep(2 * time.Second)
			r.Must(r.write(r.Machines[1], r.newPoints()))
			putBack(first, old)
			taken := 0
			for range 4 { // so some write is open whenever the node closes
				r.every(time.Millisecond, func() {
					if n := r.nodes[first.Process]; n != nil && !n.Host.MayBeOutgrown() { // as its server does
						r.Must(r.write(first, r.newPoints()))
						taken++
					}
				})
			}
			r.Sleep(time.Second)
			r.stopClients()
			if taken == 0 {
				r.World.Failf("the node took no write")
			}
			r.requireRecovery()
		})
	})
}
