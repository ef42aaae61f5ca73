package fold_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/sampling/fold"
)

func TestAMeanAngleIsNearItsPlainVersionAndTheSameHoweverItIsDivided(t *testing.T) {
	spec := fold.Spec{Reducers: []fold.Reducer{{Op: fold.MeanAngle}}}
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 3))
		n, around := 1+rng.IntN(500), 360*rng.Float64()
		times, values := make([]int64, n), make([]float64, n)
		var east, north float64
		for i := range n {
			times[i], values[i] = int64(i), around+120*rng.Float64()+360*float64(rng.IntN(7)-3)
			sin, cos := math.Sincos(values[i] * math.Pi / 180)
			east, north = east+sin, north+cos
		}
		got := local(t, spec, deal(rng, times, values, 1)...)[0].Columns[0][0].V
		if off := math.Remainder(got-math.Atan2(east, north)*180/math.Pi, 360); got < 0 || got >= 360 || math.Abs(off) > 1e-9 {
			t.Errorf("seed %d: %v is off by %v", seed, got, off)
		}
		if divided := local(t, spec, deal(rng, times, values, 9)...)[0].Columns[0][0].V; divided != got {
			t.Errorf("seed %d: it is %v in parts, and %v whole", seed, divided, got)
		}
	}
}
