package levels

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// mostOutline bounds the memory of a cell. A convex curve, all of whose points are corners, can pass it.
const mostOutline = 16 << 10

// cell is the points of one step. Once it is closed, t and v are only its outline: the first and the last point, and the
// corners of the hull of those between. Every pick is one of them, also in a chart that begins or ends in the cell.
type cell struct {
	key   int64 // its start, in steps
	t     []int64
	v     []float64
	sum   sample.Sum
	vague bool // the outline was too large, and has only the four points of m4
}

func (c *cell) at(i int) sample.Point { return sample.Point{T: c.t[i], V: c.v[i]} }

// keep drops all points but those with these rising indexes, which count from an offset, and the two at the ends.
func (c *cell) keep(indexes []int32, offset int) {
	n, last := 1, len(c.t)-1
	for _, k := range indexes {
		if i := int(k) + offset; i > 0 && i < last {
			c.t[n], c.v[n] = c.t[i], c.v[i]
			n++
		}
	}
	c.t[n], c.v[n] = c.t[last], c.v[last]
	c.t, c.v = c.t[:n+1], c.v[:n+1]
}

// corners drops all points but the outline, however large that is.
func (c *cell) corners(h *slice.Huller) {
	if last := len(c.t) - 1; last > 3 {
		c.keep(h.Corners(c.t[1:last], c.v[1:last]), 1)
	}
}

func (c *cell) outline(h *slice.Huller) {
	c.corners(h)
	if len(c.t) > mostOutline {
		low, high := vector.Extremes(c.v)
		c.keep(slices.Compact([]int32{int32(min(low, high)), int32(max(low, high))}), 0)
		c.vague = true
	}
}

// writer turns the closed cells of one run, in order, into the pages of one level.
type writer interface {
	start(out pageOut)
	add(c *cell)
	finish()
}

// pageOut passes a level's pages on. It makes up the empty ones between them, so that a reader can tell a page that is
// lost from one with no points.
type pageOut struct {
	level Level
	emit  func(l Level, page int64, data []byte)
	next  int64
}

func (o *pageOut) write(page int64, data []byte) {
	for ; o.next < page; o.next++ {
		o.emit(o.level, o.next, nil)
	}
	o.emit(o.level, page, data)
	o.next++
}

func (o *pageOut) origin(page int64) int64 { return page * PageSteps * o.level.Step() }

// stage makes the cells of one step, from raw points or from the cells of a step that divides it.
type stage struct {
	step    int64
	open    cell
	end     int64 // of the open cell
	limit   int   // the number of its points at which they are cut down to an outline
	writers []writer
	feeds   []*stage
}

// Builder makes the levels of one run after another. Its zero value is ready, for one goroutine.
type Builder struct {
	Rule   Rule
	Window int64 // the length of the cluster's, if that is known; it changes only what the levels cost

	stages   [numSteps]stage
	active   []*stage // finest first
	roots    []*stage // those that take raw points
	picks    [numSteps]pickWriter
	extremes [numSteps]extremeWriter
	sums     [numSteps]sumWriter
	raw      rawWriter
	huller   slice.Huller
	picker   sample.Picker
}

// Start begins a run of so many points, from the time first to last, and reports whether it gets any level. Each level's
// pages go to emit in order, which must copy what it keeps.
func (b *Builder) Start(points, first, last int64, emit func(l Level, page int64, data []byte)) bool {
	return b.start(points, first, last, func(l Level) bool { return b.Rule.Has(l, points, first, last) }, emit)
}

func (b *Builder) start(points, first, last int64, wanted func(Level) bool, emit func(l Level, page int64, data []byte)) bool {
	b.raw.out.emit = nil
	b.active, b.roots = b.active[:0], b.roots[:0]
	for i := range b.stages {
		s := &b.stages[i]
		s.step, s.end, s.writers, s.feeds = levelOf(Picks, i).Step(), math.MinInt64, s.writers[:0], s.feeds[:0]
		s.open.t, b.picks[i].picker = s.open.t[:0], &b.picker
		b.picks[i].closed = b.closedEnds(s.step, points, first, last)
		for kind, w := range [numKinds]writer{&b.picks[i], &b.extremes[i], &b.sums[i]} {
			if l := levelOf(Kind(kind), i); l.exists() && wanted(l) {
				w.start(pageOut{l, emit, l.Page(first)})
				s.writers = append(s.writers, w)
			}
		}
		if len(s.writers) > 0 {
			b.connect(s)
		}
	}
	return len(b.active) > 0
}

// closedEnds finds the ends of a run that lie at an edge of both a window and a cell, but for a few points' time.
func (b *Builder) closedEnds(step, points, first, last int64) closedEnds {
	const few = 8
	if b.Window <= 0 {
		return closedEnds{}
	}
	near := min(uint64(last-first)/uint64(points)*few, uint64(step)/2)
	before, after := chart.Past(first, uint64(b.Window)), uint64(b.Window)-chart.Past(last, uint64(b.Window))
	return closedEnds{
		start: before <= near && before == chart.Past(first, uint64(step)),
		end:   after <= near && after == uint64(step)-chart.Past(last, uint64(step)),
	}
}

func (b *Builder) connect(s *stage) {
	source := &b.roots
	for _, finer := range b.active {
		if s.step%finer.step == 0 {
			source = &finer.feeds
		}
	}
	*source, b.active = append(*source, s), append(b.active, s)
}

// Add takes the run's next points.
func (b *Builder) Add(times []int64, values []float64) {
	b.raw.add(times, values)
	for _, s := range b.roots {
		for t, v := times, values; len(t) > 0; {
			b.moveTo(s, t[0])
			n := before(t, s.end)
			s.open.sum.AddPoints(t[:n], v[:n])
			b.extend(s, t[:n], v[:n])
			t, v = t[n:], v[n:]
		}
	}
}

// before returns how many of some rising times are earlier than end. It is quick if few are.
func before(t []int64, end int64) int {
	n := 32
	for n < len(t) && t[n] < end {
		n *= 2
	}
	return slice.Search(t[:min(n, len(t))], end)
}

// Finish emits the run's last pages.
func (b *Builder) Finish() {
	b.raw.finish()
	for _, s := range b.active {
		b.close(s)
		for _, w := range s.writers {
			w.finish()
		}
	}
}

// moveTo opens the cell of a time.
func (b *Builder) moveTo(s *stage, t int64) {
	if t < s.end {
		return
	}
	b.close(s)
	s.open = cell{key: floorDiv(t, s.step), t: s.open.t[:0], v: s.open.v[:0]}
	s.end, s.limit = (s.open.key+1)*s.step, vector.MaxLen
}

func (b *Builder) extend(s *stage, t []int64, v []float64) {
	c := &s.open
	c.t, c.v = append(c.t, t...), append(c.v, v...)
	if len(c.t) > s.limit {
		c.outline(&b.huller)
		s.limit = max(s.limit, 2*len(c.t))
	}
}

func (b *Builder) close(s *stage) {
	c := &s.open
	if len(c.t) == 0 {
		return
	}
	c.outline(&b.huller)
	for _, w := range s.writers {
		w.add(c)
	}
	for _, coarser := range s.feeds {
		b.moveTo(coarser, c.t[0])
		coarser.open.sum.Merge(&c.sum)
		coarser.open.vague = coarser.open.vague || c.vague
		b.extend(coarser, c.t, c.v)
	}
}
