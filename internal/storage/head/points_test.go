package head

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortByTimeEqualsAPlainSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var got []Timed[int]
		for range random.IntN(20) {
			at := random.Int64N(1000)
			for range 1 + random.IntN(1<<random.IntN(6)) {
				at += random.Int64N(9)
				got = append(got, Timed[int]{at, len(got)})
			}
		}
		want := slices.SortedStableFunc(slices.Values(got), func(a, b Timed[int]) int { return cmp.Compare(a.T, b.T) })
		if SortByTime(got); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}
