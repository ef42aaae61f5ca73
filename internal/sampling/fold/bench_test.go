package fold_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// BenchmarkIntegral folds a million points of one group.
func BenchmarkIntegral(b *testing.B) {
	for _, shape := range []struct {
		name                  string
		series                int
		jitter, burst, silent int64
	}{{"even", 100, 1, 1e6, 0}, {"jittered", 100, 1e8, 1e6, 0}, {"nights", 100, 1, 400, 600}, {"wide", 40_000, 1, 1e6, 0}, {"wide nights", 40_000, 1, 10, 15}} {
		rng, all := rand.New(rand.NewPCG(1, 8)), make([]fold.Series, shape.series)
		for i := range all {
			s := &all[i]
			s.Series = series.Series{Name: "a", Device: series.NewDevice(map[string]string{"id": strconv.Itoa(i)})}
			for k := range int64(1e6 / shape.series) {
				s.T, s.V = append(s.T, (k+k/shape.burst*shape.silent)*1e9+rng.Int64N(shape.jitter)), append(s.V, float64(rng.IntN(2000)))
			}
		}
		b.Run(shape.name, func(b *testing.B) {
			plan, _ := fold.NewPlan(&fold.Spec{Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1}}})
			for b.Loop() {
				if _, err := fold.Local(plan, all); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
