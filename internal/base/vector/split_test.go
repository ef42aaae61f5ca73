package vector

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestSplitSumIsExact(t *testing.T) {
	exactly := func(v ...float64) *big.Float {
		sum := new(big.Float).SetPrec(2200)
		for _, x := range v {
			sum.Add(sum, big.NewFloat(x))
		}
		return sum
	}
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		v, top, spread, signs := make([]float64, min(n, MaxSplit)), r.IntN(2040)-1020, 1+r.IntN(1<<r.IntN(7)), 1+r.IntN(2)
		for i := range v {
			fraction := []float64{1 + r.Float64(), 2 - 0x1p-52, 0}[min(r.IntN(3), 2*i)]
			v[i] = math.Ldexp(fraction, top-r.IntN(spread)*min(i, 1)) * float64(1-2*r.IntN(signs))
		}
		r.Shuffle(len(v), func(i, j int) { v[i], v[j] = v[j], v[i] })
		high, low, ok := SplitSum(v)
		if ok && exactly(high, low).Cmp(exactly(v...)) != 0 || !ok && spread < 30 && max(top, -top) < 900 {
			t.Fatalf("%v gave %v, %v, %v", v, high, low, ok)
		}
	})
}
