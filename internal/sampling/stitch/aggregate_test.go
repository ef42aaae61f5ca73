package stitch

import (
	"math"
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
			err := readWindows(&got.Table, &of, w.aggregate(nil))
			want := reference.Aggregate(times, values, req.Start, req.End, of.Every)
			if err != nil || w.Part.Err() != nil || !awkward.SameWindows(&got, chart.Row{To: int32(len(got.T))}, want) {
				t.Fatalf("seed %d: %+v in [%d, %d) is wrong: %v, %v", seed, of, req.Start, req.End, err, w.Part.Err())
			}
		}
	}
}

// readWindows does with the answers of a series' pieces what a gateway of cluster version 4 does.
func readWindows(table *chart.Table, of *chart.Aggregation, answers ...[]byte) error {
	var (
		open, next  chart.Window
		total, part exact.Total
		unrounded   bool // open has a total
	)
	closeWindow := func() {
		if open.Count == 0 {
			return
		}
		if unrounded {
			round(&open, of.Functions, &total)
		}
		table.Append(of.Functions, &open)
	}
	for _, answer := range answers {
		r := read(answer)
		for len(r.Rest) > 0 {
			hasTotal := r.window(&next, &part, of.Functions)
			if open.Count > 0 && next.T == open.T {
				open.Merge(&next)
				total.Merge(&part)
				continue
			}
			closeWindow()
			open, unrounded = next, hasTotal
			if hasTotal {
				total = part
			}
		}
		if r.Bad {
			return errMalformed
		}
	}
	closeWindow()
	return nil
}

func (r *reader) window(w *chart.Window, total *exact.Total, functions chart.Functions) (hasTotal bool) {
	w.T, w.Count, hasTotal = r.time(), r.int64(), r.flag()
	if hasTotal {
		r.Resume(total.Decode(r.Rest))
	}
	for f := range functions.All() {
		if f.Selects() {
			w.Results[f] = chart.Point(r.point())
		} else if f != chart.Count && !hasTotal {
			w.Results[f].V = math.Float64frombits(uint64(r.time()))
		}
	}
	return hasTotal
}
