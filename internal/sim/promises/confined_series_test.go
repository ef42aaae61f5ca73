package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

func TestNoNodeOfACellKeepsASeriesThatSkipsWindows(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		size := shape{nodes: []int{12, 15, 18}[seed%3], groups: 6, windows: 2, placeBy: "turbine"}
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			of, at := r.someSeries(), sim.Epoch.Add(-r.World.Between(0, 2*time.Hour))
			var points []point
			for range placement.LongSeries + r.World.Rand.IntN(3) {
				at = at.Add(-time.Duration(2+2*r.World.Rand.IntN(3)) * time.Hour)
				points = append(points, point{key{of, at.UnixNano()}, 1})
			}
			r.Must(r.write(r.Any(), points))
			r.sealVia(r.Any())
			r.Sleep(2 * time.Minute)
			r.Await(recoveryLimit, r.settled)
			for _, m := range r.Machines {
				if sliceFiles(m) >= len(points) {
					r.Must(fmt.Errorf("node %d has all %d slices of the series", m.ID, len(points)))
				}
			}
			if away := r.topology().Cells.Away; len(away) > 2 {
				r.Must(fmt.Errorf("%d windows have left their cell for one series", len(away)))
			}
			r.Must(r.read(r.Any(), r.Any(), 0))
		})
	})
}
