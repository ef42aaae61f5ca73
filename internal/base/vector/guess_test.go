package vector

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestGuessesAreTheSameOnEveryProcessor(t *testing.T) {
	defer Limit(AVX512)
	r := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		buckets, at, pace := make([]Guess, 1+r.IntN(8)), int64(0), int64(1e9)<<(r.IntN(2)*16)
		for k := range buckets {
			b := &buckets[k]
			for range 1 + r.IntN(1<<r.IntN(11)) {
				at += 1 + r.Int64N(pace)
				b.T, b.V = append(b.T, at), append(b.V, float64(r.IntN(9))/10)
			}
			b.T, b.V = append(b.T, make([]int64, GuessStep)...)[:len(b.T)], append(b.V, slices.Repeat([]float64{math.NaN()}, GuessStep)...)[:len(b.V)]
			b.From, b.To = r.IntN(2), len(b.T)-r.IntN(2)
			b.N, b.SumT, b.SumV = 100, 100*float64(at+1e9), r.Float64()*100*Scale
		}
		chain := Guesses{OriginT: -5, AnchorT: -1e9, OriginV: 0.1 * Scale, AnchorV: r.Float64() * Scale}
		want := slices.Clone(buckets)
		Limit(Portable)
		made := chain.Run(want)
		for _, tier := range []Tier{AVX2, AVX512} {
			Limit(tier)
			if got := slices.Clone(buckets); chain.Run(got) != made || !reflect.DeepEqual(got, want) {
				t.Fatalf("tier %d: got %v, want %v", tier, got, want)
			}
		}
	}
}
