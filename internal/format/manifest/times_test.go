package manifest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTimeSetLacksExactlyTheAbsentTimes(t *testing.T) {
	all := []int64{math.MinInt64, math.MinInt64 + 1, math.MaxInt64}
	for k := range int64(200) {
		all = append(all, 3*k-100)
	}
	slices.Sort(all)
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		times := slices.DeleteFunc(slices.Clone(all), func(int64) bool { return rng.Uint64N(300) < seed })
		set := NewTimeSet(times)
		for _, at := range all {
			for _, at := range []int64{at - 1, at, at + 1} {
				if want := len(times) > 0 && !slices.Contains(times, at); set.Lacks([]int64{at}) != want {
					t.Fatalf("seed %d: Lacks(%d) is not %v in %v", seed, at, want, set.Grids)
				}
			}
		}
		if !Includes(all, times) || Includes(times, all) != (len(times) == len(all)) {
			t.Fatalf("seed %d: Includes is wrong on %v", seed, times)
		}
	}
}

func TestIrregularTimesAreUnknown(t *testing.T) {
	var squares []int64
	for k := range int64(3 * maxGrids) {
		squares = append(squares, k*k)
	}
	if NewTimeSet(squares).Lacks([]int64{2}) {
		t.Fatal("a set that was cut short rules out a time")
	}
}
