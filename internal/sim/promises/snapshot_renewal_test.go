package promises

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node"
)

func TestARenewedSnapshotOutlivesItsTime(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.writeSome()
		scope := chart.Scope{Selectors: []string{anySeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
		_, token, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 10})
		r.Must(err)
		scope.Snapshot = token
		for range 20 {
			r.writeSome()
			r.Sleep(r.homeTuning.FloorDelay / 3)
			r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Query.Renew(ctx, &scope) }))
		}
		_, _, err = r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 10})
		r.Must(err)
	})
}
