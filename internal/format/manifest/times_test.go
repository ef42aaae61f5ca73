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
		grids, chosen := &TimeSet{Grids: gridsOf(times)}, NewTimeSet(times)
		for _, at := range all {
			for _, at := range []int64{at - 1, at, at + 1} {
				want := len(times) > 0 && !slices.Contains(times, at)
				if grids.Lacks([]int64{at}) != want {
					t.Fatalf("seed %d: Lacks(%d) is not %v in %v", seed, at, want, grids.Grids)
				}
				if got := chosen.Lacks([]int64{at}); got != want && (got || len(grids.Grids) <= 64) { // only spans may be in doubt
					t.Fatalf("seed %d: Lacks(%d) is %v in %+v", seed, at, got, chosen)
				}
			}
		}
		if !Includes(all, times) || Includes(times, all) != (len(times) == len(all)) {
			t.Fatalf("seed %d: Includes is wrong on %v", seed, times)
		}
	}
}

func TestAnyTicksOfManySeriesAreKnownExactly(t *testing.T) {
	const series, ticks, step = 1000, 9000, 800
	rng := rand.New(rand.NewPCG(1, 2))
	var have []int64
	for tick := range int64(ticks) {
		if rng.IntN(2) == 0 {
			have = append(have, tick*step)
		}
	}
	b := NewTimeSetBuilder(have[0], have[len(have)-1], series*len(have))
	for range series {
		b.Add(have)
	}
	set := b.Set()
	for at := int64(-step); at <= ticks*step; at += step / 2 {
		first, last, vacant := set.Gap(at)
		i, held := slices.BinarySearch(have, at)
		if vacant == held || vacant && (i > 0 && first != have[i-1]+1 || i < len(have) && last != have[i]-1) {
			t.Fatalf("the gap at %d is [%d, %d], %v", at, first, last, vacant)
		}
	}
}

func TestTimesThatTakeTooManyGridsAreAllHeld(t *testing.T) {
	var squares []int64
	for k := range int64(3 * maxGrids) {
		squares = append(squares, k*k)
	}
	set := NewTimeSet(squares)
	if i := slices.IndexFunc(squares, func(at int64) bool { return set.Lacks([]int64{at}) }); i >= 0 {
		t.Fatalf("the set lacks %d", squares[i])
	}
}

func TestIrregularTimesLeaveTheGapsOfABackfillOpen(t *testing.T) {
	for seed := range uint64(30) {
		var (
			rng          = rand.New(rand.NewPCG(seed, 1))
			length       = int64(1) << (10 + seed*41/29)
			have, absent []int64
		)
		for request := int64(-2000); request < 2000; request++ { // the longest reach over all of int64
			list := &have
			if rng.IntN(3) == 0 {
				list = &absent
			}
			for k := range int64(16) {
				*list = append(*list, request*length*2+k*length/8+rng.Int64N(length/16))
			}
		}
		set := NewTimeSet(have)
		if i := slices.IndexFunc(have, func(at int64) bool { return set.Lacks([]int64{at}) }); i >= 0 {
			t.Fatalf("seed %d: the set lacks %d", seed, have[i])
		}
		for _, at := range absent {
			first, last, _ := set.Gap(at)
			if i, _ := slices.BinarySearch(have, first); first > at || last < at || i < len(have) && have[i] <= last {
				t.Fatalf("seed %d: the gap at %d is [%d, %d]", seed, at, first, last)
			}
		}
		if !set.Lacks(absent) || !set.Lacks([]int64{math.MinInt64, math.MaxInt64}) || set.Bytes() > 4*int64(len(have)) {
			t.Fatalf("seed %d: a set of %d bytes does not rule out the other requests", seed, set.Bytes())
		}
	}
}
