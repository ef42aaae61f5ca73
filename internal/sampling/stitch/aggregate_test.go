package stitch

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/sampling/sift"
)

func TestAggregatesOfLongRunsEqualReference(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 3))
		times, values := awkward.Series(rng, 20_000+rng.IntN(30_000))
		var b slice.Builder
		b.Add(1, times, values)
		file, err := slice.Open(b.Finish())
		if err != nil {
			t.Fatal(err)
		}
		run, err := file.Run(1)
		if err == nil && seed%3 > 0 {
			run, err = sift.Run(&run, slice.Sieve{Points: 500, BlockBits: 4})
		}
		if err != nil {
			t.Fatal(err)
		}
		for range 3 {
			req, of := awkward.Request(rng, times), awkward.Aggregation(rng, times)
			w := Worker{spec: &Spec{Start: req.Start, End: req.End, Aggregation: &of}}
			w.Part.Reset([]slice.Run{run}, nil, nil, req.Start, req.End-1)
			got := chart.Aggregates{Functions: of.Functions}
			w.EachWindow(w.spec, func(window *chart.Window, total *exact.Total, _ bool) {
				window.T = max(window.T, req.Start)
				window.Results[chart.Sum].V, window.Results[chart.Mean].V = total.Quotient(1), total.Quotient(window.Count)
				got.Append(of.Functions, window)
			})
			want := reference.Aggregate(times, values, req.Start, req.End, of.Every)
			if w.Part.Err() != nil || !awkward.SameWindows(&got, chart.Row{To: int32(len(got.T))}, want) {
				t.Fatalf("seed %d: %+v in [%d, %d) is wrong: %v", seed, of, req.Start, req.End, w.Part.Err())
			}
		}
	}
}
