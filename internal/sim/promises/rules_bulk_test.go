package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/sim"
)

// So many points go straight into a slice, and no logged write has them.
func TestStatisticsFollowABulkWrite(t *testing.T) {
	t.Parallel()
	const points = 3000
	hour := sim.Epoch.Add(-4 * time.Hour).UnixNano()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 3} }, func(r *rig) {
			r.put("a", 0, hour, 0, 1)
			r.applyRules(hourlyRule)
			r.Await(time.Minute, r.hasPoints(sumsOf(0), map[int64]float64{hour: 1}))
			r.Sleep(time.Minute) // until no round is in doubt
			r.Must(r.rulesAre(r.Any(), rule.OK)())
			r.put("a", 0, hour+1, time.Millisecond, slices.Repeat([]float64{1}, points)...)
			r.Await(time.Minute, r.hasPoints(sumsOf(0), map[int64]float64{hour: 1 + points}))
		})
	})
}
