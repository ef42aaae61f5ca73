package gateway

import (
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/fold"
)

func TestSeriesThatTakeTurnsAreRefusedAndOthersAddUpHoweverTheyAreStored(t *testing.T) {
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
		farm := seed%2 == 0 // the last series is at work throughout
		if farm {
			times[2], values[2] = nil, slices.Repeat([]float64{800}, points)
			for i := range int64(points) {
				times[2] = append(times[2], i*pace+pace/3)
			}
		}
		var spanned int64
		for mode := range times {
			spanned += times[mode][len(times[mode])-1] - times[mode][0]
			perFile := 1 + w.rng.IntN(400)
			w.add("a", times[mode], values[mode], func(i int) int { return i/perFile%9*(i/perFile/9+1) - 1 }, func(int) []cluster.NodeID { return w.someNodes() })
		}
		w.run(t, func() {
			req := &fold.Request{Scope: chart.Scope{Selectors: []string{"a"}, Start: math.MinInt64, End: math.MaxInt64}}
			req.Reducers = []fold.Reducer{{Op: fold.Integral, Arg: pace}}
			w.nodes[0].do(func() {
				got, err := w.nodes[0].gateway.Fold(t.Context(), req)
				if farm && (err != nil || got.Rows[0].Columns[0][0].V != float64(800*spanned/pace)) || !farm && !cluster.Is(err, cluster.BadRequest) {
					w.Failf("seed %d: got %v: %v", seed, got, err)
				}
				if err == nil {
					got.Release()
				}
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

func TestPointsAroundTheRangeShowSeriesToBeSeparateDevices(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(seed, 1+int(seed%5), 1+int(seed%4))
		w.topo.ClusterVersion = cluster.NewestVersion
		const points, pace, handOver = 3000, 1000, 1500
		separate := seed%2 == 0 // both work, but for a while around the hand-over
		for device := range int64(2) {
			var times []int64
			for i := range int64(points) {
				if i/handOver == device || separate && (i < handOver-200 || i > handOver+200) {
					times = append(times, i*pace)
				}
			}
			w.add("a", times, slices.Repeat([]float64{800}, len(times)), func(i int) int { return i/400 - 1 }, func(int) []cluster.NodeID { return w.someNodes() })
		}
		w.run(t, func() {
			req := &fold.Request{Scope: chart.Scope{Selectors: []string{"a"}, Start: (handOver - 3) * pace, End: (handOver + 3) * pace}}
			req.Reducers = []fold.Reducer{{Op: fold.Integral, Arg: pace}}
			if _, err := w.nodes[0].fold(req); err != nil {
				w.Failf("seed %d: the reference differs: %v", seed, err)
			}
			w.nodes[0].do(func() {
				got, err := w.nodes[0].gateway.Fold(t.Context(), req)
				if separate && (err != nil || got.Rows[0].Columns[0][0].V != 4*800) || !separate && !cluster.Is(err, cluster.BadRequest) {
					w.Failf("seed %d: got %v: %v", seed, got, err)
				}
				if err == nil {
					got.Release()
				}
			})
		})
	}
}
