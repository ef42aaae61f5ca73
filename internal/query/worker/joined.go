package worker

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/sides"
)

// joinedRun is some neighbouring runs of a view, whose levels are in an almanac.
type joinedRun struct {
	name        uint64
	runs        int
	first, last int64
}

// widen has a chart that can use almanacs read whole seasons, since a joined run is named after all its runs.
func (s *storedRuns) widen(sel *home.Selection, t *cluster.Topology) {
	if s.sides == nil || !s.level.Joins() || t.Offload == nil {
		return
	}
	if s.window = t.SliceNanos; sel.Since != 0 { // a refresh gets outlines of heads, which could not be cut back
		return
	}
	if first, _, ok := sides.SeasonAround(sel.First, s.window); ok {
		sel.First = first
	}
	if _, last, ok := sides.SeasonAround(sel.Last, s.window); ok {
		sel.Last = last
	}
}

// join returns the longest joined run that begins with a view's run i, and shares its span with no other point and no
// delete. No earlier run may reach into run i. If there is none, it has no runs.
func (s *storedRuns) join(view *home.View, i int) joinedRun {
	runs := view.Runs[i:]
	if s.window == 0 {
		return joinedRun{}
	}
	seasonOf := func(run int) int64 {
		window := cluster.WindowOf(view.Runs[run].First, s.window)
		return sides.SeasonOf(view.Runs[run].File.SpanAt(window).First, s.window)
	}
	season, to := seasonOf(i), int64(math.MaxInt64)
	if _, _, ok := sides.SeasonAround(runs[0].First, s.window); !ok || i > 0 && seasonOf(i-1) == season {
		return joinedRun{}
	}
	if k, _ := slices.BinarySearch(view.T, runs[0].First); k < len(view.T) {
		to = view.T[k] - 1
	}
	var sum sides.Join
	rule, last := s.sides.Rule(), int64(math.MinInt64)
	s.joins = s.joins[:0]
	for k := range runs {
		if seasonOf(i+k) != season || runs[k].Last > to || !runs[k].File.Offloaded() || view.Hidden.In(runs[k].File.ID) != nil {
			break
		}
		sum.Add(runs[k].File, runs[k].Count)
		if last = max(last, runs[k].Last); k+1 == len(runs) || runs[k+1].First > last {
			s.joins = append(s.joins, joinedRun{sum.Name(rule), k + 1, runs[0].First, last})
		}
	}
	for _, joined := range slices.Backward(s.joins) {
		if s.sides.Fewest(sides.Joined(runs[0].File, joined.name), s.level) == 0 {
			return joined
		}
	}
	return joinedRun{}
}
