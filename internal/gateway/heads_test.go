package gateway

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/cache"
)

// write stores an unsealed point, or changes one.
func (s *stored) write(t int64, v float64) {
	put := func(times []int64, values []float64) ([]int64, []float64) {
		times, values = slices.Clone(times), slices.Clone(values)
		at, found := slices.BinarySearch(times, t)
		if found {
			values[at] = v
			return times, values
		}
		return slices.Insert(times, at, t), slices.Insert(values, at, v)
	}
	s.t, s.v = put(s.t, s.v)
	s.view.T, s.view.V = put(s.view.T, s.view.V)
}

func TestOnlyNewUnsealedPointsTravel(t *testing.T) {
	w, gateway := farFromGateway(1, 1, 2000, 1500)
	s := w.stored[0]
	w.run(t, func() {
		req := request("a", 4000) // every point shows
		gateway.watch(req, 5)
		for i := range int64(5) {
			s.write(3600+10*i, float64(i))
			if cost := gateway.watch(req, 1); cost.MovedBytes > 500 || cost.Requests != 2 {
				w.Failf("one more point cost %+v", cost)
			}
		}
		// A late point changes the count. Another value can come only after an override.
		for _, late := range []int64{3605, 2500} {
			s.write(late, 1e6)
			if cost := gateway.watch(req, 4); cost.MovedBytes > 500 {
				w.Failf("the gateway did not get over the point at %d: %+v", late, cost)
			}
		}
	})
}

func TestHeadsAreRightForAnyRangeAndWrite(t *testing.T) {
	w, gateway := farFromGateway(3, 2, 200, 300)
	h := gateway.gateway.cfg.Caches.Heads
	w.run(t, func() {
		for i := range int64(600) {
			h.Limit = 1 << 20
			if i/100%2 == 1 {
				h.Limit = 9000 // room for one
			}
			if w.rng.IntN(2) == 0 {
				w.stored[w.rng.IntN(3)].write(700+4*i-w.rng.Int64N(1+4*i)>>w.rng.IntN(12), float64(i))
			}
			req := request("a", 4+w.rng.IntN(1000))
			req.Method = []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4}[w.rng.IntN(3)]
			if w.rng.IntN(3) == 0 {
				req.Start = w.rng.Int64N(700 + 4*i)
				req.End = req.Start + 1 + w.rng.Int64N(1000)
			}
			gateway.mustChart(req)
			if i%100 == 99 && (h.Size() > h.Limit || h.Size() == 0) {
				w.Failf("the heads take %d bytes of %d", h.Size(), h.Limit)
			}
		}
	})
}

func TestARequestNamesOnlySoManyHeads(t *testing.T) {
	w, gateway := farFromGateway(cache.HeadsPerGroup+20, 0, 0, 10)
	w.run(t, func() {
		gateway.watch(request("a", 100), 3)
		if len(gateway.gateway.cfg.Caches.Heads.Spans(0)) != cache.HeadsPerGroup {
			w.Failf("the gateway wants %d heads", len(gateway.gateway.cfg.Caches.Heads.Spans(0)))
		}
	})
}
