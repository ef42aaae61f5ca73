package stitch

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// The first bucket spans 13 pieces, and has two candidates that nearly tie. Huge values cancel in the next.
// So a piece in the middle is in doubt, and the last one, which is not, walks from the rival that it chose.
func TestADoubtVoidsTheWalksOfLaterPieces(t *testing.T) {
	const slices, each, huge = 25, 8, 1e300
	var w Worker
	for _, middle := range []int{4, 6, 8} {
		times, values := make([]int64, slices*each+2), make([]float64, slices*each+2)
		in := func(slice int) []float64 { return values[1+slice*each:] }
		for i := range slices * each {
			times[i+1] = int64(each + i)
		}
		times[len(times)-1] = 29 * each
		for s := range 13 {
			in(s)[2] = huge / float64(20-s)
		}
		in(0)[1], in(middle)[1] = huge, -huge
		copy(in(16), []float64{1.1e300, 1.1e200, 1.1e100, 1.1})
		copy(in(22), []float64{-1.1e300, -1.1e200, -1.1e100})
		var all []shard
		for i := 1 - each; i < len(times); i += each {
			from, to := max(i, 0), min(i+each, len(times))
			all = append(all, newShard(t, times[from:to], values[from:to], 1, nil))
		}
		for way := range TwoGuesses + 1 {
			spec := &Spec{Method: chart.LTTB, End: 30 * each, Points: 4}
			shards, pieces := clipShards(all, spec)
			job := NewChart(spec, pieces, Strategy{Way: way})
			drive(t, &w, job, spec, shards)
			if !job.inFull {
				t.Errorf("piece %d, way %d: no pick was in doubt", middle, way)
			}
			gotT, gotV := job.Result(nil, nil)
			if wantT, wantV := reference.Chart(spec.Method, times, values, 0, spec.End, spec.Points); !awkward.Same(gotT, gotV, wantT, wantV) {
				t.Errorf("piece %d, way %d: got %v, want %v", middle, way, gotT, wantT)
			}
		}
	}
}

var doubtSeeds = flag.Int("doubt-seeds", 500, "the number of series in TestPicksInDoubtAreNeverKept")

// cancelling returns a series of tiny values, and of huge ones in few sizes.
func cancelling(rng *rand.Rand) ([]int64, []float64) {
	n, sizes := 100+rng.IntN(500), []float64{1e300, 1e300, 1e250, 1e200, 1e150}[:3+rng.IntN(3)]
	times, values := make([]int64, n), make([]float64, n)
	for i := range times {
		times[i], values[i] = int64(i), math.Ldexp(rng.Float64()-0.5, rng.IntN(900)-1000)
		if rng.IntN(2) == 0 {
			values[i] = math.Copysign(sizes[rng.IntN(len(sizes))], rng.Float64()-0.5)
		}
	}
	return times, values
}

// Few huge values, and buckets of any size beside the pieces, make for many ties.
func TestPicksInDoubtAreNeverKept(t *testing.T) {
	var w Worker
	doubted := 0
	for seed := range *doubtSeeds {
		if thinned(seed) {
			continue
		}
		rng := rand.New(rand.NewPCG(uint64(seed), 2))
		times, values := cancelling(rng)
		n := len(times)
		var all []shard
		for i, longest := 0, 4<<rng.IntN(7); i < n; {
			j := min(n, i+1+rng.IntN(longest))
			all, i = append(all, newShard(t, times[i:j], values[i:j], 1, nil)), j
		}
		spec := &Spec{Method: []chart.Method{chart.LTTB, chart.LTTBTime}[seed%2], End: int64(n), Points: 3 + n/(4+rng.IntN(20))}
		shards, pieces := clipShards(all, spec)
		job := NewChart(spec, pieces, Strategy{Way: Way(rng.IntN(int(TwoGuesses) + 1)), SpareBytes: 300 * (rng.IntN(3) - 1) * len(pieces), Margins: rng.IntN(2) * 300, Hulls: seed%4 > 1})
		drive(t, &w, job, spec, shards)
		gotT, gotV := job.Result(nil, nil)
		if wantT, wantV := reference.Chart(spec.Method, times, values, 0, spec.End, spec.Points); !awkward.Same(gotT, gotV, wantT, wantV) {
			t.Fatalf("seed %d:\n got %v\nwant %v", seed, gotT, wantT)
		}
		if job.inFull {
			doubted++
		}
	}
	if t.Logf("%d charts had a pick in doubt", doubted); doubted == 0 {
		t.Fail()
	}
}
