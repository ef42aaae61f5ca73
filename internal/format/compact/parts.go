package compact

import (
	"slices"
	"sort"
	"time"

	"github.com/shardline/shardline/internal/base/cursor"
	"github.com/shardline/shardline/internal/model/chart"
)

// A line of m4 on the grid comes in parts, each of which is Points. They are cut where the stored pages of settled runs
// end, so most pages become parts without being decoded. The cuts depend only on the step, so a line has the same bytes
// however it was made.
const (
	leastCutStep, mostCutStep = uint64(time.Minute), uint64(6 * time.Hour)
	week                      = uint64(7 * 24 * time.Hour)
	// partsHead is the size of the count before the parts. Its last byte is a needless zero, which says that they follow.
	partsHead = 5
)

// Cuts says where a chart's lines are cut. It is the step, or zero if they are not.
type Cuts uint64

// CutsOf returns the Cuts of a chart.
func CutsOf(method chart.Method, step uint64) Cuts {
	if method != chart.M4 || step < leastCutStep || step > mostCutStep {
		return 0
	}
	return Cuts(step)
}

// Together reports whether no cut lies between a time and a later one.
func (c Cuts) Together(t, later int64) bool { return c == 0 || uint64(later-t) < c.left(t) }

// left returns how long after a time the next cut is.
func (c Cuts) left(t int64) uint64 {
	page := uint64(c) * chart.PageSteps
	return min(page-chart.Past(t, page), week-chart.Past(t, week))
}

// AppendLine encodes the points of a whole line.
func (c Cuts) AppendLine(dst []byte, origin int64, t []int64, v []float64) Points {
	if c == 0 {
		return AppendPoints(dst, origin, t, v)
	}
	w := c.Begin(dst, origin)
	w.Add(t, v)
	return w.End()
}

// Parts writes a line. A cut must lie between the points of any two calls, or if it has no Cuts, the end of a block.
type Parts struct {
	cuts   Cuts
	origin int64
	dst    []byte
	head   int
	progress
}

type progress struct {
	parts, points int
	from          int64 // what the next block's times count from, if there are no cuts
}

// Begin starts a line at the end of dst.
func (c Cuts) Begin(dst []byte, origin int64) Parts {
	return Parts{cuts: c, origin: origin, head: len(dst), dst: append(dst, make([]byte, partsHead)...), progress: progress{from: origin}}
}

// Add encodes the next points.
func (w *Parts) Add(t []int64, v []float64) {
	if w.cuts == 0 && len(t) > 0 {
		w.dst, w.points, w.from = appendBlocks(w.dst, w.from, t, v), w.points+len(t), t[len(t)-1]
		return
	}
	for len(t) > 0 {
		left := w.cuts.left(t[0])
		n := max(1, sort.Search(len(t), func(i int) bool { return uint64(t[i]-t[0]) >= left }))
		w.dst, w.parts, w.points = AppendPoints(w.dst, w.origin, t[:n], v[:n]), w.parts+1, w.points+n
		t, v = t[n:], v[n:]
	}
}

// Pass adds points from AppendPoints, which count from an origin of their own and lie between two cuts.
func (w *Parts) Pass(p Points, origin int64) {
	r := reader{Cursor: cursor.At(p)}
	if n := r.count(densest); n > 0 {
		w.dst = appendNumber(appendCount(w.dst, n), r.number()+origin-w.origin)
		w.dst, w.parts, w.points = append(w.dst, r.Rest...), w.parts+1, w.points+n
	}
}

// End returns what Begin was given, and the line after it.
func (w *Parts) End() Points {
	switch w.parts {
	case 0:
		return slices.Replace(w.dst, w.head, w.head+partsHead, appendCount(make([]byte, 0, partsHead), w.points)...)
	case 1:
		return slices.Delete(w.dst, w.head, w.head+partsHead)
	}
	for i := range partsHead - 1 {
		w.dst[w.head+i] = byte(w.points>>(7*i)) | 0x80
	}
	return w.dst
}

// eachPart reads Points. For each part it reads the count, and f must read the blocks.
func (r *reader) eachPart(f func(n int)) {
	before := r.Rest
	left := r.count(densest)
	if size := len(before) - len(r.Rest); r.Bad || size == 1 || before[size-1] != 0 {
		f(left)
		return
	}
	for left > 0 && !r.Bad {
		n := r.count(densest)
		if n == 0 || n > left {
			r.Fail()
			return
		}
		f(n)
		left -= n
	}
}
