package gateway

import (
	"math"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// An older node leaves a slow series out of the windows that it only passes through.
func TestAGroupsWeightedMeanWaitsForTheUpgrade(t *testing.T) {
	w := newWorld(1, 3, 2)
	w.addWalks("a", 2, 2, 100, 500)
	w.topo.ClusterVersion = cluster.Release4
	w.run(t, func() {
		for _, apart := range []bool{false, true} {
			_, err := w.nodes[0].fold(&fold.Request{
				Scope: chart.Scope{Selectors: []string{"a"}, Start: math.MinInt64, End: math.MaxInt64},
				Spec:  fold.Spec{Windows: chart.Windows{Every: 1000}, Apart: apart, Reducers: fold.ReducersOf(chart.SetOf(chart.TimeWeightedMean))},
			})
			if cluster.Is(err, cluster.BadRequest) == apart || apart && err != nil {
				w.Failf("with Apart %v: %v", apart, err)
			}
		}
	})
}
