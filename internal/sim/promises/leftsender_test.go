package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The leaders that deleted restart, and so no longer know what or when.
func TestAWriteWhoseSenderLeftUndoesNoDeleteOfAnEarlierLeader(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			const devices = 12
			gateway := r.Machines[0]
			writeAll := func(arrived time.Duration) {
				for d := range devices {
					var builder batch.Builder
					builder.AddColumn(device(d), "power", []int64{sim.Epoch.UnixNano()}, []float64{1}, 0)
					_ = r.on(gateway, time.Minute, func(ctx context.Context, n *node.Node) error { // the count tells
						_, err := n.Door.Write(ctx, door.Sender{Arrived: arrived, Left: func() bool { return true }}, builder.Split(r.modulus(gateway)))
						return err
					})
				}
			}
			arrived := gateway.Process.Now()
			r.deleteAllVia(r.Machines[1])
			for _, m := range r.Machines[1:] {
				putBack(m, m.Disk)
				r.Await(recoveryLimit, r.ready)
				r.Sleep(10 * time.Second)
			}
			corrected := gateway.Process.Now()
			writeAll(arrived)
			r.requirePoints(0, "after writes from before the delete")
			writeAll(corrected)
			r.requirePoints(devices, "after writes from after the delete")
		})
	})
}

// The gateway no longer knows a cut from the write's arrival, but the leader has led since before it.
func TestAnOldDeleteDropsNoWriteWhoseSenderLeft(t *testing.T) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			gateway := r.Machines[0]
			r.deleteAllVia(gateway)
			for _, m := range r.Machines {
				putBack(m, m.Disk)
				r.Await(recoveryLimit, r.ready)
			}
			r.Sleep(5 * time.Minute) // the leads settle
			from := door.Sender{Arrived: gateway.Process.Now(), Left: func() bool { return true }}
			r.Sleep(5 * time.Minute)
			var builder batch.Builder
			builder.AddColumn(device(0), "power", []int64{sim.Epoch.UnixNano()}, []float64{1}, 0)
			r.Must(r.on(gateway, time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.Door.Write(ctx, from, builder.Split(r.modulus(gateway)))
				return err
			}))
		})
	})
}
