package stitch

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// shard is a piece as a node would hold it.
type shard struct {
	Piece
	runs  []slice.Run
	holes []manifest.Holes
	t     []int64
	v     []float64
}

// newShard spreads points over the given number of interleaved runs, and loose points if mix is not nil.
func newShard(tb testing.TB, t []int64, v []float64, runs int, mix *rand.Rand) shard {
	s := shard{Piece: Piece{First: t[0], Last: t[len(t)-1], Count: int64(len(t)), Exact: true}}
	times, values := [][]int64{t}, [][]float64{v}
	if mix != nil {
		times, values = make([][]int64, runs+1), make([][]float64, runs+1)
		for i := range t {
			k := mix.IntN(runs + 1)
			times[k], values[k] = append(times[k], t[i]), append(values[k], v[i])
		}
		s.t, s.v = times[runs], values[runs]
	}
	for k := range runs {
		if len(times[k]) == 0 {
			continue
		}
		var b slice.Builder
		b.Add(1, times[k], values[k])
		file, err := slice.Open(b.Finish())
		if err != nil {
			tb.Fatal(err)
		}
		run, err := file.Run(1)
		if err != nil {
			tb.Fatal(err)
		}
		s.runs = append(s.runs, run)
	}
	return s
}

// punch cuts random holes in the shards' runs, and returns the points that are left.
func punch(tb testing.TB, rng *rand.Rand, shards []shard, times []int64, values []float64) (t []int64, v []float64) {
	gone := map[int64]bool{}
	for i := range shards {
		s := &shards[i]
		s.Holes = rng.IntN(2) == 0
		if !s.Holes {
			continue
		}
		s.holes = make([]manifest.Holes, len(s.runs))
		for k := range s.runs {
			run, _, err := s.runs[k].AppendPoints(nil, nil, 0, s.runs[k].Len())
			if err != nil {
				tb.Fatal(err)
			}
			for from := rng.IntN(2) * rng.IntN(len(run)); from < len(run); {
				hole := run[from:min(len(run), from+1+rng.IntN(2*len(run)))]
				s.holes[k] = append(s.holes[k], manifest.Hole{First: hole[0], Last: hole[len(hole)-1]})
				for _, t := range hole {
					gone[t] = true
				}
				from += len(hole) + rng.IntN(len(run))
			}
		}
	}
	for i := range times {
		if !gone[times[i]] {
			t, v = append(t, times[i]), append(v, values[i])
		}
	}
	return t, v
}

// clipShards drops the shards outside the range and trims the others, as a plan does.
func clipShards(shards []shard, spec *Spec) (kept []shard, pieces []Piece) {
	for _, s := range shards {
		if s.Last >= spec.Start && s.First < spec.End {
			s.Exact = !s.Holes && s.First >= spec.Start && s.Last < spec.End
			s.First, s.Last = max(s.First, spec.Start), min(s.Last, spec.End-1)
			kept, pieces = append(kept, s), append(pieces, s.Piece)
		}
	}
	return kept, pieces
}

type tally struct{ rounds, steps, bytes int }

// drive runs a job to its end, answering each round's steps in reverse.
func drive(tb testing.TB, w *Worker, job Job, spec *Spec, shards []shard) tally {
	return driveWith(tb, w, job, spec, shards, nil)
}

func driveWith(tb testing.TB, w *Worker, job Job, spec *Spec, shards []shard, source PageSource) (cost tally) {
	for {
		var r Round
		job.Ask(&r)
		if len(r.Steps) == 0 {
			return cost
		}
		cost.rounds++
		for _, step := range slices.Backward(r.Steps) {
			var answer []byte
			var err error
			if s := &shards[step.Piece]; step.Stored {
				answer, err = w.AnswerStored(nil, spec, step.Question, source)
			} else {
				span := cmp.Or(step.Span, &s.Piece)
				w.Part.ResetCut(s.runs, s.holes, s.t, s.v, span.First, span.Last)
				answer, err = w.Answer(nil, spec, step.Question)
			}
			if err == nil {
				err = step.Accept(job, answer)
			}
			if err != nil {
				tb.Fatalf("round %d, piece %d: %v", cost.rounds, step.Piece, err)
			}
			cost.steps++
			cost.bytes += len(step.Question) + len(answer) + stepBytes
		}
	}
}

// thinned reports whether -short leaves a seed out, as it does six in seven for the run under emulation.
func thinned[S int | uint64](seed S) bool { return testing.Short() && seed%7 != 0 }

func TestAnyCutEqualsReference(t *testing.T) {
	var w Worker
	for seed := range uint64(9000) {
		if thinned(seed) {
			continue
		}
		rng := rand.New(rand.NewPCG(seed, 0))
		times, values := awkward.Series(rng, 1+rng.IntN(1<<(2+rng.IntN(9))))
		var all []shard
		for i, longest := 0, 1+rng.IntN(1+len(times)>>rng.IntN(7)); i < len(times); {
			j := min(len(times), i+1+rng.IntN(longest))
			all = append(all, newShard(t, times[i:j], values[i:j], rng.IntN(3), rng))
			i = j
		}
		req := awkward.Request(rng, times)
		spec := &Spec{Method: req.Method, Start: req.Start, End: req.End, Points: req.Points, GapNanos: req.GapNanos, MaxGaps: rng.IntN(40)}
		holed := seed >= 6000
		if holed {
			times, values = punch(t, rng, all, times, values)
		}
		shards, pieces := clipShards(all, spec)
		wantT, wantV := reference.Chart(spec.Method, times, values, spec.Start, spec.End, spec.Points)
		raw, _ := reference.Clip(times, values, spec.Start, spec.End)

		for way := range TwoGuesses + 1 {
			job := NewChart(spec, pieces, Strategy{Way: way, SpareBytes: 300 * (rng.IntN(3) - 1) * len(pieces), Margins: rng.IntN(2) << rng.IntN(11), Hulls: seed%4 > 0})
			cost := drive(t, &w, job, spec, shards)
			gotT, gotV := job.Result(nil, nil)
			if !awkward.Same(gotT, gotV, wantT, wantV) || job.RawPoints() != int64(len(raw)) || len(pieces) > 1 && job.Len() < len(wantT) {
				t.Fatalf("seed %d, way %d, %+v, %d pieces:\n got %v of %d\nwant %v of %d",
					seed, way, spec, len(pieces), gotT, job.RawPoints(), wantT, len(raw))
			}
			limit := 2 + len(pieces)
			if job.inFull { // it surveyed and walked a second time
				limit += 1 + len(pieces)
			}
			if holed && spec.Method == chart.LTTBTime { // it had to count
				limit++
			}
			if cost.rounds > limit {
				t.Fatalf("seed %d, way %d: %d rounds for %d pieces", seed, way, cost.rounds, len(pieces))
			}
		}

		if spec.GapNanos > 0 {
			job := NewGaps(spec, pieces)
			drive(t, &w, job, spec, shards)
			want := reference.Gaps(times, values, spec.Start, spec.End, spec.GapNanos)
			if got, ok := job.Gaps(); ok != (len(want) <= spec.MaxGaps) || ok && !slices.Equal(got, want) {
				t.Fatalf("seed %d, %+v: got gaps %v, %v, want %v", seed, spec, got, ok, want)
			}
		}
	}
}

// Huge values that cancel across pieces, or that the anchor cancels, leave the picks to the digits that
// a shortened sum drops.
func TestShortenedSumsAreProvedOrFetchedInFull(t *testing.T) {
	var w Worker
	inFull, seeds := 0, 3000
	for seed := range seeds {
		rng := rand.New(rand.NewPCG(uint64(seed), 1))
		n, huge := 200+rng.IntN(400), rng.IntN(4)
		times, values := make([]int64, n), make([]float64, n)
		for i := range times {
			times[i], values[i] = int64(i), math.Ldexp(rng.Float64()-0.5, rng.IntN(900)-1000)
			if rng.IntN(8) < huge {
				values[i] = math.Copysign(1e300, float64(rng.IntN(2*huge)-huge/2)-0.5)
				if seed >= seeds/2 && rng.IntN(2) == 0 { // which fills the gap after the first digits
					values[i] *= 1e-50
				}
			}
		}
		var all []shard
		for i := 0; i < n; {
			j := min(n, i+10+rng.IntN(60))
			all, i = append(all, newShard(t, times[i:j], values[i:j], 1, nil)), j
		}
		spec := &Spec{Method: []chart.Method{chart.LTTB, chart.LTTBTime}[seed%2], End: int64(n), Points: 4 + rng.IntN(20)}
		shards, pieces := clipShards(all, spec)
		job := NewChart(spec, pieces, Strategy{Way: Way(rng.IntN(int(TwoGuesses) + 1)), Hulls: seed%4 > 1})
		drive(t, &w, job, spec, shards)
		gotT, gotV := job.Result(nil, nil)
		if wantT, wantV := reference.Chart(spec.Method, times, values, 0, spec.End, spec.Points); !awkward.Same(gotT, gotV, wantT, wantV) {
			t.Fatalf("seed %d:\n got %v\nwant %v", seed, gotT, wantT)
		}
		if job.inFull {
			inFull++
		}
	}
	t.Logf("%d of %d charts needed the sums in full", inFull, seeds)
	if inFull == 0 || inFull == seeds {
		t.Error("the test must reach both ways")
	}
}

func TestPagesCoverAPiece(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	times, values := awkward.Series(rng, 20000)
	shards := []shard{newShard(t, times, values, 2, rng)}
	var gotT []int64
	var gotV []float64
	for from := int64(0); from < 40000; from += 9000 {
		page := &Page{Spec: &Spec{}, From: from, Count: 9000}
		drive(t, new(Worker), page, &Spec{}, shards)
		gotT, gotV = append(gotT, page.T...), append(gotV, page.V...)
	}
	if !awkward.Same(gotT, gotV, times, values) {
		t.Fatalf("got %d points that differ from the %d stored", len(gotT), len(times))
	}
}

// No question, and no answer, may crash a node.
func FuzzMessages(f *testing.F) {
	rng := rand.New(rand.NewPCG(2, 2))
	times, values := make([]int64, 90), make([]float64, 90)
	for i := range times {
		times[i], values[i] = int64(i), math.Round(rng.NormFloat64()*10)
	}
	var shards []shard
	for i := 0; i < 90; i += 15 {
		shards = append(shards, newShard(f, times[i:i+15], values[i:i+15], 1, rng))
	}
	for round := range uint8(4) {
		f.Add(round, round%2 == 0, uint8(3), byte(1))
	}
	f.Fuzz(func(_ *testing.T, badRound uint8, inAnswer bool, at uint8, change byte) {
		spec := &Spec{Method: []chart.Method{chart.LTTB, chart.LTTBTime}[badRound/4%2], End: 90, Points: 20}
		shards, pieces := clipShards(shards, spec)
		how := Strategy{Way: TwoGuesses, Hulls: badRound/8%2 == 1}
		if badRound/16%2 == 1 {
			how.ShortSketches, how.SpareBytes, pieces = longestSketchedBucket, 4096, pieces[:2+badRound/32%5]
		}
		job := NewChart(spec, pieces, how)
		var w Worker
		for round := range uint8(20) {
			var r Round
			job.Ask(&r)
			for _, step := range r.Steps {
				s := &shards[step.Piece]
				w.Part.Reset(s.runs, s.t, s.v, s.First, s.Last)
				if round == badRound%4 && !inAnswer {
					step.Question[int(at)%len(step.Question)] ^= change
				}
				answer, err := w.Answer(nil, spec, step.Question)
				if round == badRound%4 && inAnswer && err == nil {
					answer[int(at)%len(answer)] ^= change
				}
				if err != nil || job.Accept(step.Piece, answer) != nil {
					return
				}
			}
		}
		job.Result(nil, nil)
	})
}
