package exact

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestQuotientIsRoundedOnce(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 40_000 {
		var total Total
		want, spread := new(big.Rat), []uint64{1, 3, 60, 2047}[rng.IntN(4)]
		least := []uint64{0, 2047 - spread, rng.Uint64N(2048 - spread)}[rng.IntN(3)]
		for range 1 + rng.IntN(4) {
			fraction := []uint64{0, 1, limbMask, rng.Uint64N(limbMask)}[rng.IntN(4)]
			v := math.Float64frombits(rng.Uint64()<<63 | (least+rng.Uint64N(spread))<<52 | fraction)
			total.Add(v)
			want.Add(want, new(big.Rat).SetFloat64(v))
		}
		n := []int64{1, 2, 3, 4, 1 + rng.Int64N(1000), math.MaxInt64}[rng.IntN(6)]
		rounded, _ := want.Quo(want, new(big.Rat).SetInt64(n)).Float64()
		if got := total.Quotient(n); math.Float64bits(got) != math.Float64bits(rounded) {
			t.Fatalf("divided by %d: got %x, want %x", n, got, rounded)
		}
	}
}
