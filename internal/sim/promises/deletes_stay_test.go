package promises

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The leaders that deleted restart, and so no longer know what or when.
func TestAWriteWhoseSenderLeftUndoesNoDeleteOfAnEarlierLeader(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			const devices = 12
			gateway := r.Machines[0]
			writeAll := func(arrived time.Duration) {
				for d := range devices {
					var builder batch.Builder
					builder.AddColumn(device(d), "power", []int64{sim.Epoch.UnixNano()}, []float64{1}, 0)
					_ = r.on(gateway, time.Minute, func(_ context.Context, n *node.Node) error { // the count tells
						_, err := r.writeInLine(gateway, n, door.Sender{Arrived: arrived, Left: func() bool { return true }}, builder.Split(r.modulus(gateway)))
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

// The leaders that deleted are gone, and their successors have only the log to tell them what was deleted.
func TestAWriteWhoseSenderLeftOutlivesAnEarlierLeadersDeleteOfOtherPoints(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			const devices = 12
			gateway := r.Machines[0]
			r.Sleep(5 * time.Second)
			from := door.Sender{Arrived: gateway.Process.Now(), Left: func() bool { return true }}
			r.Must(r.on(r.Machines[1], time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.Leaders.Delete(ctx, &chart.Deletion{Selectors: []string{"wind"}, Start: math.MinInt64, End: math.MaxInt64}, nil)
				return err
			}))
			r.Machines[1].Kill()
			r.Sleep(10 * time.Second)
			for _, name := range []string{"wind", "power"} {
				for d := range devices {
					var builder batch.Builder
					builder.AddColumn(device(d), name, []int64{sim.Epoch.UnixNano()}, []float64{1}, 0)
					r.Must(r.on(gateway, time.Minute, func(_ context.Context, n *node.Node) error {
						_, err := r.writeInLine(gateway, n, from, builder.Split(r.modulus(gateway)))
						if name == "power" {
							return err
						} else if !door.IsOvertaken(err) {
							return fmt.Errorf("a write of the deleted series got %w", err)
						}
						return nil
					}))
				}
			}
			r.requirePoints(devices, "after writes of another series")
		})
	})
}

// The gateway no longer knows a cut from the write's arrival, but the leader has led since before it.
func TestAnOldDeleteDropsNoWriteWhoseSenderLeft(t *testing.T) {
	t.Parallel()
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
			r.Must(r.on(gateway, time.Minute, func(_ context.Context, n *node.Node) error {
				_, err := r.writeInLine(gateway, n, from, builder.Split(r.modulus(gateway)))
				return err
			}))
		})
	})
}
