package promises

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// A node's slices are put back from a copy, and the power fails as soon as it is ready.
func TestAReadyNodeHasSyncedItsSlices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			_, holders, _ := r.oneSlice()
			m := holders[0]
			m.Kill()
			fs := m.Disk.Mount(r.World.Main())
			for _, path := range slicesOn(m) {
				old, err := fs.Open(path)
				r.Must(err)
				file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
				r.Must(err)
				_, err = io.Copy(file, old)
				r.Must(err)
			}
			m.Start()
			r.awaitReadyClosely(m)
			m.Kill()
			m.Disk.LosePower()
			if path := damagedSlice(m); path != "" {
				r.Must(fmt.Errorf("node %d was ready, and the power loss took %s", m.ID, path))
			}
		})
	})
}

// A node misses writes and a seal while it is paused or cut off. It is ready again only once it has both.
func TestANodeThatWasAwayIsNotReadyAtOnce(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 4} }, func(r *rig) {
			r.deadAfter = time.Hour
			r.roll(r.Machines, 0)
			m, other := r.Machines[2], r.Machines[0]
			if seed%2 == 0 {
				m.Process.Pause()
			} else {
				m.Isolate()
			}
			for range 40 {
				r.writeSome()
			}
			r.Must(r.on(other, requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			r.Sleep(time.Minute)
			cut, files := r.nodes[other.Process].Control.KnownCut(), slicesOn(other)
			m.Process.Resume()
			r.Network.Heal()
			r.awaitReadyClosely(m)
			for g, index := range cut {
				if applied := r.nodes[m.Process].Host.Status(cluster.GroupID(g)).Applied; applied < index {
					r.Must(fmt.Errorf("node %d is ready at entry %d of %d in group %d", m.ID, applied, index, g))
				}
			}
			for _, path := range files {
				if slices.Contains(slicesOn(other), path) && !slices.Contains(slicesOn(m), path) {
					r.Must(fmt.Errorf("node %d is ready without %s", m.ID, path))
				}
			}
		})
	})
}

// A node hears the control leader, but not the leader of one of its groups.
func TestANodeThatFallsBehindIsNotReady(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 3, windows: 4} }, func(r *rig) {
			r.Sleep(10 * time.Second) // the leads spread
			host := r.nodes[r.Machines[0].Process].Host
			control := host.Status(cluster.ControlGroup).Leader
			var others []*sim.Machine
			for _, m := range r.Machines {
				if m.ID != control {
					others = append(others, m)
				}
			}
			r.Network.Cut(others[0].ID, others[1].ID)
			r.Network.Cut(others[1].ID, others[0].ID)
			r.every(100*time.Millisecond, r.writeSome)
			for range 3 {
				cut := r.nodes[r.Machines[control-1].Process].Control.KnownCut()
				r.Sleep(15 * time.Second)
				for _, m := range others {
					for g, index := range cut {
						if r.nodes[m.Process].Host.Status(cluster.GroupID(g)).Applied < index && r.readyNode(m) == nil {
							r.Must(fmt.Errorf("node %d is ready, and 15 s behind in group %d", m.ID, g))
						}
					}
				}
			}
			r.stopClients()
			r.Network.Heal()
			r.Await(recoveryLimit, r.settled)
		})
	})
}

// While one node grows to three, neither the status nor the newcomers may say that a disk can be lost.
func TestGreenMeansThreeVoters(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 1, groups: 8, windows: 2} }, func(r *rig) {
			first := r.Machines[0]
			for range 2 {
				op := operator{rig: r, joining: true}
				r.Await(recoveryLimit, op.finish)
			}
			for green, ready, until := false, false, r.World.Now()+recoveryLimit; !green || !ready; r.Sleep(time.Millisecond) {
				r.Must(r.on(first, requestLimit, func(ctx context.Context, n *node.Node) error {
					green = len(n.Status(ctx).Problems) == 0
					return nil
				}))
				ready = r.readyNode(r.Machines[1]) == nil && r.readyNode(r.Machines[2]) == nil
				for _, group := range r.topology().GroupIDs() {
					voters := 0
					for _, m := range r.Machines {
						if n := r.nodes[m.Process]; n != nil && slices.Contains(n.Host.Status(group).Voters, m.ID) {
							voters++
						}
					}
					if voters < cluster.Copies && (green || ready) || r.World.Now() > until {
						r.Must(fmt.Errorf("group %d has %d voters; green: %v, ready: %v", group, voters, green, ready))
					}
				}
			}
		})
	})
}

// simulateHistory begins with many sealed slices, on nodes that then read slowly.
func simulateHistory(seed uint64, nodes int, main func(*rig)) sim.Result {
	return simulateShape(seed, func(*sim.World) shape { return shape{nodes: nodes, groups: 1, windows: 24} }, func(r *rig) {
		for range 60 {
			r.writeSome()
		}
		r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
		r.Sleep(time.Minute)
		r.Await(recoveryLimit, r.settled)
		for _, m := range r.Machines {
			m.Disk.Reads.Latency = 200 * time.Millisecond
		}
		main(r)
	})
}

func (r *rig) requireAllSlicesWhenReady(m, source *sim.Machine) {
	r.awaitReadyClosely(m)
	if has, all := len(slicesOn(m)), len(slicesOn(source)); has < all || all == 0 {
		r.Must(fmt.Errorf("node %d is ready with %d of %d slices", m.ID, has, all))
	}
}

func TestAJoinerIsNotReadyBeforeItHasTheSlices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateHistory(seed, 1, func(r *rig) {
			for range 2 {
				r.requireAllSlicesWhenReady(r.join(), r.Machines[0])
			}
		})
	})
}

// While one node of three counts as dead, the manifest names only the other two.
func TestADeadNodesReplacementIsNotReadyBeforeItHasTheSlices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateHistory(seed, 3, func(r *rig) {
			m := r.Machines[2]
			m.Kill()
			r.awaitLayout(func(t *cluster.Topology) bool { return t.Node(m.ID).State == cluster.Dead })
			r.Sleep(time.Minute)
			putBack(m, r.World.NewDisk())
			r.requireAllSlicesWhenReady(m, r.Machines[0])
		})
	})
}

// The joiners cannot wait for a dead node's files, so it waits for them when it is back.
func TestTheOnlyHolderOfSlicesIsNotReadyUntilTheyAreCopied(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateHistory(seed, 1, func(r *rig) {
			first := r.Machines[0]
			first.Disk.Reads.Latency = 3 * time.Second
			r.join()
			r.join()
			r.awaitLayout(func(t *cluster.Topology) bool { return len(t.Control.Replicas) == 3 && len(t.Groups[0].Replicas) == 3 })
			r.Sleep(5 * time.Second)
			first.Kill()
			r.Sleep(r.deadAfter + 30*time.Second)
			first.Disk.Reads.Latency = 0
			r.Network.MinDelay, r.Network.MaxDelay = 50*time.Millisecond, 60*time.Millisecond
			first.Start()
			r.awaitReadyClosely(first)
			for path, holders := range r.sliceHolders() {
				if len(holders) < 2 {
					r.World.Failf("the first node is ready with the only copy of %s", path)
				}
			}
		})
	})
}

func TestAFullJoinerHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateHistory(seed, 1, func(r *rig) {
			full := r.join()
			full.Disk.Capacity = full.Disk.Used() + 15<<20 // just under the least reserve
			r.requireAllSlicesWhenReady(r.join(), r.Machines[0])
		})
	})
}

// Seed 9741: a leader that woke from a pause told a node with an empty disk that it lacked no file. The node
// said that it was ready, so the operator went on to the only other copy.
func TestReadyNodeHasItsSlices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 10, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.Sleep(5 * time.Second)
			stale := r.Machines[r.topologies[0].Groups[0].Replicas[0]-1]
			first, second := r.Machines[stale.ID%3], r.Machines[(stale.ID+1)%3]
			stale.Process.Pause()
			for range 20 {
				r.Must(r.write(first, r.newPoints()))
			}
			r.Must(r.on(first, requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			for _, m := range []*sim.Machine{first, second} {
				m.Kill()
				m.Disk = r.World.NewDisk()
				m.Start()
				r.Sleep(200 * time.Millisecond)
				stale.Process.Resume()
				for deadline := r.World.Now() + 10*time.Second; !r.Repaired(m); {
					if r.World.Now() > deadline {
						r.World.Failf("node %d cannot restore its slices", m.ID)
					}
					r.Sleep(time.Millisecond)
				}
			}
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}
