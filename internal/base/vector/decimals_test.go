package vector

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestDecimalsAreRoundedAsGoDoes(t *testing.T) {
	edges := []int64{0, 1<<51 - 1, 1 << 51, -1 << 51, -1<<51 - 1, 1<<53 + 1, math.MinInt64, math.MaxInt64}
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		integers, got, divisor := make([]int64, n), make([]float64, n), math.Pow10(r.IntN(16))
		for i := range integers {
			if integers[i] = int64(r.Uint64()) >> (12 + r.IntN(52)); r.IntN(40) == 0 {
				integers[i] = edges[r.IntN(len(edges))]
			}
		}
		FromDecimals(got, integers, divisor)
		for i, k := range integers {
			if math.Float64bits(got[i]) != math.Float64bits(float64(k)/divisor) {
				t.Fatalf("%d over %v gives %v", k, divisor, got[i])
			}
		}
	})
}
