package stitch

import (
	"math"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// A gateway of cluster version 4 works out plain aggregates by itself. These are the answers to its steps during an upgrade.

func (w *Worker) aggregate(dst []byte) []byte {
	w.EachWindow(w.spec, func(window *chart.Window, total *exact.Total, outer bool) {
		window.T = max(window.T, w.spec.Start)
		dst = appendSummary(dst, window, total, w.spec.Aggregation, outer)
	})
	return dst
}

// aggregate sets s.data to what a piece would answer for a run.
func (s *storedScratch) aggregate(spec *Spec, level levels.Level, run *storedRun) error {
	s.data = s.data[:0]
	return s.eachWindow(spec.Aggregation, level, run, func(w *chart.Window, total *exact.Total, outer bool) {
		w.T = max(w.T, spec.Start)
		s.data = appendSummary(s.data, w, total, spec.Aggregation, outer)
	})
}

// appendSummary writes a window, with its total only if that may yet be added to.
func appendSummary(dst []byte, w *chart.Window, total *exact.Total, of *chart.Aggregation, shared bool) []byte {
	if !shared || !of.Functions.Adds() {
		round(w, of.Functions, total)
		total = nil
	}
	return appendWindow(dst, w, total, of.Functions)
}

func round(w *chart.Window, functions chart.Functions, total *exact.Total) {
	if functions.Has(chart.Sum) {
		w.Results[chart.Sum].V = total.Quotient(1)
	}
	if functions.Has(chart.Mean) {
		w.Results[chart.Mean].V = total.Quotient(max(w.Count, 1))
	}
}

// appendWindow writes a window with its total, or if that is nil with its rounded sum and mean.
func appendWindow(dst []byte, w *chart.Window, total *exact.Total, functions chart.Functions) []byte {
	dst = appendFlag(appendInts(appendTime(dst, w.T), w.Count), total != nil)
	if total != nil {
		dst = total.Append(dst)
	}
	for f := range functions.All() {
		if f.Selects() {
			dst = appendPoints(dst, sample.Point(w.Results[f]))
		} else if f != chart.Count && total == nil {
			dst = appendTime(dst, int64(math.Float64bits(w.Results[f].V)))
		}
	}
	return dst
}
