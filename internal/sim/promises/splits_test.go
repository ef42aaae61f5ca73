package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// growing, in a seed, makes the groups of its cluster split during the run.
const growing = 1 << 32

// The other tests' clients, faults and checks, while groups split.
func TestSplitsUnderFaults(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		quick int
		run   func(uint64) sim.Result
	}{
		{"ledger", 16, torment},
		{"deletes", 16, tormentDeletes},
		{"refreshes", 6, refreshUnderFaults},
		{"grid", 3, gridUnderFaults},
		{"tiers", 2, tiersUnderFaults},
		{"backups", 6, backUpAndRestore},
		{"restores", 3, func(seed uint64) sim.Result { return simulate(seed, []int{3, 4}, (*rig).restoreWithoutOne) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			totals := sim.Seeds(t, c.quick, func(seed uint64) sim.Result { return untilOneCanGrow(seed, c.run) })
			want := max(totals["runs"], 2*totals["clusters that can grow"])
			if totals["seeds"] >= c.quick && totals["splits"] < want {
				t.Errorf("%d runs had only %d splits, want %d", totals["runs"], totals["splits"], want)
			}
		})
	}
}

// untilOneCanGrow runs a seed, and then others while their clusters are born with all the groups that they want. It sums their counts.
func untilOneCanGrow(seed uint64, run func(uint64) sim.Result) sim.Result {
	counts := map[string]int{}
	for i := range uint64(10) {
		result := run(seed | growing | i<<40)
		counts["runs"]++
		for name, count := range result.Counts {
			counts[name] += count
		}
		if result.Err != nil || counts["clusters that can grow"] > 0 {
			return sim.Result{Err: result.Err, Counts: counts}
		}
	}
	return sim.Result{Err: errors.New("no cluster wanted more groups")}
}

func TestSplitsRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 1, func(seed uint64) sim.Result { return torment(seed | growing) })
}

// growInSpurts lets the groups split for moments now and then, so that splits meet data of every age, and doublings stay half done.
func (r *rig) growInSpurts() {
	w := r.World
	for fixed := false; !r.stopping; fixed = !fixed {
		r.Sleep(w.Between(0, 3*time.Second))
		_ = r.fixGroups(fixed) // the next try may work
	}
}

func (r *rig) fixGroups(fixed bool) error {
	return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		return n.Control.Edit(ctx, func(t *cluster.Topology) error {
			t.FixedGroups = fixed
			return nil
		})
	})
}

// topology returns the newest that any running node knows.
func (r *rig) topology() *cluster.Topology {
	newest := r.topologies[0]
	for _, m := range r.Machines {
		if n := r.nodes[m.Process]; n != nil && n.Control.Topology().Version > newest.Version {
			newest = n.Control.Topology()
		}
	}
	return newest
}

// modulus is one that a machine may make parts with: the first, as for a request that began long ago, or the latest that it knows.
func (r *rig) modulus(m *sim.Machine) int {
	first := len(r.topologies[0].Groups)
	if n := r.nodes[m.Process]; n != nil && n.Control.Homes().Modulus() > first && r.World.Chance(0.8) {
		return n.Control.Homes().Modulus()
	}
	return first
}

func (r *rig) hasGroups(want int) func() error {
	return func() error {
		if t := r.topology(); len(t.Groups) != want || t.Splitting {
			return fmt.Errorf("the cluster has %d groups, want %d", len(t.Groups), want)
		}
		return nil
	}
}

// awaitSplit returns at a random moment of a split, or just after it.
func (r *rig) awaitSplit() {
	r.Must(r.fixGroups(false))
	for groups := len(r.topologies[0].Groups) + r.World.Rand.IntN(3); len(r.topology().Groups) <= groups; {
		r.Sleep(time.Millisecond)
	}
	r.Sleep(r.World.Between(0, 40*time.Millisecond))
}

// prompt returns a client that fails the run unless its request succeeds within a second.
func (r *rig) prompt(name string, request func() error) func() {
	return func() {
		began := r.World.Now()
		if err := request(); err != nil || r.World.Now()-began > time.Second {
			r.World.Failf("%s that began at %v: %v", name, began, err)
		}
	}
}

func TestAClusterGrowsWithItsNodesAndFailsNoRequest(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 16, windows: 3} }, func(r *rig) {
			old := func() *sim.Machine { return r.Machines[r.World.Rand.IntN(3)] }
			for range 3 {
				r.every(100*time.Millisecond, r.prompt("a write", func() error { return r.write(old(), r.newPoints()) }))
				r.every(500*time.Millisecond, r.prompt("a read", func() error { return r.read(old(), old(), r.World.Between(0, 300*time.Millisecond)) }))
			}
			r.every(5*time.Second, r.exportSlowly)
			op := operator{rig: r}
			for len(r.Machines) < 12 {
				r.Must(r.hasGroups(16)())
				op.joining = true
				r.Await(time.Minute, op.finish)
				r.Sleep(time.Duration(12-len(r.Machines)) * 200 * time.Millisecond)
			}
			r.Await(time.Minute, r.hasGroups(32))
			r.stopClients()
			r.Await(recoveryLimit, r.settled)
			r.Must(r.hasGroups(32)())
			r.requireService()
		})
	})
}

func TestOneOutageInASplitStopsNothing(t *testing.T) {
	t.Parallel()
	for _, outage := range sim.Outages {
		t.Run(outage.Name, func(t *testing.T) {
			sim.Seeds(t, 4, func(seed uint64) sim.Result {
				return simulate(seed, []int{3, 4}, func(r *rig) {
					victim := r.Any()
					live := func() *sim.Machine {
						return r.Machines[(int(victim.ID)+r.World.Rand.IntN(len(r.Machines)-1))%len(r.Machines)]
					}
					for range 3 {
						r.every(50*time.Millisecond, r.prompt("a write", func() error { return r.write(live(), r.newPoints()) }))
						r.every(200*time.Millisecond, r.prompt("a read", func() error { return r.read(live(), live(), 0) }))
					}
					r.Sleep(time.Second)
					r.awaitSplit()
					outage.Begin(victim)
					r.Sleep(4 * time.Second)
					r.stopClients()
				})
			})
		})
	}
}

func TestOverrideInASplit(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.every(100*time.Millisecond, r.writeSome)
			r.Sleep(3 * time.Second)
			r.stopClients()
			r.Sleep(5 * time.Second)
			if r.World.Chance(0.5) {
				r.announceSplit(r.Any()) // the parent's leader has yet to notice
			} else {
				r.awaitSplit()
			}
			r.stopping = false
			r.every(20*time.Millisecond, func() {
				for _, m := range r.InService() {
					cut, first := r.nodes[m.Process].Control.KnownCut(), len(r.topologies[0].Groups)
					if len(cut) > first && slices.Contains(cut[first:], 0) {
						r.World.Failf("the cut %v has a child from before its split", cut)
					}
				}
			})
			r.overrideTwoLost()
			r.stopClients()
			r.Must(r.read(r.Any(), r.Any(), 0))
			r.Await(recoveryLimit, func() error {
				if r.topology().Splitting {
					return errors.New("the split has not ended")
				}
				return r.settled()
			})
			r.requireService()
		})
	})
}
