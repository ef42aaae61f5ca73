package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHeightsAgreeWithThePortableLoops(t *testing.T) {
	defer Limit(AVX512)
	r := rand.New(rand.NewPCG(1, 2))
	for round := range 5000 {
		n, scale := 1+r.IntN(80), math.Ldexp(1, []int{0, 400, -1070}[round%3])
		x, y := make([]float64, n), make([]float64, n)
		for i := range x {
			x[i], y[i] = float64(i), scale*math.Round(r.NormFloat64()*float64(round%7))
		}
		slope, margin := scale*float64(r.IntN(5)-2)/8, scale*float64(r.IntN(2))
		answers := func(tier Tier) []int32 {
			Limit(tier)
			return slices.Concat([]int32{int32(AboutFarthest(x, y, slope, y[0]))},
				Records(make([]int32, n), x, y, slope, margin, false), Records(make([]int32, n), x, y, slope, margin, true))
		}
		if got, want := answers(AVX2), answers(Portable); !slices.Equal(got, want) {
			t.Fatalf("of %v at slope %v: got %v, want %v", y, slope, got, want)
		}
	}
}
