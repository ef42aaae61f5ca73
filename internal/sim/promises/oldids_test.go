package promises

import (
	"context"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/leaders/leaderstest"
)

func TestARestoredClusterKnowsTheDeletesFromBeforeClaims(t *testing.T) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		var files map[string]string
		d := chart.Deletion{Selectors: []string{anySeries}, Start: math.MinInt64, End: math.MaxInt64, ID: "x", Digest: 1}
		old := func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1} }
		made := simulateShape(seed, old, func(r *rig) {
			r.writeAged()
			r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := leaderstest.DeleteUnclaimed(ctx, n.Leaders, &d)
				return err
			}))
			r.requirePoints(0, "after the delete")
			r.writeAged()
			_, err := r.act(backups.Request{Action: backups.Create}, recoveryLimit, ignoreProgress)
			r.Must(err)
			files = r.storedFiles()
		})
		if made.Err != nil {
			return made
		}
		return simulate(seed+1000, []int{1, 3}, func(r *rig) {
			for _, name := range slices.Sorted(maps.Keys(files)) {
				r.storeFile(name, files[name])
			}
			_, err := r.act(backups.Request{Action: backups.Restore}, recoveryLimit, ignoreProgress)
			r.Must(err)
			if _, err := r.deleteVia(r.Any(), d); !cluster.Is(err, cluster.BadRequest) {
				r.World.Failf("the repeat got %v", err)
			}
			r.requirePoints(agedSeries*agedDays, "after the repeat")
		})
	})
}
