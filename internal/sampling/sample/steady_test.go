package sample_test

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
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
