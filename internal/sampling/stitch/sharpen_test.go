package stitch

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// Among tiny values, a quarter are huge and may cancel.
func TestAFewDoubtsFetchAFewSums(t *testing.T) {
	const slices, each = 400, 24
	var w Worker
	var moved, billed, sharpened, inFull int64
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 2))
		times, values := make([]int64, slices*each), make([]float64, slices*each)
		for i := range times {
			times[i], values[i] = int64(i), math.Ldexp(rng.Float64()-0.5, rng.IntN(900)-1000)
			if rng.IntN(4) == 0 {
				values[i] = math.Copysign(1e300, float64(rng.IntN(3))-0.5)
			}
		}
		var all []shard
		for i := 0; i < len(times); i += each {
			all = append(all, newShard(t, times[i:i+each], values[i:i+each], 1, nil))
		}
		spec := &Spec{Method: []chart.Method{chart.LTTB, chart.LTTBTime}[seed%2], End: slices * each, Points: []int{100, 400, 1500}[seed%3]}
		shards, pieces := clipShards(all, spec)
		job := NewChart(spec, pieces, Strategy{Way: OneGuess, Margins: int(seed / 30 * 200)})
		cost := drive(t, &w, job, spec, shards)
		gotT, gotV := job.Result(nil, nil)
		if wantT, wantV := reference.Chart(spec.Method, times, values, 0, spec.End, spec.Points); !awkward.Same(gotT, gotV, wantT, wantV) {
			t.Fatalf("seed %d:\n got %v\nwant %v", seed, gotT, wantT)
		}
		if job.margins == 0 { // those are billed apart
			moved, billed = moved+int64(cost.bytes), billed+spec.Bytes(slices*each, slices)
		}
		sharpened += int64(job.sharpened)
		if job.inFull {
			inFull++
		}
	}
	t.Logf("moved %d of %d bytes; sharpened %d times; %d in full", moved, billed, sharpened, inFull)
	if moved > billed || sharpened == 0 {
		t.Errorf("moved %d bytes on a bill of %d, and sharpened %d times", moved, billed, sharpened)
	}
}
