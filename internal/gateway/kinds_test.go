package gateway

import (
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// The harness' replicas know no kinds, like those of release 0.5.0.
func TestNoOlderNodeIsAskedForText(t *testing.T) {
	w := newWorld(1, 3, 2)
	w.topo.ClusterVersion = cluster.OldestVersion
	w.addAwkward("a")
	scope := request("a", 0).Scope
	scope.Kinds = series.OnlyText
	w.run(t, func() {
		w.nodes[0].do(func() {
			gw := w.nodes[0].gateway
			if _, names, err := gw.Series(t.Context(), &scope, 10); err != nil || len(names) > 0 {
				w.Failf("the look-up gave %v, %v", names, err)
			}
			got, err := gw.Aggregate(t.Context(), &chart.AggregateRequest{Scope: scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.Count)}})
			if err != nil || len(got.Rows) > 0 {
				w.Failf("the aggregate gave %v, %v", got, err)
				return
			}
			got.Release()
		})
	})
}
