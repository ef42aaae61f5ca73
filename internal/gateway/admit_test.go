package gateway

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAPlanThatIsOverBudgetIsPricedNextTime(t *testing.T) {
	const count = 3000
	w := newWorld(8, 3, 8)
	times, values := make([]int64, 3000), make([]float64, 3000)
	for i := range times {
		times[i] = int64(i)
	}
	for i := range count {
		w.add(fmt.Sprint("s", i), times, values, func(int) int { return -1 }, nil)
	}
	w.run(t, func() {
		w.nodes[0].do(func() {
			gw := w.nodes[0].gateway
			_, err := gw.Chart(asAdmin, &chart.Request{Scope: chart.Scope{Selectors: []string{chart.EverySeries}, End: 9000}, Method: chart.LTTB, Points: 3000})
			kinds := gw.costs.kinds.Values()
			if !cluster.Is(err, cluster.OverBudget) || len(kinds) != 1 || kinds[0].planned.Bytes < 64*count {
				w.Failf("after %v, the costs are %+v", err, kinds)
			}
		})
	})
}
