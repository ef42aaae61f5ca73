package holder

import (
	"cmp"
	"context"
	"math"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

// timesAtOnce bounds the points of a run that are decoded together.
const timesAtOnce = 256 << 10

// Times returns the TimeSet of a file, given all its runs. It reads the whole file, where it lies.
func (s *Store) Times(ctx context.Context, file cluster.FileRef, runs []manifest.RunInfo) (*manifest.TimeSet, error) {
	var probes []manifest.Probe
	for _, run := range runs {
		for series := range run.EachSeries {
			probes = append(probes, manifest.Probe{Series: series})
		}
	}
	var set *manifest.TimeSet
	err := probe(ctx, s, timesMethod, []cluster.FileRef{file}, probes, func(reply *manifest.TimeSet, _ []int, _, _ int) { set = reply })
	return set, err
}

func (s *Store) serveTimes(ctx context.Context, req *findRequest) (*manifest.TimeSet, error) {
	first, last, points := int64(math.MaxInt64), int64(math.MinInt64), 0
	err := s.eachRun(ctx, req, func(_ int, run *slice.Run) error {
		if from, to := run.Span(); run.Len() > 0 {
			first, last, points = min(first, from), max(last, to), points+run.Len()
		}
		return nil
	})
	if err != nil || points == 0 {
		return new(manifest.TimeSet), err
	}
	var (
		set = manifest.NewTimeSetBuilder(first, last, points)
		t   []int64
		v   []float64
	)
	err = s.eachRun(ctx, req, func(_ int, run *slice.Run) (err error) {
		for from := 0; from < run.Len() && err == nil; from += timesAtOnce {
			if t, v, err = run.AppendPoints(t[:0], v[:0], from, min(from+timesAtOnce, run.Len())); err == nil {
				set.Add(t)
			}
		}
		return cmp.Or(err, ctx.Err())
	})
	return set.Set(), err
}
