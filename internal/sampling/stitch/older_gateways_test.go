package stitch

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// askStoredWindows asks for one run's windows from its level, as a gateway of cluster version 4 does.
func (s *shelf) askStoredWindows(spec *Spec, span Piece, source PageSource) (windows []byte, found bool) {
	level, _ := spec.Level()
	question := appendTime(appendTime(appendInts(nil, int64(level), 0), span.First), span.Last)
	r := read(noError(s.worker.AnswerStored(nil, spec, question, source)))
	found = r.flag()
	return r.Take(r.int()), found
}

func TestAnOlderGatewayGetsExactWindowsFromLevelsAndFromPoints(t *testing.T) {
	var fromLevels, fromPoints int
	for seed := range uint64(150) {
		if thinned(seed) {
			continue
		}
		rng := rand.New(rand.NewPCG(seed, 29))
		s, step := awkwardShelf(t, rng)
		lost := func() bool { return rng.IntN(16) == 0 }
		for k := 0; k < 8 && s.len() > 0; k++ {
			of := awkward.Aggregation(rng, s.t)
			of.Every = step * []int64{0, 1, 2, 5, 30, 360}[rng.IntN(6)]
			one, other := s.instant(rng, step), s.instant(rng, step)
			spec := &Spec{Start: min(one, other), End: max(one, other) + 1, Aggregation: &of}
			_, leveled := spec.Level()
			shards, _, segments, runs := s.plan(spec, spec.Start, always)
			var answers [][]byte
			for i, g := range segments {
				if leveled && g.Stored && g.Exact {
					if windows, found := s.askStoredWindows(spec, g.Piece, pagesOf(runs[i:i+1], lost)); found {
						answers, fromLevels = append(answers, windows), fromLevels+1
						continue
					}
				}
				p := &shards[i]
				s.worker.Part.ResetCut(p.runs, p.holes, p.t, p.v, g.First, g.Last)
				answers, fromPoints = append(answers, noError(s.worker.Answer(nil, spec, []byte{opAggregate}))), fromPoints+1
			}
			got, want := chart.Aggregates{Functions: of.Functions}, reference.Aggregate(s.t, s.v, spec.Start, spec.End, of.Every)
			if err := readWindows(&got.Table, &of, answers...); err != nil || !awkward.SameWindows(&got, chart.Row{To: int32(len(got.T))}, want) {
				t.Fatalf("seed %d: %+v in [%d, %d) is wrong: %v", seed, of, spec.Start, spec.End, err)
			}
		}
	}
	if fromLevels == 0 || fromPoints == 0 {
		t.Errorf("%d answers came from levels and %d from points, want some of each", fromLevels, fromPoints)
	}
}
