package sift

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
)

// AddBuckets has assembly for most of its marks. Each must have the bits that marking it alone gives.
func TestBucketsOfAPageAreThoseOfItsMarks(t *testing.T) {
	defer vector.Limit(vector.AVX512)
	compared := 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 7))
		vector.Limit(vector.Tier(seed % 3))
		clock, shape := slicetest.TimeShapes[r.IntN(len(slicetest.TimeShapes))].Name, slicetest.ValueShapes[r.IntN(len(slicetest.ValueShapes))].Name
		times, values := slicetest.Make(r, clock, shape, 600+r.IntN(9000))
		b := slice.Builder{Format: slice.Version4}
		b.Add(0, times, values)
		run := must(must(slice.Open(b.Finish())).Run(0))
		run = must(Run(&run, slice.Sieve{Points: 20 + r.IntN(100), BlockBits: uint8(r.IntN(7))}))
		if len(run.Sieves()) == 0 {
			continue
		}
		var reader slice.Reader
		reader.Reset(&run)
		sieve, shift := &run.Sieves()[0], r.IntN(3)
		for start := 0; start < len(times); start += 1 + r.IntN(500) {
			var marks [17]slice.Mark
			var guesses [16]vector.Guess
			var ranks []int
			for k, at := 0, start-shift; k < len(guesses); k++ {
				at += 1<<sieve.BlockBits + r.IntN(200)
				ranks = append(ranks, max(at, 0))
			}
			must(0, reader.MarkRank(&marks[0], sieve, start))
			page, limit := must(reader.SievePage(sieve, marks[0].Page)), len(times)-r.IntN(2)*r.IntN(len(times))
			n := page.AddBuckets(guesses[:], marks[:], ranks, shift, limit, 3)
			if n < len(ranks) && ranks[n]+shift <= min(limit, page.End()) && ranks[n]+shift-marks[n].Rank > max(1<<sieve.BlockBits, 2) {
				t.Fatalf("seed %d: it stopped at bucket %d from %d", seed, n, start)
			}
			for k := range n {
				var mark slice.Mark
				var guess vector.Guess
				page.MarkRank(&mark, ranks[k]+shift)
				if page.SetGuess(&guess, &marks[k], &mark); mark != marks[k+1] || guess != guesses[k] || mark.Rank > limit {
					t.Fatalf("seed %d: got %+v and %+v, want %+v and %+v", seed, marks[k+1], guesses[k], mark, guess)
				}
			}
			compared += n
		}
	}
	if compared < 10_000 {
		t.Errorf("only %d buckets were compared", compared)
	}
}
