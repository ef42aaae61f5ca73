package sample

import (
	"github.com/shardline/shardline/internal/base/exact"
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
	if j-i > slice.LeafLen && len(edges) > 3 {
		p.prefetchLater(edges[3] - 1)
	}
	ranks := functions.Has(chart.Min) || functions.Has(chart.Max)
	var stretches []stretch
	if ranks || functions.Adds() {
		stretches = p.cover(i, j, false)
	}
	e := noExtremes()
	total.Reset()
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
