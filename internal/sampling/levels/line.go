package levels

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// Line is what is at hand of one series in the range of an lttb-time chart: stored picks, raw points, and spans of
// which nothing is known. They are added in time order, and do not overlap. Reuse avoids allocation.
type Line struct {
	level Level
	step  int64

	ahead
	entry struct {
		known  bool
		first  sample.Point
		anchor int
	}
	gaps   []chart.Gap
	seam   sample.Point // the latest raw point, if joined
	joined bool

	picker  sample.Picker
	huller  slice.Huller
	scratch columns
	rest    sample.Sum
}

// ahead is the cells that a walk goes through.
type ahead struct {
	points columns // at least one of each cell that has any, and the ends of each unknown span
	links  []int32 // for each of them, how many points later the next pick is if it is the anchor; or zero
	spots  []spot
	sums   []sample.Sum
	closed []closedEnd
	exit   exit
}

// exit is the stored end of a chart.
type exit struct {
	from int     // the first candidate of the third last cell
	ends columns // as a page has them; empty if there is no exit
}

// spot is a cell that no link leads into.
type spot struct {
	key      int64
	from, to int  // its points
	whole    bool // which are at least its outline
	sum      int  // in sums, or -1 if a span that is unknown reaches into it
	next     int  // the sum of the next cell, if that is a linked one; or -1
	until    int64
}

// closedEnd is the end of a run whose links into its second last cell hold only if its last cell has no other points, and
// is not the chart's last.
type closedEnd struct{ from, end int } // the first candidate of the third last cell, and the first point after the run

// Reset empties the Line, for a level of picks.
func (l *Line) Reset(level Level) {
	l.level, l.step, l.links, l.spots, l.sums, l.gaps = level, level.Step(), l.links[:0], l.spots[:0], l.sums[:0], l.gaps[:0]
	l.entry.known, l.joined, l.closed = false, false, l.closed[:0]
	l.points.truncate(0)
	l.exit.ends.truncate(0)
}

// Gaps returns the gaps of over a step, but for those that reach into an unknown span. Reset overwrites them.
func (l *Line) Gaps() []chart.Gap { return l.gaps }

func (l *Line) addGap(before, after sample.Point) {
	if uint64(after.T-before.T) > uint64(l.step) {
		l.gaps = append(l.gaps, chart.Gap{BeforeT: before.T, AfterT: after.T, BeforeV: before.V, AfterV: after.V})
	}
}

// addSpot joins a spot to the one before it, if they share their step.
func (l *Line) addSpot(s spot) {
	n := len(l.spots)
	if n == 0 || l.spots[n-1].key != s.key {
		l.spots = append(l.spots, s)
		return
	}
	into := &l.spots[n-1]
	into.to, into.whole, into.next, into.until = s.to, into.whole && s.whole, s.next, max(into.until, s.until)
	if into.sum >= 0 && s.sum >= 0 {
		l.sums[into.sum].Merge(&l.sums[s.sum])
	} else {
		into.sum = -1
	}
}

func (l *Line) newSum() int {
	l.sums = append(l.sums, sample.Sum{})
	return len(l.sums) - 1
}

func (l *Line) addUnlinked(t []int64, v []float64) (from, to int) {
	from = len(l.links)
	l.points.t, l.points.v, l.links = append(l.points.t, t...), append(l.points.v, v...), append(l.links, make([]int32, len(t))...)
	return from, len(l.links)
}

// AddUnknown adds a span that has some points, or that the Line begins with.
func (l *Line) AddUnknown(first, last int64) {
	for _, t := range slices.Compact([]int64{first, last}) {
		from, to := l.addUnlinked([]int64{t}, []float64{0})
		l.addSpot(spot{key: floorDiv(t, l.step), from: from, to: to, sum: -1, next: -1, until: last})
	}
	l.joined = false
}

// AddPoints adds all raw points of a span.
func (l *Line) AddPoints(t []int64, v []float64) {
	for len(t) > 0 {
		s := spot{key: floorDiv(t[0], l.step), whole: true, sum: l.newSum(), next: -1, until: t[0]}
		n := l.cellEnd(t, 0)
		s.from, s.to = l.addUnlinked(t[:n], v[:n])
		l.sums[s.sum].AddPoints(t[:n], v[:n])
		l.addSpot(s)
		l.join(s.from, s.to)
		t, v = t[n:], v[n:]
	}
}

// join notes that some points begin and end with the first and last raw point of what was just added.
func (l *Line) join(from, to int) {
	if l.joined {
		l.addGap(l.seam, l.points.at(from))
	}
	l.seam, l.joined = l.points.at(to-1), true
}

// cellEnd returns the index of the first time after the cell of t[i].
func (l *Line) cellEnd(t []int64, i int) int { return i + before(t[i:], l.nextEdge(t[i])) }

// after returns the index of the first point after the cell of a time.
func (l *Line) after(t int64) int { return slice.Search(l.points.t, l.nextEdge(t)) }

// nextEdge returns where the cell of a time ends, or else the end of int64, at which no chart has a point.
func (l *Line) nextEdge(t int64) int64 {
	return t + int64(min(uint64(l.step)-chart.Past(t, uint64(l.step)), uint64(math.MaxInt64-t)))
}

// cellStart returns the index of the first point in the cell of point i.
func (l *Line) cellStart(i int) int {
	for t, start := l.points.t, floorDiv(l.points.t[i], l.step)*l.step; i > 0 && t[i-1] >= start; {
		i--
	}
	return i
}

// Span is the part of a run that lies in a chart's range.
type Span struct {
	First, Last int64 // where the run goes on beyond one, it lies at an edge of a tile
	// Expired says that it begins at any time instead. Its first cell is then unknown, and its points are not counted.
	Expired bool
	Final   bool // no later point is in the range
}

// AddPages adds the picks of a run, and returns how many raw points it has in the span.
func (l *Line) AddPages(pages Pages, s Span) (points int64, err error) {
	run := runReader{Line: l, Span: s, from: s.First}
	if s.Expired {
		run.from = l.level.Edge(s.First)
		if run.from > s.First {
			l.AddUnknown(s.First, min(s.Last, run.from-1))
		}
	}
	run.start, run.seamGap = len(l.links), len(l.gaps)
	if err := pages.each(l.level, s.First, s.Last, run.page); err != nil || len(l.links) == run.start {
		return run.points, err
	}
	// A run that does not begin the range begins with a border, which has its first point; likewise at the end.
	l.join(run.start, len(l.links))
	if n := len(l.gaps); n > run.seamGap && l.gaps[n-1].AfterT == l.points.t[run.start] {
		seam := l.gaps[n-1]
		l.gaps = slices.Insert(l.gaps[:n-1], run.seamGap, seam)
	}
	run.endLinks()
	return run.points, nil
}

// runReader adds the pages of one run to a Line.
type runReader struct {
	*Line
	Span
	from    int64 // the first time that is added
	start   int   // of its points
	seamGap int   // where the gap before it belongs
	points  int64
	exits   int
	closing bool // it has a closed end, which is in the span
}

func (run *runReader) page(r *reader, origin int64) {
	l, span := run.Line, PageSteps*run.step
	base, count := len(l.links), r.int()
	r.rising(&l.points, origin, span)
	run.readLinks(r, len(l.points.t)-base)
	// Drop the candidates outside the span. Indexes in the page then count from base.
	t := l.points.t[base:]
	low, high := base, base+len(t)
	if len(t) > 0 && (t[0] < run.from || t[len(t)-1] > run.Last) {
		low = base + slice.Search(t, run.from)
		high = max(low, base+slice.Search(t, run.Last+1))
	}
	l.points.t, l.points.v, l.links = slices.Delete(l.points.t[:high], base, low), slices.Delete(l.points.v[:high], base, low), slices.Delete(l.links[:high], base, low)
	kept := base
	base -= low - base

	for range r.int() {
		from, n, flags := base+r.int(), r.int(), r.int()
		s := spot{from: from, to: from + n, whole: flags&borderWhole != 0, sum: l.newSum(), next: -1}
		r.sum(&l.sums[s.sum])
		if flags&borderLeading != 0 {
			s.next = l.newSum()
			r.sum(&l.sums[s.next])
		}
		if r.Bad {
			return
		}
		if s.from >= kept && n > 0 && s.to <= len(l.links) {
			s.key, s.until = floorDiv(l.points.t[from], l.step), l.points.t[from]
			l.addSpot(s)
			run.closing = flags&borderClosing != 0
		}
	}
	g := &l.scratch
	g.truncate(0)
	r.points(g, origin)
	for i := 1; i < len(g.t); i += 2 {
		if g.t[i-1] >= run.First && g.t[i] <= run.Last {
			l.addGap(g.at(i-1), g.at(i))
		}
	}
	// Only the pages at a chart's ends have more to say.
	if kept > 0 && (origin+span-1 < run.Last || !run.Final) {
		run.points, run.exits = run.points+int64(count), 0
		return
	}
	run.readTiles(r, origin, base, kept == 0)
}

// shortLinks is what each byte of codes stands for, where none is a longLink.
var shortLinks = func() (all [256][4]int32) {
	for code := range int32(len(all)) {
		all[code] = [4]int32{code&3 + 1, code>>2&3 + 1, code>>4&3 + 1, code>>6 + 1}
	}
	return all
}()

func (run *runReader) readLinks(r *reader, n int) {
	from := len(run.links)
	run.links = slices.Grow(run.links, n+3)[:from+n]
	codes, links := r.Take((n+3)/4), run.links[from:from+n+3]
	for i, code := range codes {
		four := (*[4]int32)(links[4*i:])
		*four = shortLinks[code]
		for long := code & (code >> 1) & 0x55; long != 0; long &= long - 1 {
			four[bits.TrailingZeros8(long)/2%4] = int32(r.int())
		}
	}
}

func (run *runReader) readTiles(r *reader, origin int64, base int, opens bool) {
	ends := &run.scratch
	ends.truncate(0)
	r.points(ends, origin)
	for at := 0; len(r.Rest) > 0; {
		t := tile{place: r.int(), points: int64(r.int()), entry: r.int(), exits: r.int()}
		exit := at + min(t.entry, 1)
		next := exit + 2*t.exits + min(t.exits, 1)
		if next > len(ends.t) || t.place >= PageSteps/chart.TileSteps {
			r.Fail()
			return
		}
		if start := origin + int64(t.place)*chart.TileSteps*run.step; start+chart.TileSteps*run.step > run.First && start <= run.Last {
			if anchor := base + t.entry - 1; opens && !run.Expired && t.entry > 0 && anchor >= 0 && anchor < len(run.links) {
				run.entry.known, run.entry.first, run.entry.anchor = true, ends.at(at), anchor
			}
			opens, run.points, run.exits = false, run.points+t.points, t.exits
			run.exit.ends.t, run.exit.ends.v = append(run.exit.ends.t[:0], ends.t[exit:next]...), append(run.exit.ends.v[:0], ends.v[exit:next]...)
		}
		at = next
	}
}

// endLinks cuts the links into the run's last two cells, which took for granted that the chart goes on. If those are
// borders there are none, and at a closed end Walk decides. Otherwise the range ends there, and the last tile's exits stand
// in for them.
func (run *runReader) endLinks() {
	starts := [4]int{3: len(run.links)}
	for k := 2; k >= 0; k-- {
		starts[k] = run.start
		if starts[k+1] > run.start {
			starts[k] = max(run.start, run.cellStart(starts[k+1]-1))
		}
	}
	if run.closing {
		run.closed = append(run.closed, closedEnd{starts[0], len(run.links)})
	} else {
		clear(run.links[starts[0]:])
	}
	run.exit.from = starts[0]
	if !run.Final || run.exits == 0 || run.exits != starts[1]-starts[0] {
		run.exit.ends.truncate(0)
	}
}
