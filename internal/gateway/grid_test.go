package gateway

import (
	"math"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

func TestGridChartsOfAwkwardSeriesEqualReference(t *testing.T) {
	for seed := range uint64(300) {
		w := newWorld(seed, 1+int(seed%9), 1+int(seed%5))
		s := w.addAwkward("a")
		w.run(t, func() {
			for range 6 {
				req := awkward.Request(w.rng, s.t)
				req.Selectors, req.Grid, req.Points = []string{"a"}, true, max(req.Points, 4)
				if req.Method == chart.LTTB {
					req.Method = chart.LTTBTime
				}
				if g, ok := chart.GridOf(req.Method, req.Start, req.End, req.Points); ok && w.rng.IntN(2) == 0 {
					req.GapNanos = int64(min(g.Step, math.MaxInt64))
				}
				w.nodes[0].mustChart(req)
			}
		})
	}
}

func TestGapsOfAStepAddLittleToTheBillOfM4(t *testing.T) {
	w := newWorld(1, 3, 2)
	w.addWalks("a", 240, 2, 4000, 0)
	w.run(t, func() {
		req := request("a", 1500)
		req.Method, req.Grid, req.End = chart.M4, true, 8000
		req.GapNanos = int64(req.Drawn().Step)
		w.nodes[0].mustChart(req)
	})
}

func TestGridIsRefusedWhereItHasNoMeaning(t *testing.T) {
	w := newWorld(1, 3, 1)
	w.addWalks("a", 1, 2, 100, 10)
	refused := func(req *chart.Request) {
		req.Grid = true
		if _, _, err := w.nodes[0].chart(req); !cluster.Is(err, cluster.BadRequest) {
			w.Failf("%+v: got %v, want a bad request", req, err)
		}
	}
	w.run(t, func() {
		req := request("a", 1500)
		refused(req)
		req.Method, req.Points, req.Start = chart.M4, 1, -1
		refused(req)
	})
}
