package worker

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/storage/home"
)

// endPicker cuts views down to what may hold their first or last point. It is reused from one to the next.
type endPicker struct {
	runs []home.Run
	t    []int64
	v    []float64
}

func (e *endPicker) keep(view *home.View, functions chart.Functions, last int64) {
	from, _ := slices.BinarySearch(view.T, view.First)
	to, found := slices.BinarySearch(view.T, last)
	if found {
		to++
	}
	// The first point is no later than earliest, and the last no earlier than latest.
	earliest, latest := last, view.First
	if from < to {
		earliest, latest = view.T[from], view.T[to-1]
	}
	for _, run := range view.Runs {
		for _, t := range [...]int64{run.First, run.Last} {
			if view.First <= t && t <= last && !view.Hidden.In(run.File.ID).Cover(t, t) {
				earliest, latest = min(earliest, t), max(latest, t)
			}
		}
	}
	matters := func(first, last int64) bool {
		return functions.Has(chart.First) && first <= earliest || functions.Has(chart.Last) && last >= latest
	}
	e.runs, e.t, e.v = e.runs[:0], e.t[:0], e.v[:0]
	for _, run := range view.Runs {
		if matters(run.First, run.Last) {
			e.runs = append(e.runs, run)
		}
	}
	for i := from; i < to; i = max(i+1, to-1) {
		if matters(view.T[i], view.T[i]) {
			e.t, e.v = append(e.t, view.T[i]), append(e.v, view.V[i])
		}
	}
	view.Runs, view.T, view.V = e.runs, e.t, e.v
}
