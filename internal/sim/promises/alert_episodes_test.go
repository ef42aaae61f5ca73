package promises

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The input b stops long before the episode begins.
func TestADeadDevicesLastEpisodeKeepsItsEnd(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		const file = `rules: [{name: hot, alert: {devices: '{_measurement="plant"}', when: a > b, holds: {a: 2h}, for: 1s}}]`
		want := map[int64]float64{modelHour(2): 1, modelHour(5): 0}
		r.put("b", 0, modelHour(0), 0, 5)
		r.put("a", 0, modelHour(0), time.Hour, 0, 0, 9, 9)
		r.applyRules(file)
		r.settlesAt("hot", want)
		r.keepFromHour(8)
		r.Sleep(3 * time.Minute) // until its values have gone
		r.applyRules(strings.Replace(file, "1s", "2s", 1))
		r.settlesAt("hot", want)
	})
}

// After the upgrade, any series may have lost points before the cut-off. So may the text of a, which has never had one.
func TestAnEpisodeFromBeforeAnUpgradesCutOffFollowsItsPoints(t *testing.T) {
	t.Parallel()
	old := func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1, release: cluster.Version7} }
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, old, func(r *rig) {
			r.put("a", 0, modelHour(0), time.Hour, 9, 9, 9, 9, 9, 0, 9, 9, 0)
			r.applyRules(hotRule)
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(5): 0, modelHour(6): 1, modelHour(8): 0})
			r.keepFromHour(2)
			r.roll(r.Machines, cluster.NewestVersion)
			r.requireVersion(cluster.NewestVersion)
			r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: modelHour(5), End: modelHour(6)})
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(8): 0})
		})
	})
}

// A cluster that 0.7.0 has restored may have lost points at any time before its upgrade.
func TestEpisodesFollowTheirPointsWhereNoLossWasRecorded(t *testing.T) {
	t.Parallel()
	old := func(*sim.World) shape { return shape{nodes: 1, groups: 1, windows: 1, release: cluster.Version7} }
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		var past storeHistory
		made := simulateShape(seed, old, func(r *rig) {
			r.put("a", 0, modelHour(0), 12*time.Hour, 9, 0, 9, 0)
			past.backUp(r, false)
		})
		if made.Err != nil {
			return made
		}
		return simulateShape(seed+1<<20, old, func(r *rig) {
			r.putStore(past[0].files)
			r.expect(true, backups.Request{Action: backups.Restore})
			r.applyRules(hotRule)
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(12): 0, modelHour(24): 1, modelHour(36): 0})
			r.roll(r.Machines, cluster.NewestVersion)
			r.requireVersion(cluster.NewestVersion)
			r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))

			r.put("a", 0, modelHour(3), 3*time.Hour, 0, 9, 0)
			r.put("a", 0, modelHour(21), 0, 9)
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(3): 0, modelHour(6): 1, modelHour(9): 0, modelHour(21): 1, modelHour(36): 0})

			// Nothing tells this delete from a loss once the rule begins anew.
			r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hot") })
			r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: modelHour(5), End: modelHour(10)})
			r.applyRules(hotRule)
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(3): 0, modelHour(6): 1, modelHour(9): 0, modelHour(21): 1, modelHour(36): 0})
		})
	})
}
