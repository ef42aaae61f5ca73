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
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/leaders/leaderstest"
)

// The restored cluster has other groups, so the IDs have other owners.
func TestARestoredClusterKnowsItsSpentIDs(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		var (
			files   map[string]string
			deletes []chart.Deletion
		)
		of := func(groups int) func(*sim.World) shape {
			return func(*sim.World) shape { return shape{nodes: 1, groups: groups, windows: 1} }
		}
		made := simulateShape(seed, of(2), func(r *rig) {
			for _, id := range []string{"a", "b", "c", "d", "e", "f"} {
				d := chart.Deletion{Selectors: []string{anySeries}, ID: id, Digest: 1}
				_, err := r.deleteVia(r.Any(), d)
				r.Must(err)
				deletes = append(deletes, d)
			}
			r.writeAged()
			later := make([]leaders.DeleteID, 1<<16)
			for i := range later {
				later[i].ID.High = uint64(i)
			}
			r.Must(r.on(r.Any(), recoveryLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.AdoptDeleteIDs(ctx, later) }))
			_, err := r.act(backups.Request{Action: backups.Create}, recoveryLimit, ignoreProgress)
			r.Must(err)
			files = r.storedFiles()
		})
		if made.Err != nil {
			return made
		}
		return simulateShape(seed, of(3), func(r *rig) {
			for _, name := range slices.Sorted(maps.Keys(files)) {
				r.storeFile(name, files[name])
			}
			_, err := r.act(backups.Request{Action: backups.Restore}, recoveryLimit, ignoreProgress)
			r.Must(err)
			for _, d := range deletes {
				if _, err := r.deleteVia(r.Any(), d); !cluster.Is(err, cluster.BadRequest) {
					r.World.Failf("the repeat of %s got %v", d.ID, err)
				}
			}
			r.requirePoints(agedSeries*agedDays, "after the repeats")
		})
	})
}

func TestARestoredClusterKnowsTheDeletesFromBeforeClaims(t *testing.T) {
	t.Parallel()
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
