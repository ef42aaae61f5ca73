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
