package stitch

import (
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/levels"
)

// PageSource gives visit the pages from first to last of a level, for each of a Stored step's runs that it has them of.
// One run's pages come in order. Their bytes are valid only during the visit.
type PageSource func(level levels.Level, first, last int64, visit func(run int, page int64, data []byte))

// storedRun is a run of a Stored step.
type storedRun struct {
	first, last int64
	next        int64 // the page that must come next
	pages       [2]levels.Pages
	lacks       [2]bool // some page of that list
}

func (r *storedRun) found() bool { return r.lacks == [2]bool{} }

// isRaw reports whether a chart's run has its points in the second list, in place of the level.
func (r *storedRun) isRaw() bool { return r.lacks[0] && !r.lacks[1] && len(r.pages[1]) > 0 }

type storedScratch struct {
	runs    []storedRun
	data    []byte
	windows levels.Windows
}

func (s *storedScratch) add(first, last int64) {
	n := len(s.runs)
	s.runs = slices.Grow(s.runs, 1)[:n+1] // which keeps their pages' memory
	run := &s.runs[n]
	run.first, run.last, run.lacks, run.pages[1] = first, last, [2]bool{}, run.pages[1][:0]
}

// What the answer to a Stored step has of a run.
const (
	hasNothing = iota
	hasLevel
	hasPoints
)

// AnswerStored appends the answer to a Stored step. For each run that says whether its level was found whole, and then
// has the level's pages, or the run's few points. Runs that would take more than the question allows count as not found.
func (w *Worker) AnswerStored(dst []byte, spec *Spec, question []byte, source PageSource) ([]byte, error) {
	s, r := &w.stored, read(question)
	level, limit := levels.Level(min(r.int(), int(levels.Raw))), r.int()+len(dst)
	s.runs = s.runs[:0]
	for len(r.Rest) > 0 {
		s.add(r.time(), r.time())
	}
	first := level
	if own, ok := spec.Level(); ok && level == levels.Raw {
		level = own
	}
	if r.Bad || len(s.runs) == 0 || level >= levels.NumLevels {
		return dst, errMalformed
	}
	s.collectChart(first, level, source)
	for i := range s.runs {
		run := &s.runs[i]
		data, found, has := []byte(run.pages[0]), run.found(), hasLevel
		if run.isRaw() {
			w.times, w.values = w.times[:0], w.values[:0]
			if found, has = w.addRaw(run), hasPoints; found {
				kept := spec.enough(w.times, w.values)
				s.data = compact.AppendPoints(appendInts(s.data[:0], len(w.times)), spec.origin(), kept.t, kept.v)
				data = s.data
			}
		}
		if !found || len(dst)+len(data) > limit {
			has, data = hasNothing, nil
		}
		dst = append(appendInts(dst, has, len(data)), data...)
	}
	return dst, nil
}

// addRaw appends the points of a run that isRaw to w.times and w.values, and reports whether they were sound.
func (w *Worker) addRaw(run *storedRun) bool {
	var err error
	w.times, w.values, err = levels.AppendRaw(w.times, w.values, run.pages[1], run.first, run.last)
	return err == nil
}

// EachStored yields the windows of some runs from their level of sums. Each run is given by the span to take of it, which
// cuts no cell. After a run's windows, end says whether they were all there.
func (w *Worker) EachStored(of *chart.Aggregation, level levels.Level, spans []Piece, source PageSource,
	yield func(w *chart.Window, total *exact.Total, outer bool), end func(run int, whole bool),
) {
	s := &w.stored
	s.runs = s.runs[:0]
	for _, span := range spans {
		s.add(span.First, span.Last)
	}
	s.collectFor(of, level, source)
	for i := range s.runs {
		run := &s.runs[i]
		end(i, run.found() && s.eachWindow(of, level, run, yield) == nil)
	}
}

func (s *storedScratch) collectFor(of *chart.Aggregation, level levels.Level, source PageSource) {
	s.collect(level, 0, source)
	if levels.NeedExtremes(of.Functions) {
		s.collect(level.As(levels.Extremes), 1, source)
	}
}

// collectChart finds each run's level or its raw points. If it has both, first says which it takes.
func (s *storedScratch) collectChart(first, level levels.Level, source PageSource) {
	s.collect(level, 0, source)
	if first != levels.Raw && (!level.Joins() || !slices.ContainsFunc(s.runs, func(r storedRun) bool { return r.lacks[0] })) {
		return
	}
	s.collect(levels.Raw, 1, source)
	for i := range s.runs {
		if run := &s.runs[i]; !run.lacks[0] {
			run.lacks = [2]bool{first == levels.Raw && !run.lacks[1], false}
		}
	}
}

// collect fills in one of the runs' lists of pages.
func (s *storedScratch) collect(level levels.Level, list int, source PageSource) {
	first, last := s.runs[0].first, s.runs[0].last
	for i := range s.runs {
		run := &s.runs[i]
		run.next, run.pages[list] = level.Page(run.first), run.pages[list][:0]
		first, last = min(first, run.first), max(last, run.last)
	}
	source(level, level.Page(first), level.Page(last), func(i int, page int64, data []byte) {
		if run := &s.runs[i]; page == run.next && page <= level.Page(run.last) {
			run.next, run.pages[list] = page+1, levels.AppendPage(run.pages[list], data)
		}
	})
	for i := range s.runs {
		s.runs[i].lacks[list] = s.runs[i].next <= level.Page(s.runs[i].last)
	}
}

// eachWindow says which windows may be the first and last of a run.
func (s *storedScratch) eachWindow(of *chart.Aggregation, level levels.Level, run *storedRun, yield func(w *chart.Window, total *exact.Total, outer bool)) error {
	_, firstEnd := of.Of(run.first)
	lastStart, _ := of.Of(run.last)
	return s.windows.Each(level, run.pages[0], run.pages[1], run.first, run.last, of, func(w *chart.Window, total *exact.Total) {
		yield(w, total, w.T <= firstEnd || w.T >= lastStart)
	})
}
