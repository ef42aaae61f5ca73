package vector

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestGuessesAreTheSameOnEveryProcessor(t *testing.T) {
	defer Limit(AVX512)
	r := rand.New(rand.NewPCG(1, 2))
	outcomes := map[[3]bool]int{}
	for range 2000 {
		chain := Guesses{AnchorT: -1e9, AnchorV: r.Float64() * Scale}
		buckets, at, pace := make([]Guess, 1+r.IntN(8)), int64(0), int64(1e9)<<(r.IntN(2)*16)
		for k := range len(chain.Slopes) / 4 {
			steepest := func() uint32 { return math.Float32bits(float32(math.Ldexp(1/float64(pace), r.IntN(40)-8))) >> 16 }
			binary.LittleEndian.PutUint32(chain.Slopes[4*k:], 1<<15|steepest()|steepest()<<16)
		}
		for k := range buckets {
			b := &buckets[k]
			b.List, b.Range, b.Ranges = r.IntN(len(chain.Lists)), r.IntN(SlopeRanges), 1+r.IntN(GuessRanges+2)
			list := &chain.Lists[b.List]
			b.First = len(list.T)
			for range 1 + r.IntN(1<<r.IntN(11)) {
				at += 1 + r.Int64N(pace)
				list.T, list.V = append(list.T, at), append(list.V, float64(r.IntN(9))/10)
			}
			b.End = len(list.T)
			b.From, b.To = b.First+r.IntN(2), b.End-r.IntN(2)
			list.T, list.V = append(list.T, make([]int64, GuessStep)...), append(list.V, slices.Repeat([]float64{math.NaN()}, GuessStep)...)
			b.OriginT, b.OriginV, b.N, b.SumT, b.SumV = -r.Int64N(9), r.Float64()*Scale, 100, 100*float64(at), r.NormFloat64()*50*Scale
			if r.IntN(16) == 0 { // the mean lies before the anchor
				b.SumT = -1e12
			}
			b.ErrT, b.ErrV = math.Ldexp(math.Abs(b.SumT), -r.IntN(30)), math.Ldexp(Scale, 8-r.IntN(30))
		}
		want := slices.Clone(buckets)
		Limit(Portable)
		made := chain.Run(want)
		for _, b := range want[:made] {
			outcomes[[3]bool{b.Serves, b.Leads, math.IsInf(b.Doubt, 1)}]++
		}
		for _, tier := range []Tier{AVX2, AVX512} {
			Limit(tier)
			if got := slices.Clone(buckets); chain.Run(got) != made || !reflect.DeepEqual(got, want) {
				t.Fatalf("tier %d: got %v, want %v", tier, got, want)
			}
		}
	}
	if len(outcomes) != 5 {
		t.Errorf("the guesses ended in only these ways: %v", outcomes)
	}
}
