package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The clusters of TestSimulation are too small to have a choice of holders.
func TestDisksAreEvenedOutUnderFaults(t *testing.T) {
	totals := sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 12, groups: 2, windows: 24} }, func(r *rig) {
			for range 60 {
				r.writeSome()
			}
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			r.every(300*time.Millisecond, r.readSome)
			r.Sleep(5 * time.Second)
			r.Torment(sim.Plan{For: 15 * time.Second, LoseData: true, Moments: []string{"repair.Weigh", "holder.Pull", "control.Propose"}})
			r.stopClients()
			r.Sleep(20 * time.Second)
			r.Await(recoveryLimit, r.settled)
			r.Counts["exceptions"] += len(r.nodes[r.Any().Process].Control.Topology().Exceptions)
			r.requireService()
		})
	})
	if totals["seeds"] >= 3 && totals["exceptions"] == 0 {
		t.Error("no file was moved to even out the disks")
	}
}
