package exact

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestTheMeanOfAFewLikeValuesIsRoundedOnce(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 46))
	for range 50_000 {
		var total Total
		sum, scale, n := new(big.Rat), rng.IntN(2030)-1074, 1+rng.Int64N(math.MaxInt64>>rng.IntN(63))
		for range 1 + rng.IntN(3) {
			v := math.Ldexp(float64(int64(rng.Uint64())>>(11+rng.IntN(53))), scale+rng.IntN(16))
			total.Add(v)
			sum.Add(sum, new(big.Rat).SetFloat64(v))
		}
		for _, n := range []int64{1, n} {
			if want, _ := new(big.Rat).Quo(sum, big.NewRat(n, 1)).Float64(); total.Quotient(n) != want {
				t.Fatalf("%v / %d is %v, want %v", sum, n, total.Quotient(n), want)
			}
		}
	}
}
