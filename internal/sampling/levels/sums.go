package levels

import (
	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
)

// sumPage is the counts and exact sums of a page's cells, as one column for each digit of the sums.
type sumPage struct {
	counts       [PageSteps]int64
	digits       [exact.NumLimbs]*[PageSteps]int64 // made when first needed
	from, to     int                               // the cells that are stored
	lowest, past int                               // likewise the digits
}

func (p *sumPage) digit(i int) []int64 {
	if p.digits[i] == nil {
		p.digits[i] = new([PageSteps]int64)
	}
	return p.digits[i][:]
}

// sumWriter writes a level of sums.
type sumWriter struct {
	sumPage
	out  pageOut
	page int64
	data []byte
}

func (w *sumWriter) start(out pageOut) { w.out, w.page = out, out.next }

func (w *sumWriter) add(c *cell) {
	if page := pageOf(c.key); page != w.page {
		w.finish()
		w.page = page
	}
	at := int(c.key - w.page*PageSteps)
	if w.to == 0 {
		w.from, w.lowest, w.past = at, exact.NumLimbs, 0
	}
	w.to, w.counts[at] = at+1, c.sum.Count()
	first, digits := c.sum.Values().Limbs()
	for k, digit := range digits {
		w.digit(first + k)[at] = digit
		w.lowest, w.past = min(w.lowest, first+k), max(w.past, first+k+1)
	}
}

func (w *sumWriter) finish() {
	w.lowest = min(w.lowest, w.past)
	w.data = compact.AppendColumn(appendInts(w.data[:0], w.from, w.to, w.lowest, w.past), w.counts[w.from:w.to])
	for i := w.lowest; i < w.past; i++ {
		w.data = compact.AppendColumn(w.data, w.digit(i)[w.from:w.to])
		clear(w.digit(i))
	}
	w.out.write(w.page, w.data)
	w.counts, w.to = [PageSteps]int64{}, 0
}

func (p *sumPage) read(r *reader) {
	p.from, p.to, p.lowest, p.past = r.int(), r.int(), r.int(), r.int()
	if p.from >= p.to || p.to > PageSteps || p.past > exact.NumLimbs {
		r.Fail()
		return
	}
	r.Resume(compact.CutColumn(p.counts[p.from:p.to], r.Rest))
	for i := p.lowest; i < p.past; i++ {
		r.Resume(compact.CutColumn(p.digit(i)[p.from:p.to], r.Rest))
	}
}

// Windows adds up stored cells into the windows of an aggregate. Its zero value is ready, and reuse avoids allocation.
type Windows struct {
	page     sumPage
	extremes columns
	window   chart.Window
	total    exact.Total
}

// NeedExtremes reports whether the windows of some functions need the level of extremes as well as that of sums.
func NeedExtremes(functions chart.Functions) bool {
	return functions&^chart.SetOf(chart.Count, chart.Sum, chart.Mean) != 0
}

// Each yields the windows of a run in [first, last] that have points, with their sums. Neither that span nor a window
// cuts a cell of the run. What it yields is valid only during the call.
func (w *Windows) Each(l Level, sums, extremes Pages, first, last int64, of *chart.Aggregation, yield func(*chart.Window, *exact.Total)) (err error) {
	e, selects := &w.extremes, NeedExtremes(of.Functions)
	e.truncate(0)
	if selects {
		e.t, e.v, err = AppendExtremes(e.t, e.v, l.As(Extremes), extremes, first, last)
		if err != nil {
			return err
		}
	}
	var end int64 // the last time of the open window
	at, lacking := 0, false
	closeWindow := func() {
		from := at
		for at < len(e.t) && e.t[at] <= end {
			at++
		}
		if from < at {
			low, high := vector.Extremes(e.v[from:at])
			for f, i := range [...]int{low, high, 0, at - 1 - from} {
				w.window.Results[chart.Min+chart.Function(f)] = chart.Point(e.at(from + i))
			}
		}
		lacking = lacking || selects && from == at
		yield(&w.window, &w.total)
	}
	w.window.Count = 0
	p, step := &w.page, l.Step()
	err = sums.each(l, first, last, func(r *reader, origin int64) {
		p.read(r)
		for k := p.from; k < p.to && !r.Bad; k++ {
			start := origin + int64(k)*step
			if p.counts[k] <= 0 || start+step <= first || start > last {
				continue
			}
			if w.window.Count > 0 && start > end {
				closeWindow()
				w.window.Count = 0
			}
			if w.window.Count == 0 {
				w.window.T, end = of.Of(start)
				w.total.Reset()
			}
			w.window.Count += p.counts[k]
			for i := p.lowest; i < p.past; i++ {
				w.total.AddLimb(i, p.digits[i][k])
			}
		}
	})
	if err == nil && w.window.Count > 0 {
		closeWindow()
	}
	if lacking {
		return ErrMalformed
	}
	return err
}
