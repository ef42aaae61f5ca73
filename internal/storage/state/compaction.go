package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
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
	s.workMu.Lock()
	defer s.workMu.Unlock()
	return slices.Sorted(maps.Keys(s.manifest.windows)), maps.Clone(s.manifest.windows)
}

// NewestWindow returns the last window that has a file, up to limit.
func (s *State) NewestWindow(limit int64) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.manifest.byWindow[limit]) > 0 {
		return limit
	}
	newest := int64(math.MinInt64)
	for window := range s.manifest.byWindow {
		if window <= limit {
			newest = max(newest, window)
		}
	}
	return newest
}

// isAhead reports whether a time had not yet come when the last job began.
func (s *State) isAhead(t int64) bool { return s.Present != 0 && t >= s.Present }

// Settle takes a window off that list, unless it has changed again.
func (s *State) Settle(window int64, version uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	if s.manifest.windows[window] == version {
		delete(s.manifest.windows, window)
	}
}

// PlanCompaction returns the merge that a window needs next, with its Inputs and Series filled in and the
// number of its points, or nil. A quiet window is worth more work than one that is still being written:
// its small files are joined, up to filePoints, even if they share no series.
//
// While a merge of the window is under way, after is an index from when it was planned, and only the files of
// later jobs are considered.
func (s *State) PlanCompaction(window int64, quiet bool, filePoints int64, after uint64) (*manifest.Merge, int64) {
	wastes := s.wastesIn(window)
	chosen := s.chooseMerge(window, false, quiet, filePoints, after, wastes)
	if chosen == nil {
		chosen = s.chooseMerge(window, true, quiet, filePoints, after, wastes)
	}
	if chosen == nil {
		return nil, 0
	}
	return s.planMerge(chosen)
}

// chooseMerge looks either at the files that lie ahead of the present or at the others. A run that joined both
// would have the live points inside it.
func (s *State) chooseMerge(window int64, ahead, quiet bool, filePoints int64, after uint64, wastes map[*file]waste) []*layer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	layers := map[uint64]*layer{}
	var wasted *layer
	dead := new(layer)
	for _, f := range s.manifest.byWindow[window] {
		if !f.live() || s.isAhead(f.runs.First) != ahead || f.ref.ID.Job < after {
			continue
		}
		l := layers[f.ref.ID.Job]
		if l == nil {
			l = new(layer)
			layers[f.ref.ID.Job] = l
		}
		l.files, l.points = append(l.files, f), l.points+f.points
		switch w := wastes[f]; {
		case w.deadSeries == f.series:
			dead.files = append(dead.files, f)
		case wasted == nil && (w.holed || 4*w.expired >= f.points || 4*w.deadSeries >= f.series): // the oldest, so each has its turn
			wasted = &layer{files: []*file{f}, points: f.points}
		}
	}
	if len(dead.files) > 0 {
		return []*layer{dead}
	}
	if len(layers) == 0 || len(layers) <= MaxRuns && !quiet && wasted == nil {
		return nil
	}
	// Take the layers in the time order of the series with most runs, so that merged runs do not interleave.
	var stack []*layer
	for _, run := range s.index.byID(deepestSeries(layers)).runsIn(window) {
		if l := layers[run.file.ref.ID.Job]; l != nil && slices.Contains(l.files, run.file) && !slices.Contains(stack, l) {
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
	return chosen
}

// deepestSeries returns the first series that is in most layers.
func deepestSeries(layers map[uint64]*layer) (deepest uint32) {
	var starts, ends []uint32 // of stretches of series that a layer has
	for _, l := range layers {
		first := len(ends)
		for _, f := range l.files {
			for i := range f.runs.Series {
				// A long series may go on in the layer's next file.
				series, from, to := f.runs.stretch(i)
				if n := len(ends); n > first && starts[n-1] <= series && series <= ends[n-1] {
					ends[n-1] = max(ends[n-1], series+to-from)
				} else {
					starts, ends = append(starts, series), append(ends, series+to-from)
				}
			}
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	ended, most := 0, 0
	for i, start := range starts {
		for ends[ended] <= start {
			ended++
		}
		if depth := i + 1 - ended; depth > most {
			deepest, most = start, depth
		}
	}
	return deepest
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

// chooseLayers picks neighbours to merge, if there are more than MaxRuns. In a quiet window it first looks for the
// longest stretch that is a quarter more than its largest layer.
func chooseLayers(stack []*layer, quiet bool) (best []*layer) {
	for i := 0; quiet && i < len(stack); i++ {
		var sum, largest int64
		for j := i; j < len(stack); j++ {
			sum, largest = sum+stack[j].points, max(largest, stack[j].points)
			if 4*sum >= 5*largest && j+1-i > len(best) {
				best = stack[i : j+1]
			}
		}
	}
	if best == nil && len(stack) > MaxRuns {
		return snowball(stack)
	}
	return best
}

// snowball begins with the smallest pair of neighbours, and takes in each next one that is at most a quarter larger
// than all that it has. That comes within a quarter of the fewest rewrites that MaxRuns allows.
func snowball(stack []*layer) []*layer {
	from := 0
	for i := range len(stack) - 1 {
		if stack[i].points+stack[i+1].points < stack[from].points+stack[from+1].points {
			from = i
		}
	}
	to, sum := from+2, stack[from].points+stack[from+1].points
	for {
		switch {
		case from > 0 && 4*stack[from-1].points <= 5*sum:
			from, sum = from-1, sum+stack[from-1].points
		case to < len(stack) && 4*stack[to].points <= 5*sum:
			to, sum = to+1, sum+stack[to].points
		default:
			return stack[from:to]
		}
	}
}

// planMerge lists each series' inputs without the lock, as that takes long in a large group.
func (s *State) planMerge(layers []*layer) (*manifest.Merge, int64) {
	var (
		files  []*file
		runs   []uint64 // a series, and below it a place in files
		points int64
	)
	for _, l := range layers {
		points += l.points
		for _, f := range l.files {
			for id := range f.eachRun {
				runs = append(runs, uint64(id)<<32|uint64(len(files)))
			}
			files = append(files, f)
		}
	}
	slices.Sort(runs)
	merge, places := &manifest.Merge{Group: s.group, Window: files[0].window}, make([]int, len(runs))
	for from, to := 0, 0; from < len(runs); from = to {
		for ; to < len(runs) && runs[to]>>32 == runs[from]>>32; to++ {
			places[to] = int(uint32(runs[to]))
		}
		merge.Series = append(merge.Series, manifest.MergeSeries{Series: uint32(runs[from] >> 32), Files: places[from:to:to]})
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range files {
		merge.Inputs = append(merge.Inputs, *f.ref)
	}
	return merge, points
}

// Trim leaves a merge's expired and erased points out of it, and the runs and series that have no others. Its job
// must have begun, as the new files are taken to lack all that was erased by then. It returns false if the inputs
// have gone.
func (s *State) Trim(merge *manifest.Merge) bool {
	for some := range slices.Chunk(merge.Series, seriesPerStep) {
		if !s.trim(merge, some) {
			return false
		}
	}
	merge.Series = slices.DeleteFunc(merge.Series, func(of manifest.MergeSeries) bool { return len(of.Files) == 0 })
	return true
}

func (s *State) trim(merge *manifest.Merge, some []manifest.MergeSeries) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range some {
		of := &some[i]
		r := s.index.byID(of.Series)
		if r == nil {
			return false
		}
		of.KeepFrom = r.keepFrom
		runs, places := r.runsIn(merge.Window), of.Files
		of.Files = places[:0]
		for _, place := range places {
			at := slices.IndexFunc(runs, func(run run) bool { return run.file.ref.ID == merge.Inputs[place].ID })
			if at < 0 {
				return false
			}
			if r.shows(runs[at], r.keepFrom, math.MaxInt64, s.Applied) {
				of.Files, of.Hidden = append(of.Files, place), r.appendHoles(of.Hidden, runs[at], s.Applied)
			}
		}
	}
	return true
}
