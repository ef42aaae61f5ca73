package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The rule comes while each leader is in a round of expiry for another, and waits for one replica to tell the time.
func TestANewRuleTakesAllThatWasDueWhenItWasSet(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			const points, tick, keep = 4000, 25 * time.Millisecond, time.Hour
			gateway, slow := r.Machines[0], r.Machines[1+seed%2]
			first := gateway.Process.Wall().Add(-keep)
			times := make([]int64, points)
			for i := range times {
				times[i] = first.Add(time.Duration(i) * tick).UnixNano()
			}
			var builder batch.Builder
			builder.AddColumn(device(0), "power", times, make([]float64, points), 0)
			r.Must(r.on(gateway, time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.Writer.Write(ctx, builder.Split(r.modulus(gateway)))
				return err
			}))
			for _, m := range r.Machines {
				m.Process.Skew = 0
			}
			slow.Net.OnCall = func(method string) {
				if method == "home.Clock" {
					slow.Process.Sleep(900 * time.Millisecond)
				}
			}
			wait := r.aside(func() { r.Must(r.changeRules(gateway, keepFor(1, "wind"))) })
			r.Sleep(r.World.Between(200*time.Millisecond, 800*time.Millisecond))
			due := int64(gateway.Process.Wall().Add(-keep).Sub(first) / tick)
			r.Must(r.changeRules(gateway, admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: "power", Keep: keep}}))
			if gone := points - r.countVia(gateway); gone < due || gone == points {
				r.World.Failf("%d of %d points have gone, and %d were due before the rule was set", gone, points, due)
			}
			wait()
		})
	})
}
