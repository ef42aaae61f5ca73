package levels

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/format/slice"
)

// A joined run is a series' runs in many windows, taken as one. Its levels serve the charts that would otherwise meet
// hundreds of runs, and only a cell or two of each. Unlike a run, it can always answer: if it has too few points for some
// level, it keeps them all.
const (
	// SeasonNanos is the length of the times within which runs are joined. Weeks and all wide steps divide it.
	SeasonNanos = int64(224 * 24 * time.Hour)
	// LeastJoinedStep is that of a chart of half a year.
	LeastJoinedStep = int64(6 * time.Hour)
)

// Joins reports whether joined runs serve the charts of this level.
func (l Level) Joins() bool { return l.Step() >= LeastJoinedStep && l.Kind() != Sums }

// StartJoined is Start for a joined run, which must be InReach.
func (b *Builder) StartJoined(points, first, last int64, emit func(l Level, page int64, data []byte)) {
	// As a rule that is 8 points in a cell of the least step, which take less than the levels would.
	mostRaw := max(2, b.Rule.cellPoints()/2) * (SeasonNanos / LeastJoinedStep)
	wanted := func(l Level) bool { return l.Joins() && points*(l.Step()/LeastJoinedStep) > mostRaw }
	b.start(points, first, last, wanted, emit)
	if points <= mostRaw {
		b.raw.start(pageOut{Raw, emit, Raw.Page(first)})
	}
}

// rawWriter writes the pages of Raw, if it has been started.
type rawWriter struct {
	out    pageOut
	points columns
	data   []byte
}

func (w *rawWriter) start(out pageOut) {
	w.out = out
	w.points.truncate(0)
}

func (w *rawWriter) add(t []int64, v []float64) {
	if w.out.emit != nil {
		w.points.t, w.points.v = append(w.points.t, t...), append(w.points.v, v...)
	}
}

func (w *rawWriter) finish() {
	for t, v := w.points.t, w.points.v; w.out.emit != nil && len(t) > 0; {
		page := Raw.Page(t[0])
		n := slice.Search(t, w.out.origin(page+1))
		w.data = compact.AppendPoints(w.data[:0], w.out.origin(page), t[:n], v[:n])
		w.out.write(page, w.data)
		t, v = t[n:], v[n:]
	}
}

// AppendRaw appends the points in [first, last] from pages of Raw.
func AppendRaw(t []int64, v []float64, pages Pages, first, last int64) ([]int64, []float64, error) {
	out := columns{t, v}
	err := pages.each(Raw, first, last, func(r *reader, origin int64) { r.rising(&out, origin, PageSteps*Raw.Step()) })
	t, v = out.clip(len(t), first, last)
	return t, v, err
}

// clip drops those of the points from an index on that lie outside [first, last].
func (c *columns) clip(from int, first, last int64) ([]int64, []float64) {
	low, high := from+slice.Search(c.t[from:], first), from+slice.Search(c.t[from:], last+1)
	return slices.Delete(c.t[:high], from, low), slices.Delete(c.v[:high], from, low)
}
