package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// This is what a leader reads to plan its merges. Package upkeep has the plans, on which replicas need not agree.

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

// LiveFile is a file that fresh snapshots read.
type LiveFile struct {
	FileInfo
	Waste
	First                   int64 // the time of its earliest point
	Ahead                   bool  // that time had not yet come when the last job began
	Series                  int64 // that have a run in it
	FirstSeries, LastSeries uint32
	PieceOf                 []uint64 // see Compact

	file *file
}

// LiveFiles returns those of a window. That may visit every run, so it lets entries be applied between files.
func (s *State) LiveFiles(window int64) (live []*LiveFile) {
	s.mu.RLock()
	files, restores := slices.Clone(s.manifest.byWindow[window]), s.restores
	s.mu.RUnlock()
	for _, f := range files {
		s.mu.RLock()
		if f.live() && s.restores == restores {
			series, from, to := f.runs.stretch(len(f.runs.Series) - 1)
			live = append(live, &LiveFile{
				FileInfo: f.info(), Waste: s.wasteOf(f), First: f.runs.First, Ahead: s.isAhead(f.runs.First),
				Series: f.series, FirstSeries: f.runs.Series[0], LastSeries: series + to - from - 1, PieceOf: f.PieceOf, file: f,
			})
		}
		s.mu.RUnlock()
	}
	slices.SortFunc(live, func(a, b *LiveFile) int { return cluster.CompareFileIDs(a.Ref.ID, b.Ref.ID) })
	return live
}

// Stretch is the series [From, To).
type Stretch struct{ From, To uint32 }

// Stretches returns the file's series, in order.
func (f *LiveFile) Stretches() []Stretch {
	var stretches []Stretch
	for i := range f.file.runs.Series {
		series, from, to := f.file.runs.stretch(i)
		if i == 0 || stretches[len(stretches)-1].To != series {
			stretches = append(stretches, Stretch{From: series})
		}
		stretches[len(stretches)-1].To = series + to - from
	}
	return stretches
}

// Start returns the time of a series' first point in the file, if it has any.
func (f *LiveFile) Start(series uint32) (int64, bool) {
	run, ok := f.file.runOf(series)
	return run.First, ok
}
