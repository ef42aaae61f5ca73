package promises

import (
	"context"
	"fmt"
	"math"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// requireType writes an integer through the first node, and asks the last for its series' type.
func (r *rig) requireType(name string, t int64, want series.Type) {
	var b batch.Builder
	b.AddTyped(series.Series{Name: name, Device: series.NewDevice(map[string]string{"id": "1"})}, series.Integer, []int64{t}, []float64{8}, 0)
	r.Must(r.on(r.Machines[0], requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.Split(n.Control.Homes().Modulus()))
		return err
	}))
	r.Must(r.on(r.Machines[len(r.Machines)-1], requestLimit, func(ctx context.Context, n *node.Node) error {
		scope := &chart.Scope{Selectors: []string{name}, End: math.MaxInt64, Reduce: chart.Reduction{Types: true}}
		_, found, err := n.Query.Series(ctx, scope, 9)
		if err == nil && (len(found) != 1 || found[0].Name != name+want.Mark()) {
			err = fmt.Errorf("got %q, want one %v series", found, want)
		}
		return err
	}))
}

func TestNoTypeIsLoggedUntilEveryNodeKnowsTypes(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1, release: cluster.Version4} }, func(r *rig) {
			r.roll(r.Machines[:2], cluster.NewestVersion)
			r.requireType("before", 1, series.Float)
			r.roll(r.Machines[2:], cluster.NewestVersion)
			r.requireVersion(cluster.NewestVersion)
			r.requireType("before", 2, series.Float)
			r.requireType("after", 2, series.Integer)
		})
	})
}
