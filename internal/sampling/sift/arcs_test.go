package sift

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
	"github.com/shardline/shardline/internal/sampling/sample"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// Each point is held against its block's arc in exact fractions.
func TestPointsKeepToTheirArcs(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 7))
		times, values := slicetest.Smooth(r, 600+r.IntN(600))
		b := slice.Builder{Format: slice.Version4}
		b.Add(0, times, values)
		run := must(must(slice.Open(b.Finish())).Run(0))
		run = must(Run(&run, slice.Sieve{Points: 40, BlockBits: uint8(r.IntN(7)), Arcs: true}))
		var reader slice.Reader
		reader.Reset(&run)
		for i := range times {
			var m slice.Mark
			must(0, reader.MarkRank(&m, &run.Sieves()[0], i+1))
			page := must(reader.SievePage(&run.Sieves()[0], m.Page))
			if !keepsToArc(page, m.Block, times[i], values[i]) {
				t.Fatalf("seed %d: point %d strays from its arc", seed, i)
			}
		}
	}
}

func keepsToArc(page *slice.SievePage, block int, t int64, v float64) bool {
	exactly := func(x float64) *big.Rat { return new(big.Rat).SetFloat64(x) }
	times := func(x, y *big.Rat) *big.Rat { return new(big.Rat).Mul(x, y) }
	_, base := page.Origin()
	ends, heights := page.Knots(block, block)
	start, end, knots := ends[0], ends[1], [2]float64{heights[0] * vector.Scale, heights[1] * vector.Scale}
	passed, left := big.NewRat(t-start, end-start), big.NewRat(end-t, end-start)
	off := times(exactly(v), exactly(vector.Scale))
	off.Sub(off, exactly(base)).Sub(off, times(exactly(knots[0]), left)).Sub(off, times(exactly(knots[1]), passed))
	nearChord := new(big.Rat).Abs(off).Cmp(exactly(page.Widest())) <= 0
	bend, miss := page.Arc(block)
	off.Sub(off, times(exactly(4*bend), times(passed, left)))
	return nearChord && off.Abs(off).Cmp(exactly(miss)) <= 0 && miss <= page.Highest()
}

// One dropout used to blur the sums of times in all of its page.
func TestACurveOpensAboutOneLeafForEachBucket(t *testing.T) {
	times, values := must(fleet.New("mix_calculated", 1, 1)).Append(nil, nil, 0, 20000*day, 20002*day)
	for i := 30_000; i < len(times); i += 60_000 {
		times, values = append(times[:i], times[i+500:]...), append(values[:i], values[i+500:]...)
	}
	b := slice.Builder{Format: slice.Version4}
	b.Add(0, times, values)
	run := must(must(slice.Open(must(File(t.Context(), b.Finish())))).Run(0))
	for _, points := range []int{1728, 5184} {
		var part sample.Part
		picks := must(chart(&part, run, sample.Aim{Points: points}))
		if part.Decoded() > len(picks)*3/2 {
			t.Errorf("%d buckets of %d points opened %d leaves", len(picks), points, part.Decoded())
		}
	}
}
