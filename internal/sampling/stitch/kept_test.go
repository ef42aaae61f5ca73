package stitch

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/sampling/reference"
)

// A series grows by a few runs at a time, and each chart goes on from what an earlier one has kept.
func TestKeptLinesNeverChangeAnAnswer(t *testing.T) {
	seeds := *levelSeeds
	if testing.Short() {
		seeds /= 15
	}
	resumed := 0
	for seed := range uint64(seeds) {
		rng := rand.New(rand.NewPCG(seed, 37))
		s, step := awkwardShelf(t, rng)
		for i, bare := 0, []int{1 << 30, 8, 2}[rng.IntN(3)]; i < len(s.runs); i++ {
			if rng.IntN(bare) == 0 {
				s.runs[i].pages = nil
			}
		}
		for k := 0; k < 8 && s.len() > 0; k++ {
			if spec := s.request(rng, step); spec.MayDraw() {
				resumed += s.chartAsItGrows(t, rng, spec)
			}
			if t.Failed() {
				t.Fatalf("seed %d, request %d", seed, k)
			}
		}
	}
	if resumed < 2*seeds {
		t.Fatalf("only %d lines went on from a kept one", resumed)
	}
}

func (s *shelf) chartAsItGrows(t *testing.T, rng *rand.Rand, spec *Spec) (resumed int) {
	all := s.columns
	defer func() { s.columns = all }()
	_, _, segments, runs := s.plan(spec, math.MinInt64, never)
	keepable := slices.IndexFunc(runs, func(r *leveledRun) bool { return r.Holes || r.Last >= spec.Last() })
	if keepable < 0 {
		keepable = len(runs)
	}
	var kept *Kept
	for covered, n := 0, 0; n < len(segments); {
		n = min(len(segments), n+1+rng.IntN(1+len(segments)/4))
		s.t, s.v = reference.Clip(all.t, all.v, math.MinInt64, segments[n-1].Last+1)
		whole, _ := s.drawOn(t, spec, &Drawing{Segments: segments[:n]}, runs[:n], never)
		for range 2 { // the second may have nothing left to draw
			d := &Drawing{From: kept, Segments: segments[covered:n], Keep: max(0, min(keepable, n-rng.IntN(2))-covered)}
			line, longer := s.drawOn(t, spec, d, runs[covered:n], never)
			if line == nil && whole != nil {
				t.Errorf("%+v: keeping %d of %d segments, and then %d more, takes a detour", spec, covered, n, d.Keep)
			}
			if line != nil {
				if err := s.check(t, line, spec, math.MinInt64); err != nil {
					t.Errorf("%+v, with %d of %d segments kept, and then %d more: %v", spec, covered, n, d.Keep, err)
				}
				resumed += min(covered, 1)
			}
			if longer != nil {
				kept, covered = longer, covered+d.Keep
			}
		}
	}
	return resumed
}
