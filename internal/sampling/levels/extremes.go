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

// appendFour appends what m4 keeps of one column. The column may lie at or after the end of what it is appended to.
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
func Columns(t []int64, v []float64, step int64) ([]int64, []float64) {
	toT, toV := t[:0], v[:0]
	for i, j := 0, 0; i < len(t); i = j {
		left := uint64(step) - chart.Past(t[i], uint64(step))
		for j < len(t) && uint64(t[j]-t[i]) < left {
			j++
		}
		toT, toV = appendFour(toT, toV, t[i:j], v[i:j])
	}
	return toT, toV
}
