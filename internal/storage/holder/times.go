package holder

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

// maxUnion bounds the times that are sorted for a file whose series differ in their times.
const maxUnion = 1 << 20

var errIrregular = errors.New("the file's times are too irregular to list")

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
	var (
		union, more, t []int64 // more is unsorted
		v              []float64
	)
	unite := func() {
		union, more = append(union, more...), more[:0]
		slices.Sort(union)
		union = slices.Compact(union)
	}
	err := s.eachRun(ctx, req, func(_ int, run *slice.Run) (err error) {
		if run.Len() > maxUnion {
			return errIrregular
		}
		t, v, err = run.AppendPoints(t[:0], v[:0], 0, run.Len())
		if err != nil || manifest.Includes(union, t) {
			return cmp.Or(err, ctx.Err())
		}
		if len(union)+len(more)+len(t) > maxUnion {
			return errIrregular
		}
		if more = append(more, t...); len(more) > 8*len(union) {
			unite()
		}
		return nil
	})
	if errors.Is(err, errIrregular) {
		return new(manifest.TimeSet), nil
	}
	unite()
	return manifest.NewTimeSet(union), err
}
