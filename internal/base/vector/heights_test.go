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

func TestSumsOfBlocksAgreeWithThePortableLoops(t *testing.T) {
	defer Limit(AVX512)
	r := rand.New(rand.NewPCG(3, 4))
	for round := range 5000 {
		n, scale := 1+r.IntN(80), math.Ldexp(1, []int{0, 400, -1070}[round%3])
		times, y := make([]int64, n), make([]float64, n)
		for i, at := 0, r.Int64N(1<<54); i < n; i++ {
			at += 1 + r.Int64N(1<<r.IntN(50))
			times[i], y[i] = at, scale*r.NormFloat64()*float64(round%7)
		}
		origin, slope := times[0]-r.Int64N(1<<r.IntN(54)), scale*r.NormFloat64()*0x1p-48
		curve := Parabola{Base: r.NormFloat64(), Size: r.NormFloat64(), Bend: r.NormFloat64(), Scale: 0x1p-3}
		answers := func(tier Tier) []float64 {
			Limit(tier)
			x, shifted := make([]float64, n), make([]float64, n)
			Elapsed(x, times, origin)
			a, b := Heights(x, y, slope, -2*slope)
			sumX, sumY, low, high := Tally(x, y, slope)
			sum, c := Shift(shifted, y, Scale, y[n/2]*Scale)
			return slices.Concat(x, shifted, []float64{a.Low, a.High, b.Low, b.High, sumX, sumY, float64(low), float64(high), sum, c.Low, c.High, curve.Miss(y)})
		}
		if got, want := answers(AVX2), answers(Portable); !slices.Equal(got, want) {
			t.Fatalf("of %v at %v, slope %v: got %v, want %v", y, times, slope, got, want)
		}
	}
}
