package promises

import (
	"context"
	"fmt"
	"math"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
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
