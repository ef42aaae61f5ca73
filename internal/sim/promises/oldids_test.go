package promises

import (
	"maps"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

func TestARestoredClusterKnowsTheDeletesFromBeforeClaims(t *testing.T) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		var files map[string]string
		d := chart.Deletion{Selectors: []string{anySeries}, ID: "x", Digest: 1}
		old := func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1, release: cluster.FirstVersion} }
		made := simulateShape(seed, old, func(r *rig) {
			r.writeAged()
			_, err := r.deleteVia(r.Any(), d)
			r.Must(err)
			r.roll(r.Machines, cluster.NewestVersion)
			r.requireVersion(cluster.NewestVersion)
			r.writeAged()
			_, err = r.act(backups.Request{Action: backups.Create}, recoveryLimit, ignoreProgress)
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
