package promises

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func TestDeletesThatWaitForAStoreHoldUpNoSealAndNoRecentDelete(t *testing.T) {
	withOffloadedHistory(t, func(r *rig) {
		r.restartCold(r.Machines...)
		r.Await(recoveryLimit, r.settled)
		for _, s := range r.ledger.series {
			r.Must(r.write(r.Any(), []point{{key{s, sim.Epoch.Add(r.World.Now()).UnixNano()}, 1}}))
		}
		before, deleted := r.countVia(r.Any()), int64(0)
		deleteFrom := func(start time.Duration, dryRun bool, limit time.Duration) {
			r.Must(r.on(r.Any(), limit, func(ctx context.Context, n *node.Node) error {
				d := &chart.Deletion{Selectors: []string{anySeries}, Start: sim.Epoch.Add(start).UnixNano(), End: math.MaxInt64, DryRun: dryRun}
				done, err := n.Leaders.Delete(ctx, d, nil)
				if !dryRun {
					deleted += done.Points
				}
				return err
			}))
		}
		r.stores.Fault = sim.StoreHangs
		var waits []func()
		for _, dryRun := range []bool{false, true, true} {
			waits = append(waits, r.aside(func() { deleteFrom(-history*3/7, dryRun, time.Minute) }))
			r.Sleep(time.Second)
		}
		r.Must(r.on(r.Any(), 2*time.Second, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
		deleteFrom(0, false, 3*time.Second)
		if deleted > int64(len(r.ledger.series)) {
			r.World.Failf("the delete of history needed no store")
		}
		r.stores.Fault = sim.StoreWell
		for _, wait := range waits {
			wait()
		}
		if left := r.countVia(r.Any()); left != before-deleted {
			r.World.Failf("%d of %d points are left, and the deletes counted %d", left, before, deleted)
		}
	})
}
