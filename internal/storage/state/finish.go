package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// unfinished reports whether a file is due to be rewritten for its own sake. What seals and merges leave without tiers
// in the window that is being written will be merged again.
func (f *file) unfinished(written int64) bool {
	passing := f.window == written && f.ref.Stage == cluster.LacksTiers && f.From != f.Added
	return f.live() && f.ref.Stage != cluster.Finished && !passing
}

// NoWindow stands for the window that is being written, if none is.
const NoWindow = math.MaxInt64

// UnfinishedBytes returns the size of the files that are due to be rewritten, while a window is being written.
func (s *State) UnfinishedBytes(written int64) (bytes int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.manifest.files {
		if f.unfinished(written) {
			bytes += f.ref.Size
		}
	}
	return bytes
}

// due reports whether a file is to be rewritten now. One that only lacks tiers must have been there at an index.
func (f *file) due(index uint64, written int64) bool {
	return f.unfinished(written) && (f.From <= index || f.ref.Stage == cluster.OldFormat)
}

// UnfinishedWindows returns the windows that PlanFinish has work in. The latest is first, as that is charted most.
func (s *State) UnfinishedWindows(index uint64, written int64) (windows []int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for window, files := range s.manifest.byWindow {
		if slices.ContainsFunc(files, func(f *file) bool { return f.due(index, written) }) {
			windows = append(windows, window)
		}
	}
	slices.Sort(windows)
	slices.Reverse(windows)
	return windows
}

// PlanFinish is like PlanCompaction, for a layer that is not cluster.Finished.
func (s *State) PlanFinish(window int64, index uint64, written int64) (*manifest.Merge, int64) {
	chosen := s.chooseUnfinished(window, index, written)
	if chosen == nil {
		return nil, 0
	}
	return s.planMerge([]*layer{chosen})
}

func (s *State) chooseUnfinished(window int64, index uint64, written int64) *layer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var first *file
	for _, f := range s.manifest.files {
		if f.window == window && f.due(index, written) {
			first = f
			break
		}
	}
	if first == nil {
		return nil
	}
	l := new(layer)
	for _, f := range s.manifest.byWindow[first.window] {
		if f.live() && f.ref.ID.Job == first.ref.ID.Job && s.isAhead(f.runs.First) == s.isAhead(first.runs.First) {
			l.files, l.points = append(l.files, f), l.points+f.points
		}
	}
	return l
}

// Span returns how long a time the files have points of.
func (s *State) Span(files []cluster.FileRef) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	for _, ref := range files {
		if f := s.manifest.find(ref.ID); f != nil {
			first, last = min(first, f.runs.First), max(last, f.last)
		}
	}
	return uint64(max(first, last) - first)
}
