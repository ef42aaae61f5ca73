package gateway

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
)

func TestManyFormulasOfManyDevicesAreRefusedBeforeAllArePlanned(t *testing.T) {
	w := newWorld(1, 1, 1)
	for device := range 8000 {
		w.addClock("a", device, 1, 1)
	}
	req := &chart.Request{Scope: chart.Scope{End: 100}, Method: chart.LTTB, Points: 3}
	for i := range 256 {
		req.Derived = append(req.Derived, chart.Derived{Name: fmt.Sprint(i), Devices: everyDevice, Inputs: []chart.Input{{Field: "a"}}, Expr: formula.OfInput(0)})
	}
	w.run(t, func() {
		w.nodes[0].do(func() {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := w.nodes[0].gateway.Chart(asAdmin, req)
			runtime.ReadMemStats(&after)
			if took := after.TotalAlloc - before.TotalAlloc; !cluster.Is(err, cluster.OverBudget) || took > 2*chart.BudgetBytes {
				w.Failf("got %v after %d MiB had been allocated", err, took>>20)
			}
		})
	})
}
