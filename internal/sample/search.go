package sample

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/slice"
	"github.com/shardline/shardline/internal/vector"
)

const (
	// minRough is the smallest bucket whose mean is worth estimating with its edge leaves closed.
	minRough = 1500
	// maxRoughList is how long a shortlist shows that a rough line is no use.
	maxRoughList = 16
	// waryBuckets is how many buckets then go without one.
	waryBuckets = 16
)

var errNoCandidate = fmt.Errorf("%w: a value is not finite", slice.ErrDamaged)

// ahead is the next bucket: its exact sum if that is known, and otherwise the points [i, j).
type ahead struct {
	sum  *Sum
	i, j int
}

// search is a branch-and-bound search of one bucket. It ends with a shortlist that holds the pick.
type search struct {
	anchor Point
	next   ahead
	line   line
	rough  bool
	failed bool // a rough search gave up
	wary   int  // buckets left before the next rough search

	list           columns // in any order, and perhaps with repeats
	reach          float64 // of the list's times from the anchor
	floor, ceiling float64 // on the true distance of the list's farthest point
	closed         []closedNode
	spans          []span
}

// closedNode is a bucket's points in one node, which may have to be opened.
type closedNode struct {
	span
	level int
	bound float64 // on their true distances
}

// pick returns the pick among the points [i, j). It knows the next mean roughly, then closely, then
// exactly, and stops as soon as the pick is proved.
func (p *Part) pick(i, j int, anchor Point, next ahead) Point {
	s := &p.search
	s.anchor, s.next, s.wary = anchor, next, max(s.wary-1, 0)
	s.rough = next.j-next.i >= minRough && s.wary == 0
	if next.sum != nil {
		p.triangle.reset(anchor, next.sum)
		s.line = p.triangle.line
	} else if s.line = p.estimate(anchor, next.i, next.j, s.rough); s.mayBeFlat() {
		if all := p.extremes(i, next.j); all.low.V == anchor.V && all.high.V == anchor.V {
			return all.first
		}
	}
	p.gather(i, j)
	if pick, ok := s.proved(); ok {
		return pick
	}
	if s.rough {
		s.line, s.rough = p.estimate(anchor, next.i, next.j, false), false
		if s.failed {
			s.wary = waryBuckets
			p.gather(i, j)
		}
		if pick, ok := s.proved(); ok {
			return pick
		}
	}
	return p.settle()
}

// mayBeFlat reports whether the mean is about level with the anchor.
func (s *search) mayBeFlat() bool { return math.Abs(s.line.Slope) <= math.Abs(s.line.V)*0x1p-70 }

// proved returns the point of a short list that floating point proves to be the pick, if there is one.
func (s *search) proved() (pick Point, ok bool) {
	if s.failed || len(s.list.t) > maxRoughList {
		return Point{}, false
	}
	if pick = s.list.at(0); len(s.list.t) == 1 {
		return pick, true
	}
	top := -1.0
	for i := range s.list.t {
		if d := math.Abs(s.line.offset(s.list.at(i))); d > top {
			pick, top = s.list.at(i), d
		}
	}
	for i, t := range s.list.t {
		if t != pick.T && !s.line.beats(pick, s.list.at(i)) {
			return Point{}, false
		}
	}
	return pick, true
}

// settle returns the best point of the list, in exact arithmetic.
func (p *Part) settle() Point {
	s := &p.search
	if s.next.sum == nil {
		s.next.sum, p.next = &p.next, Sum{}
		p.addSum(&p.next, s.next.i, s.next.j)
	}
	p.triangle.reset(s.anchor, s.next.sum)
	return p.triangle.best(p.farthest, s.list, s.reach)
}

// gather makes the shortlist for the points [i, j).
func (p *Part) gather(i, j int) {
	s := &p.search
	s.list, s.closed, s.failed = s.list.slice(0, 0), s.closed[:0], false
	s.reach, s.floor, s.ceiling = 0, 0, 0
	s.spans = append(s.spans[:0], p.spansOf(i, j)...)
	for _, span := range s.spans {
		p.visit(span, span.levelsFor(span.j-span.i))
	}
	p.openClosed(0)
	if len(s.list.t) == 0 && !s.failed {
		must(errNoCandidate)
	}
}

// openClosed opens the closed nodes from the given one on, best first, while they can still hold the pick.
func (p *Part) openClosed(from int) {
	s := &p.search
	end := from + len(slices.DeleteFunc(s.closed[from:], func(c closedNode) bool { return c.bound < s.floor }))
	if s.closed = s.closed[:end]; end-from > 1 {
		slices.SortFunc(s.closed[from:], func(a, b closedNode) int { return cmp.Compare(b.bound, a.bound) })
	}
	for k := from; k < end && s.closed[k].bound >= s.floor && !s.failed; k++ {
		p.visit(s.closed[k].span, s.closed[k].level-1)
		p.openClosed(end)
	}
	s.closed = s.closed[:from]
}

func (p *Part) visit(rest span, level int) {
	s := &p.search
	for rest.i < rest.j && !s.failed {
		if len(s.list.t) > vector.MaxLen/2 { // make room, however many points tie
			best := p.settle()
			s.list = columns{append(s.list.t[:0], best.T), append(s.list.v[:0], best.V)}
		}
		c := rest.head(level)
		if rest.i = c.j; level > 0 {
			p.visitNodes(c)
			continue
		}
		points := c.points(c.i, c.j)
		s.take(p.farthest, points, s.measure(p.farthest, points))
	}
}

// measured describes the last call of Farthest.Find.
type measured struct {
	top, slop, reach   float64
	count, first, last int // the marks
}

// bound returns a bound on the true distance of a point whose computed one is at most d.
func (m *measured) bound(d float64) float64 { return d*(1+2*epsilon) + m.slop }

func (s *search) measure(f *vector.Farthest, points columns) (m measured) {
	m.reach = s.line.reachOf(points.t[0], points.t[len(points.t)-1])
	m.slop = s.line.slop(m.reach)
	m.top = f.Find(points.t, points.v, &s.line.Line, m.reach, 2*m.slop)
	m.count, m.first, m.last = f.Marked(len(points.t))
	return m
}

// take adds the marked points, which must be in the bucket, to the list.
func (s *search) take(f *vector.Farthest, points columns, m measured) {
	floor, ceiling := m.top*(1-2*epsilon)-m.slop, m.bound(m.top)
	if ceiling < s.floor {
		return
	}
	if floor > s.ceiling {
		s.list = s.list.slice(0, 0)
	}
	s.floor, s.ceiling, s.reach = max(s.floor, floor), max(s.ceiling, ceiling), max(s.reach, m.reach)
	switch {
	case m.count == 1:
		s.add(points.at(m.first))
	case s.rough && len(s.list.t)+m.count > maxRoughList:
		s.failed = true
	case m.count > 16: // a few more do no harm
		s.list = s.list.join(points.slice(m.first, m.last+1))
	default:
		for w := m.first / 64; w <= m.last/64; w++ {
			for word := f.Marks[w]; word != 0; word &= word - 1 {
				s.add(points.at(w*64 + bits.TrailingZeros64(word)))
			}
		}
	}
}

func (s *search) add(p Point) { s.list.t, s.list.v = append(s.list.t, p.T), append(s.list.v, p.V) }

// visitNodes measures the candidates of the nodes that c touches, even of those that the bucket's edges
// cut. A cut node is set aside only if one of the farthest candidates may be outside the bucket.
func (p *Part) visitNodes(c piece) {
	s, f := &p.search, p.farthest
	page, a, b := c.nodes()
	if page.HasSlack && s.rough { // smooth curves turn on the exact slope
		s.failed = true
		return
	}
	for a < b {
		start := page.Start(a)
		candidates := columns{page.T, page.V}.slice(start, page.Start(b))
		m := s.measure(f, candidates)
		setAside := func(k int) {
			var top uint64
			for _, d := range f.Dist[page.Start(k)-start : page.Start(k+1)-start] {
				top = max(top, math.Float64bits(d))
			}
			s.setAside(c, page, k, m.bound(math.Float64frombits(top)+page.Node(k).Slack()))
		}
		switch first, last := start+m.first, start+m.last; {
		case m.bound(m.top) < s.floor && !page.HasSlack:
			return
		case first < page.Start(a+1) && !page.Within(a, first, c.i, c.j):
			setAside(a)
			a++
		case last >= page.Start(b-1) && !page.Within(b-1, last, c.i, c.j):
			setAside(b - 1)
			b--
		default:
			s.take(f, candidates, m)
			for k := a; k < b && page.HasSlack; k++ {
				if page.Node(k).Slack() > 0 {
					setAside(k)
				}
			}
			return
		}
	}
}

func (s *search) setAside(c piece, page *slice.Page, k int, bound float64) {
	if i, j := page.Covers(k); bound >= s.floor {
		s.closed = append(s.closed, closedNode{span{c.source, max(i, c.i), min(j, c.j)}, c.level, bound})
	}
}
