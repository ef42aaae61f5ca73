package gateway

import (
	"math"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/fold"
)

func TestSeriesThatTakeTurnsAreOneLineHoweverTheyAreStored(t *testing.T) {
	for seed := range uint64(60) {
		w := newWorld(seed, 1+int(seed%5), 1+int(seed%4))
		w.topo.ClusterVersion = cluster.NewestVersion
		const points, pace = 3000, 1000
		var times [3][]int64
		var values [3][]float64
		for i, mode := 0, 0; i < points; mode = (mode + 1 + w.rng.IntN(2)) % 3 {
			for end := min(i+5+w.rng.IntN(200), points); i < end; i++ {
				times[mode], values[mode] = append(times[mode], int64(i)*pace), append(values[mode], 800)
			}
		}
		for mode := range times {
			perFile := 1 + w.rng.IntN(400)
			w.add("a", times[mode], values[mode], func(i int) int { return i/perFile%9*(i/perFile/9+1) - 1 }, func(int) []cluster.NodeID { return w.someNodes() })
		}
		w.run(t, func() {
			req := &fold.Request{Scope: chart.Scope{Selectors: []string{"a"}, Start: math.MinInt64, End: math.MaxInt64}}
			req.Reducers = []fold.Reducer{{Op: fold.Integral, Arg: pace}}
			w.nodes[0].do(func() {
				got, err := w.nodes[0].gateway.Fold(t.Context(), req)
				if err != nil || got.Rows[0].Columns[0][0].V != 800*(points-1) {
					w.Failf("seed %d: got %v: %v", seed, got, err)
					return
				}
				got.Release()
			})
			for _, op := range []fold.Op{fold.Integral, "time_weighted_mean"} {
				req.Every, req.Reducers[0].Op = pace*(1+w.rng.Int64N(300)), op
				if _, err := w.nodes[0].fold(req); err != nil {
					w.Failf("seed %d: %v", seed, err)
				}
			}
		})
	}
}
