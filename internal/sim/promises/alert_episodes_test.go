package promises

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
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
