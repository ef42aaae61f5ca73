package promises

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

func TestNoNodeOfACellKeepsASeriesThatSkipsWindows(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		size := shape{nodes: []int{12, 18}[seed%2], groups: 12, windows: 2, filePoints: 1 << 20, placeBy: "turbine"}
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			var ballast batch.Builder // or evening out the disks would spread the series
			for d := range 2400 {
				at := sim.Epoch.Add(-1000 * time.Hour)
				ballast.AddColumn(device(100+d), "ballast", []int64{at.UnixNano(), at.Add(time.Hour).UnixNano()}, []float64{1, 2}, 0)
			}
			r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.Writer.Write(ctx, ballast.Split(size.groups))
				return err
			}))
			r.sealVia(r.Any())
			r.Sleep(time.Minute)
			others := r.sliceHolders()
			of, at := r.someSeries(), sim.Epoch.Add(-r.World.Between(0, 2*time.Hour))
			var points []point
			for range placement.LongSeries + r.World.Rand.IntN(3) {
				at = at.Add(-time.Duration(2+2*r.World.Rand.IntN(3)) * cluster.SpanStep * time.Hour)
				points = append(points, point{key{of, at.UnixNano()}, 1})
			}
			r.Must(r.write(r.Any(), points))
			r.sealVia(r.Any())
			r.Sleep(2 * time.Minute)
			r.Await(recoveryLimit, r.settled)
			for _, m := range r.Machines {
				if own := slices.DeleteFunc(slicesOn(m), func(path string) bool { return others[path] != nil }); len(own) >= len(points) {
					r.Must(fmt.Errorf("node %d has all %d slices of the series", m.ID, len(points)))
				}
			}
			if away := r.topology().Cells.Away; len(away) > 2 {
				r.Must(fmt.Errorf("%d windows have left their cell for one series", len(away)))
			}
			if got := r.countVia(r.Any()); got != int64(ballast.Points()+len(points)) {
				r.Must(fmt.Errorf("the cluster has %d points", got))
			}
		})
	})
}
