package stitch

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
)

// EachWindow yields the windows of Part that have points, and says which are the first and last. They last until the next.
func (w *Worker) EachWindow(spec *Spec, yield func(w *chart.Window, total *exact.Total, outer bool)) {
	of, n := spec.Aggregation, w.Part.Len()
	if n == 0 || of == nil {
		return
	}
	w.spec = spec
	w.findWindows()
	w.Part.PrepareSummaries(w.edges, of.Functions)
	for k, start := range w.times {
		i, j := w.edges[k], w.edges[k+1]
		if i >= j {
			continue
		}
		w.window = chart.Window{T: start}
		yield(&w.window, w.Part.Summarize(&w.window, of.Functions, w.edges[k:]), i == 0 || j == n)
	}
}

// findWindows sets times to the starts of some windows that hold all points, and edges to the ranks between them.
func (w *Worker) findWindows() {
	windows, n := &w.spec.Aggregation.Windows, w.Part.Len()
	w.times, w.edges = w.times[:0], append(w.edges[:0], 0)
	if windows.Single() {
		w.times, w.edges = append(w.times, math.MinInt64), append(w.edges, n)
		return
	}
	first, last := w.Part.At(0).T, w.Part.At(n-1).T
	if touched := int(windows.Touched(first, last, 2*int64(n))); touched < 2*n {
		w.times, w.edges = slices.Grow(w.times, touched), slices.Grow(w.edges, touched)
		start, end := windows.Of(first)
		for w.times = append(w.times, start); end < last; {
			start, end = windows.Of(end + 1)
			w.times = append(w.times, start)
		}
		w.edges = append(w.Part.AppendRanks(w.edges, w.times[1:]), n)
		return
	}
	// Most windows may be empty, so go by the points.
	for i := 0; i < n && w.Part.Err() == nil; i = max(i+1, w.edges[len(w.edges)-1]) {
		start, end := windows.Of(w.Part.At(i).T)
		w.times = append(w.times, start)
		if end < last {
			w.edges = w.Part.AppendRanks(w.edges, []int64{end + 1})
		} else {
			w.edges = append(w.edges, n)
		}
	}
}
