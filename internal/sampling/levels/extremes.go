package levels

import (
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
)

const pageTiles = PageSteps / chart.TileSteps

// extremeWriter writes a level of extremes: the first, last, lowest and highest point of each cell, once each.
type extremeWriter struct {
	out    pageOut
	page   int64
	counts [pageTiles]int
	points columns
	data   []byte
}

func (w *extremeWriter) start(out pageOut) { w.out, w.page = out, out.next }

func (w *extremeWriter) add(c *cell) {
	if page := pageOf(c.key); page != w.page {
		w.finish()
		w.page = page
	}
	w.counts[tileOf(c.key)-w.page*pageTiles] += int(c.sum.Count())
	w.points.t, w.points.v = appendFour(w.points.t, w.points.v, c.t, c.v)
}

func (w *extremeWriter) finish() {
	w.data = compact.AppendPoints(appendInts(w.data[:0], w.counts[:]...), w.out.origin(w.page), w.points.t, w.points.v)
	w.out.write(w.page, w.data)
	w.counts = [pageTiles]int{}
	w.points.truncate(0)
}

// appendFour appends what m4 keeps of one column.
func appendFour(toT []int64, toV []float64, t []int64, v []float64) ([]int64, []float64) {
	low, high := vector.Extremes(v)
	before := -1
	for _, i := range [...]int{0, min(low, high), max(low, high), len(t) - 1} {
		if i != before {
			toT, toV, before = append(toT, t[i]), append(toV, v[i]), i
		}
	}
	return toT, toV
}

// AppendExtremes appends the extremes of a run in [first, last], which cuts none of the run's cells. It also returns how
// many raw points the run has there, which is right if that cuts none of its tiles either.
func AppendExtremes(t []int64, v []float64, l Level, pages Pages, first, last int64) (_ []int64, _ []float64, points int64, err error) {
	out, tile := columns{t, v}, chart.TileSteps*l.Step()
	err = pages.each(l, first, last, func(r *reader, origin int64) {
		for start := origin; start < origin+pageTiles*tile; start += tile {
			if n := r.int(); start+tile > first && start <= last {
				points += int64(n)
			}
		}
		r.rising(&out, origin, pageTiles*tile)
	})
	low, high := len(t)+slice.Search(out.t[len(t):], first), len(t)+slice.Search(out.t[len(t):], last+1)
	return slices.Delete(out.t[:high], len(t), low), slices.Delete(out.v[:high], len(t), low), points, err
}

// Columns reduces points, in place, to what m4 keeps of them in columns of a step.
func Columns(t []int64, v []float64, step uint64) ([]int64, []float64) {
	v, n := v[:len(t)], 0
	var start int64 // of the latest column; like the differences from it, this may wrap
	for first := 0; first < len(t); {
		if start += int64(step); first == 0 || uint64(t[first]-start) >= step {
			start = t[first] - int64(chart.Past(t[first], step))
		}
		end := first + 1
		for end < len(t) && uint64(t[end]-start) < step {
			end++
		}
		low, high := vector.Extremes(v[first:end])
		// A point that is kept for two reasons is written twice, in one place.
		a, b, last := first+min(low, high), first+max(low, high), end-1
		t[n], v[n], n = t[first], v[first], n+below(first, a)
		t[n], v[n], n = t[a], v[a], n+below(a, b)
		t[n], v[n], n = t[b], v[b], n+below(b, last)
		t[n], v[n], n = t[last], v[last], n+1
		first = end
	}
	return t[:n], v[:n]
}

// below returns 1 if a < b, and otherwise 0.
func below(a, b int) int { return int(uint64(a-b) >> 63) }
