package promises

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// All clocks were a year ahead. Whoever leads after that, and whoever missed the reset, live points are held back or stored.
func TestClosedTimesOutlastLeadersAndEndWithAReset(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			const devices = 8
			gateway := r.Machines[0]
			skewAll := func(skew time.Duration) {
				for _, m := range r.Machines {
					m.Process.Skew = skew
				}
			}
			writeLive := func(name string, heldBack bool, when string) {
				for d := range devices {
					var builder batch.Builder
					builder.AddColumn(device(d), name, []int64{sim.Epoch.UnixNano()}, []float64{1}, 0)
					r.Must(r.on(gateway, time.Minute, func(ctx context.Context, n *node.Node) error {
						outcomes, err := n.Writer.Write(ctx, builder.Split(r.modulus(gateway)))
						if heldBack && cluster.Is(err, cluster.Overloaded) || !heldBack && err == nil && len(outcomes[0].TooOld) == 0 {
							return nil
						}
						return fmt.Errorf("%s, a live point got %v and %w", when, outcomes, err)
					}))
				}
			}
			skewAll(365 * 24 * time.Hour)
			r.Must(r.changeRules(gateway, admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: 24 * time.Hour}}))
			skewAll(0)
			writeLive("power", true, "just after the step")
			for _, m := range r.Machines[1:] {
				putBack(m, m.Disk)
				r.Await(recoveryLimit, r.ready)
				skewAll(0)
				r.Sleep(70 * time.Second)
				writeLive("power", true, "after a restart")
			}
			r.Machines[1].Kill()
			r.Sleep(10 * time.Second)
			r.Must(r.changeRules(gateway, admin.RetentionChange{Reset: true}))
			writeLive("power", false, "after the reset")
			r.Machines[1].Start()
			r.Await(recoveryLimit, r.ready)
			r.Machines[2].Kill()
			r.Sleep(70 * time.Second)
			writeLive("wind", false, "with a node that missed the reset")
			r.Machines[2].Start()
			r.Await(recoveryLimit, r.ready)
			r.requirePoints(2*devices, "in the end")
		})
	})
}
