package sample_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// The counts jump or change their pace only between leaves, so that each leaf by itself is steady.
func TestSteadyCounts(t *testing.T) {
	eachTier(t, func(t *testing.T, tier vector.Tier) {
		var part sample.Part
		for seed := range 20 * *seeds {
			r := rand.New(rand.NewPCG(uint64(seed), uint64(tier)))
			n := 1000 + r.IntN(10_000)
			ts, vs := make([]int64, n), make([]float64, n)
			count, rise, unit := r.IntN(1000), r.IntN(7)-3, []float64{1, 1, 10}[r.IntN(3)]
			for i := range ts {
				if i%slice.LeafLen == 0 && r.IntN(6) == 0 {
					count, rise = count+r.IntN(3)-1, rise+r.IntN(2)*r.IntN(2)
				}
				ts[i], vs[i], count = int64(i)*1e9, float64(count)/unit, count+rise
			}
			part.Reset([]slice.Run{buildRun(t, ts, vs)}, nil, nil, ts[0], ts[n-1])
			trial{t, r, &part, ts, vs}.checkWalk()
		}
	})
}

// Each ramp passes powers of two, and some pass zero. A few change their pace, their digits or their clock between leaves.
func TestRampsInDecimalSteps(t *testing.T) {
	var part sample.Part
	for seed := range 12 * *seeds {
		r := rand.New(rand.NewPCG(uint64(seed), 9))
		n := 10_000 + r.IntN(30_000)
		ts, vs := make([]int64, n), make([]float64, n)
		count, rise, unit := r.Int64N(1<<r.IntN(44))-r.Int64N(20_000), int64(r.IntN(41)-20), math.Pow10(r.IntN(5))
		for i, at := 0, int64(0); i < n; i, at, count = i+1, at+1e9, count+rise {
			if i%slice.LeafLen == 0 && r.IntN(60) == 0 {
				count, rise, at = count+r.Int64N(2), rise+r.Int64N(2), at+r.Int64N(2)
			}
			ts[i], vs[i] = at, float64(count)/unit
		}
		part.Reset([]slice.Run{buildRun(t, ts, vs)}, nil, nil, ts[0], ts[n-1])
		m := 2 + n/(260+r.IntN(1400))
		wantT, wantV := reference.Chart(chart.LTTB, ts, vs, math.MinInt64, math.MaxInt64, m)
		wantPoints(trial{t, r, &part, ts, vs}, fmt.Sprint("seed ", seed), lttb(nil, &part, lttbEdges(n, m)), wantT, wantV)
	}
}

// Most points are on a level, whose zeros have either sign. Others lie above it, below it, or both, and often tie.
func TestLevelsWithBlips(t *testing.T) {
	eachTier(t, func(t *testing.T, tier vector.Tier) {
		var part sample.Part
		for seed := range 20 * *seeds {
			r := rand.New(rand.NewPCG(uint64(seed), uint64(tier)))
			width := 2 + r.IntN(1<<r.IntN(9))
			n, uneven, rarity, signed := 500+20*width, r.Int64N(2), 1+r.IntN(4*width), r.IntN(4) == 0
			ts, vs := make([]int64, n), make([]float64, n)
			level := 0
			for i := range ts {
				if i%slice.LeafLen == 0 && r.IntN(3) == 0 || r.IntN(10*width) == 0 {
					level = r.IntN(3)
				}
				ts[i], vs[i] = int64(i)*1e9+uneven*r.Int64N(1000)*1e6, float64(level)/10
				if r.IntN(rarity) == 0 && seed%3 > 0 {
					vs[i] = float64(level+r.IntN(5)-2) / 10
				}
				if signed && vs[i] == 0 && r.IntN(2) == 0 {
					vs[i] = math.Copysign(0, -1)
				}
			}
			part.Reset([]slice.Run{buildRun(t, ts, vs)}, nil, nil, ts[0], ts[n-1])
			m := 2 + n/width
			wantT, wantV := reference.Chart(chart.LTTB, ts, vs, math.MinInt64, math.MaxInt64, m)
			wantPoints(t, fmt.Sprint("seed ", seed), lttb(nil, &part, lttbEdges(n, m)), wantT, wantV)
		}
	})
}
