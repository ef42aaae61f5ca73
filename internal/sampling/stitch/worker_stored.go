package stitch

import (
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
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
}

func (r *storedRun) found() bool { return r.first <= r.last }

type storedScratch struct {
	runs    []storedRun
	data    []byte
	windows levels.Windows
}

func (s *storedScratch) add(first, last int64) {
	n := len(s.runs)
	s.runs = slices.Grow(s.runs, 1)[:n+1] // which keeps their pages' memory
	s.runs[n].first, s.runs[n].last = first, last
}

// AnswerStored appends the answer to a Stored step. For each run that says whether its level was found whole, and then
// has the level's pages, or an aggregate's windows. Runs that would take more than the question allows count as not found.
func (w *Worker) AnswerStored(dst []byte, spec *Spec, question []byte, source PageSource) ([]byte, error) {
	s, r := &w.stored, read(question)
	level, limit := levels.Level(min(r.int(), int(levels.NumLevels))), r.int()+len(dst)
	s.runs = s.runs[:0]
	for len(r.Rest) > 0 {
		s.add(r.time(), r.time())
	}
	if r.Bad || len(s.runs) == 0 || level == levels.NumLevels {
		return dst, errMalformed
	}
	of := spec.Aggregation
	s.collectFor(of, level, source)
	for i := range s.runs {
		run := &s.runs[i]
		data, found := []byte(run.pages[0]), run.found()
		if of != nil && found {
			found = s.aggregate(spec, level, run) == nil
			data = s.data
		}
		if !found || of == nil && len(dst)+len(data) > limit {
			found, data = false, nil
		}
		dst = append(appendInts(appendFlag(dst, found), len(data)), data...)
	}
	return dst, nil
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
	if of != nil && levels.NeedExtremes(of.Functions) {
		s.collect(level.As(levels.Extremes), 1, source)
	}
}

// collect fills in one of the runs' lists of pages. A run that lacks any of them is left with no span.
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
		if run := &s.runs[i]; run.next <= level.Page(run.last) {
			run.first = run.last + 1
		}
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
