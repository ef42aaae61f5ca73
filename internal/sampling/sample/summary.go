package sample

import (
	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
)

// PrepareSummaries starts reading from disk what Summarize is sure to need for each bucket [edges[k], edges[k+1]).
func (p *Part) PrepareSummaries(edges []int, functions chart.Functions) {
	if p.err != nil || len(edges) < 4 || functions == chart.SetOf(chart.Count) {
		return
	}
	defer p.catch()
	p.readAhead(edges, 1) // every edge's leaf is opened
	i, j := edges[0], edges[len(edges)-1]
	bucket := (j - i) / (len(edges) - 1)
	for _, s := range p.spansOf(i, j) {
		for level := s.levelsFor(bucket); level > 0 && functions.Adds() && bucket <= fewPages<<slice.NodeBits(level+1); level-- {
			s.open().ReadSumsAhead(level, s.i, s.j)
		}
	}
}

// Summarize sets the count and the selected points of w to those of the first bucket of edges, which has points.
// If the functions need it, it returns their total, which the next call overwrites.
func (p *Part) Summarize(w *chart.Window, functions chart.Functions, edges []int) (total *exact.Total) {
	i, j := edges[0], edges[1]
	w.Count, total = int64(j-i), &p.next.v
	if p.err != nil || functions == chart.SetOf(chart.Count) {
		return total
	}
	defer p.catch()
	total.Reset()
	ranks := functions.Has(chart.Min) || functions.Has(chart.Max)
	if j-i <= maxScan && (ranks || functions.Adds()) {
		p.summarizeSmall(w, total, functions, edges)
		return total
	}
	if j-i > slice.LeafLen && len(edges) > 3 {
		p.prefetchLater(edges[3] - 1)
	}
	var stretches []stretch
	if ranks || functions.Adds() {
		stretches = p.cover(i, j, false)
	}
	e := noExtremes()
	for k := range stretches {
		if functions.Adds() {
			addValues(total, &stretches[k])
		}
		if ranks {
			e.add(&stretches[k])
		}
	}
	if ranks {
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

// summarizeSmall decodes the first bucket whole, along with the small ones that follow it in its group.
func (p *Part) summarizeSmall(w *chart.Window, total *exact.Total, functions chart.Functions, edges []int) {
	i, j := edges[0], edges[1]
	g, end := p.groupOf(i), j
	if j > p.decoded.end || i < p.decoded.start {
		end = max(j, min(edges[smallBuckets(edges)], g.end))
	}
	selects := functions&^chart.SetOf(chart.Count, chart.Sum, chart.Mean) != 0
	first, step := p.spacing(i, j)
	t, v := p.load(i, end, !g.hasInOneRun(j) || selects && step == 0)
	v = v[:j-i]
	if functions.Adds() {
		total.AddAll(v)
	}
	if !selects {
		return
	}
	at := func(k int) chart.Point {
		if step != 0 {
			return chart.Point{T: first + int64(step*uint64(k)), V: v[k]}
		}
		return chart.Point{T: t[k], V: v[k]}
	}
	if functions.Has(chart.Min) || functions.Has(chart.Max) {
		low, high := vector.Extremes(v)
		w.Results[chart.Min], w.Results[chart.Max] = at(low), at(high)
	}
	w.Results[chart.First], w.Results[chart.Last] = at(0), at(len(v)-1)
}

func addValues(total *exact.Total, c *stretch) {
	switch {
	case c.isLoose():
		total.AddAll(c.loose.v[c.i:c.j])
	case c.level == 0:
		o, a, b := c.outline()
		total.AddAll(o.Values(a, b))
	default:
		page, a, b := c.place()
		sums, err := c.open().Sums(c.level, page)
		must(err)
		sums.AddValuesTo(total, a, b)
	}
}
