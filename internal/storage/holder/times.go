package holder

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	maxGrids = 4 << 10
	// maxUnionWork bounds the times that are sorted for a file whose series differ in their times.
	maxUnionWork = 2 << 20
)

var errIrregular = errors.New("the file's times are too irregular to list")

// Times returns the TimeSet of a file, given all its runs. It reads the whole file, where it lies.
func (s *Store) Times(ctx context.Context, file cluster.FileRef, runs []RunInfo) (*TimeSet, error) {
	var probes []Probe
	for _, run := range runs {
		for series := range run.EachSeries {
			probes = append(probes, Probe{Series: series})
		}
	}
	var set *TimeSet
	err := s.probe(ctx, []cluster.FileRef{file}, probes, func(ctx context.Context, node cluster.NodeID, req *findRequest, _ []int) (err error) {
		set, err = timesMethod.Call(ctx, s.cfg.Net, node, req)
		return err
	})
	return set, err
}

func (s *Store) serveTimes(ctx context.Context, req *findRequest) (*TimeSet, error) {
	var (
		union, t []int64
		v        []float64
		work     int
	)
	err := s.eachRun(ctx, req, func(_ int, run *slice.Run) (err error) {
		if run.Len() > maxUnionWork {
			return errIrregular
		}
		if t, v, err = run.AppendPoints(t[:0], v[:0], 0, run.Len()); err != nil || includes(union, t) {
			return cmp.Or(err, ctx.Err())
		}
		if work += len(union) + len(t); work > maxUnionWork {
			return errIrregular
		}
		union = append(union, t...)
		slices.Sort(union)
		union = slices.Compact(union)
		return nil
	})
	if errors.Is(err, errIrregular) {
		return new(TimeSet), nil
	}
	return NewTimeSet(union), err
}

// includes reports whether all has each of some. Both ascend.
func includes(all, some []int64) bool {
	for _, t := range some {
		if len(all) == 0 || all[0] != t {
			i, found := slices.BinarySearch(all, t)
			if !found {
				return false
			}
			all = all[i:]
		}
		all = all[1:]
	}
	return true
}

// NewTimeSet returns the set of some ascending times, or an unknown set if they take too many grids.
func NewTimeSet(times []int64) *TimeSet {
	var grids []Grid
	for _, t := range times {
		if n := len(grids); n > 0 {
			g := &grids[n-1]
			if step := uint64(t) - uint64(g.Last); g.First == g.Last || step == g.Step {
				g.Last, g.Step = t, step
				continue
			}
		}
		if len(grids) == maxGrids {
			return new(TimeSet)
		}
		grids = append(grids, Grid{t, t, 1})
	}
	return &TimeSet{grids}
}

// Lacks reports whether the file surely has none of the times. A nil TimeSet is unknown.
func (s *TimeSet) Lacks(times []int64) bool {
	return s != nil && len(s.Grids) > 0 && !slices.ContainsFunc(times, func(t int64) bool {
		i := sort.Search(len(s.Grids), func(i int) bool { return s.Grids[i].Last >= t })
		return i < len(s.Grids) && s.Grids[i].First <= t && (uint64(t)-uint64(s.Grids[i].First))%s.Grids[i].Step == 0
	})
}
