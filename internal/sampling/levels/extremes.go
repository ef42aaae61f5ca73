package levels

import (
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/compact"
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

// ExtremesPage is a page of extremes whose points are still encoded.
type ExtremesPage struct {
	Origin, Last int64 // of the time that it covers
	counts       [pageTiles]int
	r            *reader
}

// EachExtremes visits the pages of a run in [first, last]. It returns how many raw points the run has there, which is right
// if that cuts none of its tiles.
func EachExtremes(l Level, pages Pages, first, last int64, visit func(ExtremesPage)) (points int64, err error) {
	tile := chart.TileSteps * l.Step()
	err = pages.each(l, first, last, func(r *reader, origin int64) {
		p := ExtremesPage{Origin: origin, Last: origin + pageTiles*tile - 1, r: r}
		for i := range p.counts {
			p.counts[i] = r.int()
			if start := origin + int64(i)*tile; start+tile > first && start <= last {
				points += int64(p.counts[i])
			}
		}
		visit(p)
	})
	return points, err
}

// Within reports whether the tiles in which the page has points lie in [first, last].
func (p *ExtremesPage) Within(first, last int64) bool {
	tile := (p.Last + 1 - p.Origin) / pageTiles
	for i, n := range p.counts {
		if start := p.Origin + int64(i)*tile; n > 0 && (start < first || start+tile-1 > last) {
			return false
		}
	}
	return true
}

// Encoded returns the points, whose times count from Origin. Only their form is checked.
func (p *ExtremesPage) Encoded() compact.Points {
	points, _, err := compact.CutPoints(p.r.Rest)
	if err != nil {
		p.r.Fail()
	}
	return points
}

// AppendTo decodes the points in [first, last].
func (p *ExtremesPage) AppendTo(t []int64, v []float64, first, last int64) ([]int64, []float64) {
	out := columns{t, v}
	p.r.rising(&out, p.Origin, p.Last+1-p.Origin)
	return out.clip(len(t), first, last)
}

// AppendExtremes appends the extremes of a run in [first, last], which cuts none of the run's cells.
func AppendExtremes(t []int64, v []float64, l Level, pages Pages, first, last int64) (_ []int64, _ []float64, err error) {
	_, err = EachExtremes(l, pages, first, last, func(p ExtremesPage) { t, v = p.AppendTo(t, v, first, last) })
	return t, v, err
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
