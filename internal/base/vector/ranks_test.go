package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRanks(t *testing.T) {
	defer Limit(AVX512)
	r := rand.New(rand.NewPCG(1, 2))
	for round := range 2000 {
		Limit(Tier(round % 3))
		var x [RankWindow]int64
		for i := range x {
			x[i] = int64(r.Uint64()) >> (round % 64)
		}
		slices.Sort(x[:])
		limits := [3]int64{x[r.IntN(len(x))], x[r.IntN(len(x))] + 1, []int64{math.MinInt64, 0, math.MaxInt64}[r.IntN(3)]}
		var got, want [3]int
		got[0], got[1], got[2] = Ranks(&x, limits[0], limits[1], limits[2])
		for k, limit := range limits {
			want[k], _ = slices.BinarySearch(x[:], limit)
		}
		if got != want {
			t.Fatalf("ranks of %v in %v are %v, want %v", limits, x, got, want)
		}
	}
}

func TestAccumulateSmall(t *testing.T) {
	defer Limit(AVX512)
	r := rand.New(rand.NewPCG(1, 2))
	for round := range 3000 {
		inUse, n := Limit(Tier(round%3)), 1+r.IntN(512)
		x, got, want := make([]int32, PaddedGroups(n)), make([]int64, n, PaddedGroups(n)), []int64{}
		middle, small, sum := []int32{0, 1<<21 - 9, 9 - 1<<21}[r.IntN(3)], true, int64(0)
		for i := range x {
			if x[i] = middle + r.Int32N(17) - 8; r.IntN(4*n) == 0 {
				x[i] = []int32{math.MinInt32, 1 << 21, -1 << 21, r.Int32()}[r.IntN(4)]
			}
			if i < n {
				sum, small = sum+int64(x[i]), small && -1<<21 < x[i] && x[i] < 1<<21
				want = append(want, sum)
			}
		}
		if ok := AccumulateSmall(got, x[:n]); ok != (small && inUse != Portable) || ok && !slices.Equal(got, want) {
			t.Fatalf("got %v, %v, want %v", got, ok, want)
		}
	}
}

func TestAccumulate(t *testing.T) {
	defer Limit(AVX512)
	r := rand.New(rand.NewPCG(1, 2))
	for round := range 300 {
		Limit(Tier(round % 3))
		x, want, sum := make([]int64, round/3, round/3+Lanes), []int64{}, int64(0)
		for i := range x {
			x[i] = int64(r.Uint64())
			sum += x[i]
			want = append(want, sum)
		}
		Accumulate(x)
		if !slices.Equal(x, want) {
			t.Fatalf("got %v, want %v", x, want)
		}
	}
}
