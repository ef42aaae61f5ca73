package fold_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

func TestRanksOfBareValuesAreThoseOfASortedList(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 4))
		times, values := awkward.Series(rng, 1+rng.IntN(1<<rng.IntN(15)))
		sorted, n, percent := slices.Sorted(slices.Values(values)), float64(len(values)), 50+50*rng.Float64()
		spec := fold.Spec{Untimed: true, Reducers: []fold.Reducer{{Op: "p95"}, {Op: "p5"}, {Op: fold.Percentile, Arg: percent}, {Op: fold.Percentile, Arg: 100}}}
		got := local(t, spec, fold.Series{Series: series.Series{Name: "a"}, T: times, V: values})[0].Columns
		for i, percent := range []float64{95, 5, percent, 100} {
			if want := sorted[max(1, int(math.Floor(n*percent/100+0.5)))-1]; got[i][0].V != want {
				t.Fatalf("seed %d: percentile %v of %v values is %v, want %v", seed, percent, n, got[i][0].V, want)
			}
		}
	}
}
