package state

import (
	"maps"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/storage/holder"
)

// MaxRuns is how many runs a series may have in a window that is still being written.
const MaxRuns = 8

const maxMergeLayers = 256

// A layer is the files that one job wrote for one window. Compaction takes layers whole.
type layer struct {
	files  []*file
	points int64
}

// Unsettled returns the windows that may need compaction, each with a number that changes when it does.
func (s *State) Unsettled() (windows []int64, versions map[int64]uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Sorted(maps.Keys(s.manifest.windows)), maps.Clone(s.manifest.windows)
}

// Settle takes a window off that list, unless it has changed again.
func (s *State) Settle(window int64, version uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.manifest.windows[window] == version {
		delete(s.manifest.windows, window)
	}
}

// PlanCompaction returns the merge that a window needs next, with its Inputs and Series filled in and the
// number of its points, or nil. A quiet window is worth more work than one that is still being written:
// its small files are joined, up to filePoints, even if they share no series.
func (s *State) PlanCompaction(window int64, quiet bool, filePoints int64) (*holder.Merge, int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	layers := map[uint64]*layer{}
	depth := map[uint32]int{}
	var (
		deepest uint32
		wasted  *layer
	)
	for _, f := range s.manifest.byWindow[window] {
		if !f.live() {
			continue
		}
		l := layers[f.ref.ID.Job]
		if l == nil {
			l = new(layer)
			layers[f.ref.ID.Job] = l
		}
		for i, info := range f.runs {
			if n := len(l.files); i == 0 && n > 0 && l.files[n-1].runs[len(l.files[n-1].runs)-1].Series == info.Series {
				continue // one long series, in two files of the layer
			}
			if depth[info.Series]++; depth[info.Series] > depth[deepest] {
				deepest = info.Series
			}
		}
		l.files, l.points = append(l.files, f), l.points+f.points
		if s.LastExpiry > 0 && 4*s.expiredPoints(f) >= f.points {
			wasted = &layer{files: []*file{f}, points: f.points}
		}
	}
	if len(layers) == 0 {
		return nil, 0
	}
	// Take the layers in the time order of the series with most runs, so that merged runs do not interleave.
	var stack []*layer
	for _, run := range s.index.series[deepest].runsIn(window) {
		if l := layers[run.file.ref.ID.Job]; run.file.live() && !slices.Contains(stack, l) {
			stack = append(stack, l)
		}
	}
	chosen := chooseLayers(stack, quiet)
	if chosen == nil && quiet {
		chosen = chooseLayers(smallLayers(layers, filePoints), quiet)
	}
	if chosen == nil && wasted != nil {
		chosen = []*layer{wasted}
	}
	if chosen == nil {
		return nil, 0
	}
	return s.planMerge(chosen)
}

// runsIn returns the series' runs in one window.
func (r *record) runsIn(window int64) []run {
	runs := r.runs[sort.Search(len(r.runs), func(i int) bool { return r.runs[i].file.window >= window }):]
	return runs[:sort.Search(len(runs), func(i int) bool { return runs[i].file.window > window })]
}

// smallLayers returns the oldest layers that would fit in one file and are each under half of one.
func smallLayers(layers map[uint64]*layer, filePoints int64) (small []*layer) {
	room := filePoints
	for _, job := range slices.Sorted(maps.Keys(layers)) {
		if l := layers[job]; l.points < filePoints/2 && l.points <= room && len(small) < maxMergeLayers {
			small, room = append(small, l), room-l.points
		}
	}
	return small
}

// chooseLayers picks neighbours to merge. A point is rewritten only when its layer grows by a fixed
// factor, threefold in a busy window and by a quarter in a quiet one, or when nothing else can bring the
// count down to MaxRuns.
func chooseLayers(stack []*layer, quiet bool) []*layer {
	if len(stack) <= MaxRuns && !quiet {
		return nil
	}
	var best, smallestPair []*layer
	for i := range stack {
		var sum, largest int64
		for j := i; j < len(stack); j++ {
			sum, largest = sum+stack[j].points, max(largest, stack[j].points)
			grows := sum >= 3*largest || quiet && 4*sum >= 5*largest
			if grows && j+1-i > len(best) {
				best = stack[i : j+1]
			}
			if j == i+1 && (smallestPair == nil || sum < smallestPair[0].points+smallestPair[1].points) {
				smallestPair = stack[i : j+1]
			}
		}
	}
	if best == nil && len(stack) > MaxRuns {
		return smallestPair
	}
	return best
}

func (s *State) planMerge(layers []*layer) (*holder.Merge, int64) {
	merge := &holder.Merge{Group: s.group}
	inputs := map[uint32][]int{}
	var points int64
	for _, l := range layers {
		points += l.points
		for _, f := range l.files {
			merge.Window = f.window
			for _, info := range f.runs {
				inputs[info.Series] = append(inputs[info.Series], len(merge.Inputs))
			}
			merge.Inputs = append(merge.Inputs, *f.ref)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(inputs)) {
		merge.Series = append(merge.Series, holder.MergeSeries{Series: id, KeepFrom: s.index.series[id].keepFrom, Files: inputs[id]})
	}
	return merge, points
}
