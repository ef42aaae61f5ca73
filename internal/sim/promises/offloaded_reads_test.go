package promises

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sim"
)

func TestNeighbouringOffloadedSeriesShareTheirRequests(t *testing.T) {
	t.Parallel()
	const many, mostRequests = 600, 12
	sim.Replay(t, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1, filePoints: 1 << 20} }, func(r *rig) {
			one := r.ledger.series[0]
			r.ledger.series = nil
			for k := range many {
				one.Name = fmt.Sprintf("field%03d", k)
				r.ledger.series = append(r.ledger.series, one)
			}
			r.offloadHistory()
			scope := chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
			raw, _, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 1 << 12})
			r.Must(err)
			scope.Start, scope.End = sim.Epoch.Add(-history*3/4).UnixNano()+1, sim.Epoch.Add(-history/4).UnixNano()
			cold := func(name string, exact func() bool) {
				r.restartCold(r.Machines...)
				r.Await(recoveryLimit, r.ready)
				calls := 0 // each has two legs
				r.stores.Around = func(*sim.Machine, string) { calls++ }
				if ok := exact(); !ok || len(raw) != many || calls == 0 || calls > 2*mostRequests {
					r.World.Failf("%s of %d series took %d requests; exact: %v", name, len(raw), calls/2, ok)
				}
			}
			for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4} {
				cold(string(method), func() bool {
					req := chart.Request{Scope: scope, Method: method, Points: 10}
					lines, _, err := r.chart(r.Any(), req)
					return err == nil && slices.EqualFunc(lines, r.expected(req, raw), sameLine)
				})
			}
			cold("a fold", func() bool { return r.checkFold(r.Any(), chart.AggregateRequest{Scope: scope}, raw) == nil })
		})
	}, 1, 2, 4) // the last one draws a fold that first counts the points
}
