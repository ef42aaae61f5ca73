package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
)

// A rename takes all that it knows of time from this look-up, which here goes through the node whose clock is wrong.
func TestAWrongClockThatTheCommandSharesDecidesNothing(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.enforce([]cluster.RetentionRule{{Selector: "power", KeepNanos: int64(time.Hour)}})
		for i, wrong := range r.Machines {
			for _, skew := range []time.Duration{time.Hour, -time.Hour} {
				wrong.Process.Skew = skew
				r.Sleep(2 * time.Minute)
				var kept *admin.Kept
				r.Must(r.on(wrong, time.Minute, func(ctx context.Context, n *node.Node) (err error) {
					kept, err = n.LookUpRetention(ctx, admin.RetentionLookup{Series: []admin.NamedSeries{{Name: "power"}, {Name: "wind"}}})
					return err
				}))
				lag := r.Machines[(i+1)%len(r.Machines)].Process.Wall().Sub(time.Unix(0, kept.Reached))
				if lag < 0 || lag > 90*time.Second || kept.Keep[0] != int64(time.Hour) || kept.Keep[1] != 0 {
					r.World.Failf("with a clock that is off by %v, the answer lags by %v and keeps %v", skew, lag, kept.Keep)
				}
			}
			wrong.Process.Skew = 0
		}
	})
}
