package fold

import (
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
)

const (
	// tallyPoints is the most points to a window at which adding them one by one beats summarizing the window.
	tallyPoints  = 24
	tallyWindows = 16 << 10
)

// Tallies reports whether a stretch of a merged group has about as many windows as points. Its cells would then cost more
// to encode and merge than its points do to add.
func (p *Plan) Tallies(first, last, points int64) bool {
	if p.Apart || p.Single() || !p.summable() || points == 0 {
		return false
	}
	windows := p.Touched(first, last, tallyWindows+1)
	return windows <= tallyWindows && windows <= 4*points && points <= tallyPoints*windows
}

// tally has a cell for each of some neighbouring windows, to which the points of many series are added in place.
type tally struct {
	first    int64   // the first window's start
	lasts    []int64 // the last time of each window
	counts   []int64
	sums     []exact.Pair
	selected [chart.Last + 1][]chart.Point
}

func (t *tally) covers(first, last int64) bool {
	return len(t.lasts) > 0 && t.first <= first && last <= t.lasts[len(t.lasts)-1]
}

// cover empties the tally, and gives it the windows of [first, last].
func (t *tally) cover(p *Plan, first, last int64) {
	var end int64
	t.first, end = p.Of(first)
	for t.lasts = append(t.lasts[:0], end); end < last; t.lasts = append(t.lasts, end) {
		_, end = p.Of(end + 1)
	}
	t.counts, t.sums = zeroed(t.counts, len(t.lasts)), zeroed(t.sums, len(t.lasts))
	for f := chart.Min; f <= chart.Last; f++ {
		if p.Functions.Has(f) {
			t.selected[f] = zeroed(t.selected[f], len(t.lasts))
		}
	}
}

func zeroed[T any](s []T, n int) []T {
	s = slices.Grow(s[:0], n)[:n]
	clear(s)
	return s
}

// add takes points of one series that the tally covers.
func (t *tally) add(p *Plan, times []int64, values []float64) {
	if len(times) == 0 {
		return
	}
	adds, selects := p.Functions.Adds(), p.Functions&chart.SetOf(chart.Min, chart.Max, chart.First, chart.Last) != 0
	k, _ := slices.BinarySearch(t.lasts, times[0])
	for i, at := range times {
		for t.lasts[k] < at {
			k++
		}
		if selects {
			t.offer(p, k, chart.Point{T: at, V: values[i]})
		}
		if adds {
			t.sums[k].Add(values[i])
		}
		t.counts[k]++
	}
}

func (t *tally) offer(p *Plan, k int, point chart.Point) {
	for f := chart.Min; f <= chart.Last; f++ {
		if p.Functions.Has(f) && (t.counts[k] == 0 || f.Prefers(point, t.selected[f][k])) {
			t.selected[f][k] = point
		}
	}
}

// appendSheet appends the windows that have points, and leaves the tally with no windows.
func (t *tally) appendSheet(dst []byte, p *Plan, total *exact.Total) []byte {
	out, w := sheetWriter{data: dst}, chart.Window{T: t.first}
	for k, last := range t.lasts {
		if w.Count = t.counts[k]; w.Count > 0 {
			for f := chart.Min; f <= chart.Last; f++ {
				if p.Functions.Has(f) {
					w.Results[f] = t.selected[f][k]
				}
			}
			total.Reset()
			t.sums[k].AddTo(total)
			out.summary(p, &w, total)
		}
		w.T = last + 1
	}
	t.lasts = t.lasts[:0]
	return out.data
}

func (t *tally) bytes() int {
	const perWindow = 8 + 8 + 24 + 4*16
	return perWindow * cap(t.counts)
}
