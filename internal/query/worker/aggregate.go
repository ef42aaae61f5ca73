package worker

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/home"
)

// describePacked returns the encoded GroupPlan of an aggregate.
func (d *describer) describePacked(found *groupViews) []byte {
	of, plan := d.spec.Aggregation, wire.GroupPlan{Layout: found.Layout}
	clear(d.files)
	d.plan.Files, d.plan.Late, d.travel = d.plan.Files[:0], 0, d.req.Travel
	var packer wire.PlanPacker
	var ends endPicker
	for shared := range found.each {
		view := *shared
		if of.OnlyEnds() {
			ends.keep(&view, of.Functions, d.spec.Last())
			d.travel = len(view.T)
		}
		d.plan.Series, d.segments, d.runs = d.plan.Series[:0], d.segments[:0], d.runs[:0]
		d.add(&view)
		if len(d.plan.Series) == 0 {
			continue
		}
		var bill wire.Bill
		plan.Packed, bill = packer.Append(plan.Packed, &d.plan.Series[0], of)
		plan.Bill.Add(bill)
		d.bytes += bill.Bytes
		if d.bytes > chart.BudgetBytes {
			plan.Packed = plan.Packed[:0]
		}
	}
	plan.KeptSealed = found.KeptSealed
	if d.bytes <= chart.BudgetBytes {
		plan.Files, plan.Late = d.plan.Files, d.plan.Late
	}
	data, _ := plan.MarshalMsg(nil) // cannot fail
	return data
}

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
