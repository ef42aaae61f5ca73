package sift

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/slice"
)

const (
	// A sieve of arcs serves buckets from fewestForArcs points, and up to arcsReach times as many.
	arcBlockBits, fewestForArcs, arcsReach = 7, 1024, 16
	// It is kept if it opens at most this share of the leaves that the pyramid does.
	arcsShare = 0.8
)

// arcTrials are the points in the buckets of its trial charts.
var arcTrials = []int{1700, 5000}

// arcs returns a sieve of arcs, or none. It is for buckets that the other sieves leave to the pyramid.
func (s *sifter) arcs(run *slice.Run, tier *slice.Tier, others []*slice.SieveWriter, step func() error) ([]*slice.SieveWriter, error) {
	if !run.MayLink() || len(others) == slice.MaxSieves {
		return nil, nil
	}
	var tried []int
	var limits []float64
	for _, points := range arcTrials {
		if fewestBuckets*points > run.Len() || anyServes(others, points) {
			continue
		}
		tried, limits = append(tried, points), append(limits, arcsShare*s.trial.leaves(*run, points))
	}
	if len(tried) == 0 || slices.Min(limits) < 1 { // with arcs every bucket opens a leaf
		return nil, s.trial.part.Err()
	}
	first, last := run.Span()
	nanos := min(fewestForArcs*float64(uint64(last-first))/float64(run.Len()), slice.MaxSievedTime)
	shape := slice.Sieve{Points: fewestForArcs, Nanos: int64(nanos), BlockBits: arcBlockBits, Reach: arcsReach, Arcs: true}
	built, err := s.sieves(run, []slice.Sieve{shape}, math.MaxInt, step)
	if len(built) == 0 {
		return nil, err
	}
	sifted, err := runWith(run, tier.With(built...))
	if err != nil {
		return nil, err
	}
	for k, points := range tried {
		if s.trial.leaves(sifted, points) > limits[k] {
			return nil, s.trial.part.Err()
		}
	}
	return built, s.trial.part.Err()
}

func anyServes(sieves []*slice.SieveWriter, points int) bool {
	return slices.ContainsFunc(sieves, func(w *slice.SieveWriter) bool {
		return w.Points <= points && (w.Reach == 0 || points <= w.Points*int(w.Reach))
	})
}
