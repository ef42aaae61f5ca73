package vector

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestPolynomial(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, _ int) {
		first, terms := r.IntN(2)*r.IntN(PolynomialLen), make([]float64, 1+r.IntN(16))
		for k := range terms {
			terms[k] = math.Ldexp(r.NormFloat64(), r.IntN(60)-30)
		}
		n := PolynomialLen - first - r.IntN(2)*r.IntN(PolynomialLen-first)
		got, offsets := make([]float64, n), make([]int32, n)
		for i := range offsets {
			offsets[i] = int32(r.Uint32()) >> r.IntN(32)
		}
		Polynomial(got, offsets, first, terms)
		for i := range got {
			want := terms[0]
			for _, term := range terms[1:] {
				want = math.FMA(want, float64(first+i-128)/128, term)
			}
			if bits := math.Float64bits(want) + uint64(offsets[i]); math.Float64bits(got[i]) != bits {
				t.Fatalf("value %d of %v has the bits %x, want %x", first+i, terms, math.Float64bits(got[i]), bits)
			}
		}
	})
}
