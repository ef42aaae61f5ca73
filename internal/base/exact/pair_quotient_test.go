package exact

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestPairDividesAsTotalDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		var pair Pair
		var total Total
		base, spread, bits := r.IntN(2000)-1074, 1+r.IntN(120), 1+r.IntN(53) // few bits make ties
		for range 1 + r.IntN(6) {
			v := math.Ldexp(float64(r.Int64N(1<<bits)*int64(1-2*r.IntN(2))), min(970, base+r.IntN(spread)))
			pair.Add(v)
			total.Add(v)
		}
		n := 1 + r.Int64N(1<<r.IntN(29))
		if got, want := pair.Quotient(n), total.Quotient(n); math.Float64bits(got) != math.Float64bits(want) {
			t.Fatalf("%+v over %d: got %x, want %x", pair, n, got, want)
		}
	}
}
