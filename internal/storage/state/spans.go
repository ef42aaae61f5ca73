package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// This is what a leader reads to choose the spans of slices. Replicas need not agree on that choice.

// WidestSpans returns those that have any slice, in order.
func (s *State) WidestSpans() []cluster.Span {
	s.mu.RLock()
	defer s.mu.RUnlock()
	spans := map[cluster.Span]struct{}{}
	for _, f := range s.manifest.files {
		if f.isSlice() && f.live() {
			spans[cluster.SpanAround(f.window, cluster.WidestSpan)] = struct{}{}
		}
	}
	return slices.SortedFunc(maps.Keys(spans), cluster.CompareSpans)
}

// SlicesWithin returns the live slices of a span and of all its parts, by ID. It reads no runs, and leaves Waste out.
func (s *State) SlicesWithin(span cluster.Span) (live []*LiveFile) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var files []*file
	for _, list := range s.manifest.shelved {
		files = append(files, listedUnder(list, span.First, span.Last())...)
	}
	for i := range span.Length {
		files = append(files, s.manifest.byWindow[span.First+i]...)
	}
	for _, f := range files {
		if f.live() && f.span().Length <= span.Length {
			live = append(live, s.liveFile(f, Waste{}))
		}
	}
	slices.SortFunc(live, func(a, b *LiveFile) int { return cluster.CompareFileIDs(a.Ref.ID, b.Ref.ID) })
	return live
}

// Runs returns those of an open file, in a new list.
func (f *LiveFile) Runs() []manifest.RunInfo { return table{f.runs, f.file}.runInfos() }

// Unsettle notes that some slices are about to be merged.
func (s *State) Unsettle(files []*LiveFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		if _, listed := s.manifest.windows[f.Span()]; !listed {
			s.manifest.unsettle(f.Span())
		}
	}
}

// KeepNanos returns for how long a series keeps its points. Zero is forever.
func (s *State) KeepNanos(series uint32) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r := s.index.byID(series); r != nil && int(r.rule) < len(s.rules) {
		return s.rules[r.rule].KeepNanos
	}
	return 0
}

// SpanFinder says in which span a job's new points belong: that of the runs which they lie among. A query merges
// overlapping runs on one node, so they must share their holders.
type SpanFinder struct {
	state      *State
	sliceNanos int64
	wide       map[int64][]*LiveFile // by each window that was asked for, the widest first
	tables     map[*file]table
	failed     bool // to fetch a manifest; upkeep then brings the runs together later

	series uint32
	used   []cluster.Span // by that series, in order
}

// NewSpanFinder returns one for windows of a length.
func (s *State) NewSpanFinder(sliceNanos int64) *SpanFinder {
	return &SpanFinder{state: s, sliceNanos: sliceNanos, wide: map[int64][]*LiveFile{}, tables: map[*file]table{}}
}

// Of returns the span for a series' points in a window. Series come one after another, each with rising windows.
func (sf *SpanFinder) Of(series uint32, window int64) cluster.Span {
	if series != sf.series {
		sf.series, sf.used = series, sf.used[:0]
	}
	span := sf.among(series, window)
	if span.Length == 1 || len(sf.used) > 0 && sf.used[len(sf.used)-1] == span {
		return span
	}
	if slices.Contains(sf.used, span) { // the runs that one job gives a series never interleave
		return cluster.OneWindow(window)
	}
	sf.used = append(sf.used, span)
	return span
}

// among returns the widest span in which a series has points both up to a window and from it on.
func (sf *SpanFinder) among(series uint32, window int64) cluster.Span {
	var span cluster.Span
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	for _, f := range sf.wideAround(window) {
		run, ok := sf.runIn(f, series)
		if !ok {
			continue
		}
		if f.Span() != span {
			span, first, last = f.Span(), run.First, run.Last
		}
		first, last = min(first, run.First), max(last, run.Last)
		if cluster.WindowOf(first, sf.sliceNanos) <= window && window <= cluster.WindowOf(last, sf.sliceNanos) {
			return span
		}
	}
	return cluster.OneWindow(window)
}

func (sf *SpanFinder) wideAround(window int64) []*LiveFile {
	files, known := sf.wide[window]
	if known {
		return files
	}
	s := sf.state
	s.mu.RLock()
	defer s.mu.RUnlock()
	for length := int64(cluster.WidestSpan); length > 1; length /= cluster.SpanStep {
		span := cluster.SpanAround(window, length)
		for _, f := range s.manifest.slicesIn(span) {
			if f.live() {
				files = append(files, s.liveFile(f, Waste{}))
			}
		}
	}
	sf.wide[window] = files
	return files
}

func (sf *SpanFinder) runIn(f *LiveFile, series uint32) (run, bool) {
	if series < f.FirstSeries || series > f.LastSeries {
		return run{}, false
	}
	t, known := sf.tables[f.file]
	if !known && !sf.failed {
		s := sf.state
		s.mu.RLock()
		rd := s.newReading(s.Applied, &Selection{Fetch: s.FetchForWrite})
		sf.failed = !rd.open([]*file{f.file}, everyFile, func(its table) { t = its })
		s.mu.RUnlock()
		sf.tables[f.file] = t
	}
	if t.runTable == nil {
		return run{}, false
	}
	return t.runOf(series)
}
