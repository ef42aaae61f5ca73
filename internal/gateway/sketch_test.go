package gateway

import (
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestSparseSeriesTakeOneRoundToWalk(t *testing.T) {
	for perSlice, sparse := range map[int]bool{1000: true, 10_000: false} {
		w := newWorld(1, 40, 1)
		w.addWalks("a", 2, 13, perSlice, 200)
		w.run(t, func() {
			// Both resolve, and lttb counts.
			for method, rounds := range []int{3, 2} {
				req := request("a", 300)
				req.Method, req.Start, req.End = []chart.Method{chart.LTTB, chart.LTTBTime}[method], int64(perSlice/3), int64(13*perSlice+200)
				if cost, _ := w.nodes[0].mustChart(req); sparse != (cost.Rounds == rounds) || cost.MovedBytes > cost.ReservedBytes {
					w.Failf("%s of %d points a slice cost %+v", req.Method, perSlice, cost)
				}
			}
			w.checkIdle()
		})
	}
}

// A plan takes a run's points to be evenly spread, so a range may hold far more of them than it expects.
func TestASeriesThatOnlySeemsSparseIsSampledWhereItLies(t *testing.T) {
	w := newWorld(1, 40, 1)
	const dense = 20_000
	times, values := []int64{0}, []float64{0}
	for i := range dense + 100 {
		times, values = append(times, 1e9+int64(i)), append(values, float64(w.rng.IntN(1000)))
	}
	w.add("a", times, values, func(i int) int { return i / dense }, func(file int) []cluster.NodeID { return []cluster.NodeID{cluster.NodeID(10 + file)} })
	w.run(t, func() {
		req := request("a", 300)
		req.Start, req.End = 1e9, 2e9
		if cost, _ := w.nodes[0].mustChart(req); cost.Rounds <= 2 || cost.MovedBytes > dense {
			w.Failf("the chart cost %+v", cost)
		}
	})
}
