package sample

import (
	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
)

// PrepareSummaries starts reading from disk what Summarize is sure to need for each bucket [edges[k], edges[k+1]).
func (p *Part) PrepareSummaries(edges []int) {
	if p.err == nil {
		defer p.catch()
		p.readAhead(edges, 6000) // every edge's leaf is opened
	}
}

// Summarize sets the count and the selected points of w to those of one or more points [i, j). If the functions
// need it, it returns their total, which the next call overwrites.
func (p *Part) Summarize(w *chart.Window, functions chart.Functions, i, j int) (total *exact.Total) {
	w.Count, total = int64(j-i), &p.next.v
	if p.err != nil {
		return total
	}
	defer p.catch()
	if functions.Adds() { // first, so that the extremes find the edges' leaves decoded
		p.next = Sum{}
		p.addBetween(&p.next, i, j)
	}
	if functions.Has(chart.Min) || functions.Has(chart.Max) {
		e := p.extremes(i, j)
		w.Results[chart.Min], w.Results[chart.Max] = chart.Point(e.low), chart.Point(e.high)
		w.Results[chart.First], w.Results[chart.Last] = chart.Point(e.first), chart.Point(e.last)
		return total
	}
	if functions.Has(chart.First) {
		w.Results[chart.First] = chart.Point(p.at(i))
	}
	if functions.Has(chart.Last) {
		w.Results[chart.Last] = chart.Point(p.at(j - 1))
	}
	return total
}
