package gateway

import (
	"fmt"
	"math"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestHugeValuesThatCancelKeepTheBudget(t *testing.T) {
	if err := chartCancelling(t, 1e300); err != nil {
		t.Error(err)
	}
}

// These leave no gap among the digits of a sum.
func TestHugeValuesOfSeveralSizesThatCancel(t *testing.T) {
	if err := chartCancelling(t, 1e300, 1e250); err != nil {
		t.Error(err)
	}
}

// chartCancelling charts a tenth of the largest promised dashboard, and reports if that moves over a tenth of the budget.
// Most values are tiny. The others have one of some huge sizes, and either sign.
func chartCancelling(t *testing.T, huge ...float64) (excess error) {
	t.Helper()
	const slices, each = 400, 24
	w := newWorld(1, 16, 1)
	for range 20 {
		times, values := make([]int64, slices*each), make([]float64, slices*each)
		for i := range times {
			times[i], values[i] = int64(i+1), math.Ldexp(w.rng.Float64()-0.5, w.rng.IntN(900)-1000)
			if w.rng.IntN(4) == 0 {
				values[i] = math.Copysign(huge[w.rng.IntN(len(huge))], float64(w.rng.IntN(3))-0.5)
			}
		}
		w.add("a", times, values, func(i int) int { return i / each }, func(int) []cluster.NodeID { return w.someNodes() })
	}
	w.run(t, func() {
		for _, points := range []int{400, chart.DefaultPoints} {
			req := request("a", points)
			req.Timeout = chart.MaxTimeout
			cost, _ := w.nodes[0].mustChart(req)
			t.Logf("%d points: %.1f MiB in %d rounds", points, float64(cost.MovedBytes)/(1<<20), cost.Rounds)
			if cost.MovedBytes > chart.BudgetBytes/10 {
				excess = fmt.Errorf("20 series of %d points moved %d bytes", points, cost.MovedBytes)
			}
		}
	})
	return excess
}
