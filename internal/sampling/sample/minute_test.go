package sample_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// The values are subnormal, or straddle the smallest normal number or the size below which they are magnified. A few may be huge.
func TestMinuteValues(t *testing.T) {
	eachTier(t, func(t *testing.T, tier vector.Tier) {
		var part sample.Part
		shapes := []string{"float64", "signed", "noise", "integers", "steps", "ramp", "tenths", "zeros"}
		for seed := range 25 * *seeds {
			r := rand.New(rand.NewPCG(uint64(seed), uint64(tier)))
			times := slicetest.TimeShapes[r.IntN(len(slicetest.TimeShapes))]
			ts, vs := slicetest.Make(r, times.Name, shapes[r.IntN(len(shapes))], 3+r.IntN(8<<r.IntN(12)))
			exponent, oneIn := []int{-1074, -1050, -1028, -900, -626}[r.IntN(5)]+r.IntN(6), 16<<r.IntN(16)
			for i := range vs {
				vs[i] = math.Ldexp(vs[i], exponent)
				if r.IntN(oneIn) == 0 {
					vs[i] = math.Ldexp(r.NormFloat64(), r.IntN(1600)-620)
				}
			}
			runs, looseT, looseV := scatter(t, r, ts, vs)
			part.Reset(runs, looseT, looseV, ts[0], ts[len(ts)-1])
			trial{t, r, &part, ts, vs}.checkWalk()
		}
	})
}
