package promises

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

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
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateHistory(seed, 1, func(r *rig) {
			full := r.join()
			full.Disk.Capacity = full.Disk.Used() + 15<<20 // just under the least reserve
			r.requireAllSlicesWhenReady(r.join(), r.Machines[0])
		})
	})
}
