package home

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
)

// filesAtOnce is how many slices are asked for their last points side by side.
const filesAtOnce = 8

// lastSearch looks for a series' last point up to a time.
type lastSearch struct {
	of    *View
	left  []stretch // the one that ends last comes first
	found retention.Value
	err   error

	runs   []Run
	copies CopyReader      // or nil
	copied retention.Value // the latest that it has given, which is spelled out
}

// stretch is a part of a run that has no hole.
type stretch struct {
	file        *cluster.FileRef
	first, last int64
}

func newLastSearch(of, points *View, last int64) *lastSearch {
	search := &lastSearch{of: of, runs: points.Runs}
	if n := len(points.T); n > 0 {
		search.found = retention.Value{Has: true, T: points.T[n-1], V: points.V[n-1]}
	}
	for _, run := range points.Runs {
		for from, to := range points.Hidden.In(run.File.ID).Around(max(points.First, run.First), min(last, run.Last)) {
			search.left = append(search.left, stretch{run.File, from, to})
		}
	}
	slices.SortStableFunc(search.left, func(a, b stretch) int { return cmp.Compare(b.last, a.last) })
	return search
}

func (l *lastSearch) goesOn() bool {
	return l.err == nil && len(l.left) > 0 && (!l.found.Has || l.found.T < l.left[0].last)
}

// searchLasts ends some searches. As a rule that takes one stretch of each. A slice that cannot be read fails only those that need it.
func (s *Service) searchLasts(ctx context.Context, searches []*lastSearch) {
	for {
		byFile := map[cluster.FileID][]*lastSearch{}
		for _, search := range searches {
			if search.goesOn() {
				id := search.left[0].file.ID
				byFile[id] = append(byFile[id], search)
			}
		}
		if len(byFile) == 0 {
			return
		}
		ids := slices.SortedFunc(maps.Keys(byFile), cluster.CompareFileIDs)
		_ = sched.Each(s.Runtime, len(ids), filesAtOnce, func(i int) error {
			var err error
			for some := range slices.Chunk(byFile[ids[i]], probesPerCall) {
				if first := some[0]; err == nil && first.copies != nil && first.left[0].file.Offloaded() {
					err = readCopies(ctx, some)
				} else if err == nil {
					err = s.readStretchEnds(ctx, some)
				}
				for _, search := range some {
					search.left, search.err = search.left[1:], err
				}
			}
			return nil
		})
	}
}

// readStretchEnds shows some searches the last points of their next stretches, which lie in one slice.
func (s *Service) readStretchEnds(ctx context.Context, searches []*lastSearch) error {
	ctx, cancel := s.Runtime.WithTimeout(ctx, 2*stepTimeout)
	defer cancel()
	files, bounds := []cluster.FileRef{*searches[0].left[0].file}, make([]manifest.Probe, len(searches))
	for i, search := range searches {
		next := search.left[0]
		bounds[i] = manifest.Probe{Series: search.of.ID, Times: []int64{next.first, next.last + 1}}
	}
	ranks, err := s.Store.Ranks(ctx, files, bounds)
	if err != nil {
		return err
	}
	var ends []manifest.Probe
	var askers []*lastSearch
	for i, search := range searches {
		if from, to := ranks[i][0], ranks[i][1]; from < to {
			ends = append(ends, manifest.Probe{Series: search.of.ID, Times: []int64{int64(to - 1)}})
			askers = append(askers, search)
		}
	}
	times, err := s.Store.TimesAt(ctx, files, ends)
	if err != nil {
		return err
	}
	for i := range ends {
		ends[i].Times = times[i]
	}
	hits, err := s.Store.Find(ctx, files, ends)
	for _, hit := range hits {
		point := retention.Value{Has: true, T: times[hit.Probe][0], V: hit.Value}
		if search := askers[hit.Probe]; point.Outlasts(search.found) {
			search.found = point
		}
	}
	return err
}
