package state

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/model/cluster"
)

// This is what a leader reads to plan its merges. Package upkeep has the plans, on which replicas need not agree.

// Unsettled returns the spans that may need compaction, each with a number that changes when it does.
func (s *State) Unsettled() (spans []cluster.Span, versions map[cluster.Span]uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	return slices.SortedFunc(maps.Keys(s.manifest.windows), cluster.CompareSpans), maps.Clone(s.manifest.windows)
}

// NewestWindow returns the last window that has a file, up to limit.
func (s *State) NewestWindow(limit int64) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.manifest.byWindow[limit]) > 0 {
		return limit
	}
	newest, shelved := int64(math.MinInt64), *s.manifest.shelved.ofLength(1)
	if at := sort.Search(len(shelved), func(i int) bool { return shelved[i].window > limit }); at > 0 {
		newest = shelved[at-1].window
	}
	for window, files := range s.manifest.byWindow {
		if window <= limit && slices.ContainsFunc(files, func(f *file) bool { return f.ref.Span == 0 }) {
			newest = max(newest, window)
		}
	}
	return newest
}

// isAhead reports whether a time had not yet come when the last job began.
func (s *State) isAhead(t int64) bool { return s.Present != 0 && t >= s.Present }

// Settle takes a span off that list, unless it has changed again.
func (s *State) Settle(span cluster.Span, version uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	m := &s.manifest
	if m.windows[span] != version {
		return
	}
	delete(m.windows, span)
	if m.settled++; m.settled > 4*len(m.windows) { // a map never shrinks
		m.windows, m.settled = maps.Collect(maps.All(m.windows)), 0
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

	file *file
	runs *runTable // see OpenFiles
}

// LiveFiles returns those of exactly that span. That may visit every run, so it lets entries be applied between files.
func (s *State) LiveFiles(span cluster.Span) (live []*LiveFile, _ error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	add := func(f *file, waste Waste) { live = append(live, s.liveFile(f, waste)) }
	rd := s.newReading(s.Applied, new(Selection))
	for _, f := range s.manifest.slicesIn(span) {
		switch {
		case !f.live():
		case !s.mayHaveWaste(f):
			add(f, Waste{})
		case !rd.open([]*file{f}, everyFile, func(t table) { add(f, s.vet(t)) }) || !rd.rest():
			return nil, rd.err
		}
	}
	slices.SortFunc(live, func(a, b *LiveFile) int { return cluster.CompareFileIDs(a.Ref.ID, b.Ref.ID) })
	return live, nil
}

func (s *State) liveFile(f *file, waste Waste) *LiveFile {
	return &LiveFile{
		FileInfo: f.info(), Waste: waste, First: f.first, Ahead: s.isAhead(f.first),
		Series: int64(f.series), FirstSeries: f.firstSeries, LastSeries: f.lastSeries, file: f,
	}
}

// vet is wasteOf, and notes a shelved slice that turns out to have no erased points.
func (s *State) vet(t table) Waste {
	waste := s.wasteOf(t)
	if f := t.file; f.shelf != nil && s.mayBeErased(f) && !waste.hidden {
		s.workMu.Lock()
		defer s.workMu.Unlock()
		s.manifest.cleared[f] = s.Applied
	}
	return waste
}

// OpenFiles lets Stretches and Start be called, until CloseFiles.
func (s *State) OpenFiles(files []*LiveFile) error {
	tables, err := s.tablesOf(files)
	for i, t := range tables {
		files[i].runs = t.runTable
	}
	return err
}

// CloseFiles lets go of the files' runs, so that a plan which waits keeps none in memory.
func CloseFiles(files []*LiveFile) {
	for _, f := range files {
		f.runs = nil
	}
}

// ErrGone says that a file has died since it was listed.
var ErrGone = errors.New("a file has gone")

func (s *State) tablesOf(live []*LiveFile) ([]table, error) {
	ids := make([]cluster.FileID, len(live))
	for i, f := range live {
		ids[i] = f.Ref.ID
	}
	return s.tables(ids)
}

// Stretch is the series [From, To).
type Stretch struct{ From, To uint32 }

// Stretches returns the file's series, in order.
func (f *LiveFile) Stretches() []Stretch {
	var stretches []Stretch
	for i := range f.runs.Series {
		series, from, to := f.runs.stretch(i)
		if i == 0 || stretches[len(stretches)-1].To != series {
			stretches = append(stretches, Stretch{From: series})
		}
		stretches[len(stretches)-1].To = series + to - from
	}
	return stretches
}

// Start returns the time of a series' first point in the file, if it has any.
func (f *LiveFile) Start(series uint32) (int64, bool) {
	run, ok := table{f.runs, f.file}.runOf(series)
	return run.First, ok
}
