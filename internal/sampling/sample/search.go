package sample

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

const (
	// minRough is the smallest bucket whose mean is worth estimating with its edge leaves closed.
	minRough = 1200
	// maxRoughList is how long a shortlist shows that a rough line is no use.
	maxRoughList = 16
	// maxList leaves a shortlist room for one more page of candidates.
	maxList = vector.MaxLen - slice.PageLen*slice.MaxCandidates
	// maxPatience is the most buckets for which a walk skips a precision that keeps proving useless.
	maxPatience = 64
)

// precision is how well the next bucket's mean is known.
type precision int

const (
	rough   precision = iota // from the pyramid alone
	fine                     // from the leaves at its edges too
	perfect                  // from exact sums
)

var errNoCandidate = fmt.Errorf("%w: a value is not finite", slice.ErrDamaged)

// ahead is the next bucket: its exact sum if that is known, and otherwise the points [i, j).
type ahead struct {
	sum    *Sum
	i, j   int
	rest   *Sum // if not nil, the bucket has these points too; only where there are sieves
	beyond int  // where the bucket after that ends, if known
}

// search is a branch-and-bound search of one bucket. It ends with a shortlist that holds the pick.
type search struct {
	anchor Point
	next   ahead
	line   line
	known  precision
	failed bool // a rough search gave up

	// The next few buckets start at this precision.
	start    precision
	patience int
	setback  int // the patience to have after the next failure

	list            columns // in any order, and perhaps with repeats
	reach           float64 // of the list's times from the anchor
	floor, ceiling  float64 // on the true distance of the list's farthest point
	closed          []closedNode
	spans           []span
	endsT           [2]int64 // with endsV, for visitFlat
	endsV           [2]float64
	lastReach, slop float64 // for the points last measured
}

// closedNode is a bucket's points in one node, which may have to be opened.
type closedNode struct {
	span
	level int
	flat  bool    // it is a leaf with one value
	bound float64 // on their true distances
}

// pick returns the pick among the points [i, j). It learns the next mean only as precisely as it must to
// prove the pick.
func (p *Part) pick(i, j int, anchor Point, next ahead) Point {
	s := &p.search
	s.patience--
	if s.patience <= 0 {
		s.start = rough
	}
	s.anchor, s.next = anchor, next
	start := s.start
	if next.j-next.i < minRough {
		start = max(start, fine)
	}
	if start > rough && next.beyond > 0 {
		p.prefetchLater(next.beyond - 1)
	}
	if slice.LevelsFor(next.beyond-next.j) > 1 { // then the pages at the edges are not neighbours
		p.prefetch(1, next.beyond-1)
	}
	p.learn(start)
	if next.sum == nil && s.mayBeFlat() && p.isLevel(i, next.j, anchor.V) {
		return p.at(i)
	}
	p.gather(i, j)
	if s.known == rough {
		if pick, ok := s.proved(); ok {
			s.setback /= 2
			return pick
		}
		p.learn(fine)
		if s.failed {
			s.startAt(fine)
			p.gather(i, j)
		}
	}
	if pick, ok := s.proved(); ok {
		return pick
	}
	if len(s.list.t) > maxRoughList {
		s.startAt(perfect)
	}
	return p.settle()
}

// startAt has the next buckets start at a precision. The more often it is called, the more of them do.
func (s *search) startAt(start precision) {
	s.start, s.patience, s.setback = start, s.setback, min(2*s.setback+1, maxPatience)
}

// learn sets the search's line, with at least the given precision.
func (p *Part) learn(want precision) {
	s := &p.search
	if s.next.sum == nil && want < perfect {
		s.line, s.known = p.estimate(s.anchor, s.next.i, s.next.j, want == rough), want
		return
	}
	sum := s.next.sum
	if sum == nil {
		sum, p.next = &p.next, Sum{}
		p.addBetween(sum, s.next.i, s.next.j)
		if s.next.rest != nil {
			sum.Merge(s.next.rest)
		}
	}
	p.triangle.reset(s.anchor, sum)
	s.line, s.known = p.triangle.line, perfect
}

// mayBeFlat reports whether the mean is about level with the anchor.
func (s *search) mayBeFlat() bool { return math.Abs(s.line.Slope) <= math.Abs(s.line.V)*0x1p-70 }

// proved returns the point of a short list that floating point proves to be the pick, if there is one.
func (s *search) proved() (pick Point, ok bool) {
	if s.failed || len(s.list.t) > maxRoughList {
		return Point{}, false
	}
	pick = s.list.at(0)
	if len(s.list.t) == 1 {
		return pick, true
	}
	var since, offset [maxRoughList]float64
	best := 0
	for i := range s.list.t {
		since[i], offset[i] = s.line.locate(s.list.at(i))
		if math.Abs(offset[i]) > math.Abs(offset[best]) {
			best = i
		}
	}
	pick = s.list.at(best)
	for i, t := range s.list.t {
		if t != pick.T && !s.line.leads(since[best], offset[best], since[i], offset[i]) {
			return Point{}, false
		}
	}
	return pick, true
}

// settle returns the best point of the list, in exact arithmetic.
func (p *Part) settle() Point {
	s := &p.search
	if s.known < perfect {
		p.learn(perfect)
	}
	return p.triangle.best(p.farthest, s.list.t, s.list.v, s.reach)
}

// gather makes the shortlist for the points [i, j).
func (p *Part) gather(i, j int) {
	s := &p.search
	s.clearList()
	s.closed, s.failed = s.closed[:0], false
	s.reach, s.floor, s.ceiling = 0, 0, 0
	switch low, ok := p.lowSpan(i, j); {
	case ok && s.start == perfect && s.known == perfect: // the cut leaves are open already, and likely to tie
		for _, c := range p.cover(i, j, false) { // with perfect sums known, visit makes no other cover
			p.visit(c.span, c.level)
		}
	case ok:
		p.visit(low, 1)
	default:
		s.spans = p.appendSpans(s.spans[:0], i, j)
		for _, span := range s.spans {
			p.visit(span, span.levelsFor(span.j-span.i))
		}
	}
	if len(s.closed) > 0 {
		p.openClosed(0)
	}
	if len(s.list.t) == 0 && !s.failed {
		must(errNoCandidate)
	}
}

// openClosed opens the closed nodes from the given one on, best first, while they can still hold the pick.
func (p *Part) openClosed(from int) {
	s := &p.search
	end := from + len(slices.DeleteFunc(s.closed[from:], func(c closedNode) bool { return c.bound < s.floor }))
	s.closed = s.closed[:end]
	if end-from > 1 {
		slices.SortFunc(s.closed[from:], func(a, b closedNode) int { return cmp.Compare(b.bound, a.bound) })
	}
	// On a smooth curve, the next bucket's pick lies about as far in. Only edges that are ranks tell how far that is.
	ranked := s.next.i >= 0 && s.next.j >= 0
	for k := from; k < min(end, from+2) && s.known > rough && ranked; k++ {
		c := &s.closed[k]
		if index := (c.i + s.next.j - s.next.i) >> slice.NodeBits(c.level); c.level == 1 {
			c.open().PrefetchLater(index)
		} else {
			c.open().Prefetch(c.level-1, index)
		}
	}
	for k := from; k < end && s.closed[k].bound >= s.floor && !s.failed; k++ {
		if s.closed[k].flat {
			p.visitFlat(s.closed[k].span)
			continue
		}
		p.visit(s.closed[k].span, s.closed[k].level-1)
		p.openClosed(end)
	}
	s.closed = s.closed[:from]
}

func (p *Part) visit(rest span, level int) {
	s := &p.search
	for rest.i < rest.j && !s.failed {
		p.makeRoom()
		c := rest.head(level)
		rest.i = c.j
		if level > 0 {
			p.visitNodes(c)
			continue
		}
		t, v := c.points(c.i, c.j)
		s.measure(p.farthest, t, v)
		s.take(p.farthest, t, v)
	}
}

// visitFlat is visit for points that have one value, of which only the first and last can be the pick.
func (p *Part) visitFlat(all span) {
	p.makeRoom()
	s := &p.search
	first, last := all.point(all.i), all.point(all.j-1)
	s.endsT, s.endsV = [2]int64{first.T, last.T}, [2]float64{first.V, last.V}
	n := min(all.j-all.i, 2)
	s.measure(p.farthest, s.endsT[:n], s.endsV[:n])
	s.take(p.farthest, s.endsT[:n], s.endsV[:n])
}

// makeRoom keeps the list short enough for a page more, however many points tie.
func (p *Part) makeRoom() {
	if s := &p.search; len(s.list.t) > maxList {
		best := p.settle()
		s.clearList()
		s.add(best)
	}
}

func (s *search) measure(f *vector.Farthest, t []int64, v []float64) {
	s.lastReach = s.line.reachOf(t[0], t[len(t)-1])
	s.slop = s.line.slop(s.lastReach)
	f.Find(t, v, &s.line.Line, s.lastReach, 2*s.slop)
}

// bound returns a bound on the true distance of a point that was last measured at d or less.
func (s *search) bound(d float64) float64 { return d*(1+2*epsilon) + s.slop }

// take adds the points that were last measured near the top, which must be in the bucket, to the list.
func (s *search) take(f *vector.Farthest, t []int64, v []float64) {
	floor, ceiling := f.Top*(1-2*epsilon)-s.slop, s.bound(f.Top)
	if ceiling < s.floor {
		return
	}
	if floor > s.ceiling {
		s.clearList()
	}
	s.floor, s.ceiling, s.reach = max(s.floor, floor), max(s.ceiling, ceiling), max(s.reach, s.lastReach)
	switch {
	case len(f.Near) > 2 && v[f.First] == v[f.Last]:
		for _, i := range f.Near {
			if i == 0 || int(i) == len(v)-1 || v[i-1] != v[i] || v[i+1] != v[i] { // else a neighbour is the better pick
				s.add(Point{t[i], v[i]})
			}
		}
		s.failed = s.failed || s.known == rough && len(s.list.t) > maxRoughList
	case s.known == rough && len(s.list.t)+len(f.Near) > maxRoughList:
		s.failed = true
	case len(f.Near) > maxRoughList && len(f.Near) > (f.Last-f.First)/2: // the few others do no harm
		s.list = s.list.join(columns{t, v}.slice(f.First, f.Last+1))
	default:
		for _, i := range f.Near {
			s.add(Point{t[i], v[i]})
		}
	}
}

func (s *search) clearList()  { s.list.t, s.list.v = s.list.t[:0], s.list.v[:0] }
func (s *search) add(p Point) { s.list.t, s.list.v = append(s.list.t, p.T), append(s.list.v, p.V) }

// visitNodes measures the candidates of the nodes that c touches, even of those that the bucket's edges
// cut. A cut node is set aside only if one of the farthest candidates may be outside the bucket.
func (p *Part) visitNodes(c stretch) {
	s, f := &p.search, p.farthest
	page, a, b := c.nodes()
	if page.HasSlack() && s.known == rough { // smooth curves turn on the exact slope
		s.failed = true
		return
	}
	for a < b {
		start, end := page.Start(a), page.Start(b)
		s.measure(f, page.T[start:end], page.V[start:end])
		switch first, last := start+f.First, start+f.Last; {
		case s.bound(f.Top) < s.floor && !page.HasSlack():
			return
		case first < page.Start(a+1) && !page.Within(a, first, c.i, c.j):
			p.setAside(c, page, a, start)
			a++
		case last >= page.Start(b-1) && !page.Within(b-1, last, c.i, c.j):
			p.setAside(c, page, b-1, start)
			b--
		default:
			s.take(f, page.T[start:end], page.V[start:end])
			if page.HasSlack() {
				p.setAsideSlack(c, page, a, start, end)
			}
			return
		}
	}
}

// setAsideSlack sets aside the nodes with slack that may reach the floor. The page's candidates [start, end),
// from node k on, were just measured.
func (p *Part) setAsideSlack(c stretch, page *slice.Page, k, start, end int) {
	s, next := &p.search, 0
	// The limit errs low, so it passes over only nodes that setAside would.
	limit := s.floor*(1-8*epsilon) - (s.slop+page.Slack())*(1+8*epsilon)
	for _, i := range p.farthest.From(limit, end-start) {
		if int(i) < next {
			continue
		}
		for page.Start(k+1) <= start+int(i) {
			k++
		}
		next = page.Start(k+1) - start
		if page.Node(k).Slack() > 0 {
			p.setAside(c, page, k, start)
		}
	}
}

// setAside adds node k to the closed ones. The page's candidates were just measured from start on.
func (p *Part) setAside(c stretch, page *slice.Page, k, start int) {
	s := &p.search
	var top int64
	for _, d := range vector.Bits(p.farthest.Dist[page.Start(k)-start : page.Start(k+1)-start]) {
		top = max(top, d)
	}
	if bound := s.bound(math.Float64frombits(uint64(top)) + page.Node(k).Slack()); bound >= s.floor {
		i, j := page.Covers(k)
		c.open().Prefetch(c.level-1, i>>slice.NodeBits(c.level))
		s.closed = append(s.closed, closedNode{span{c.source, max(i, c.i), min(j, c.j)}, c.level, c.level == 1 && page.IsFlat(k), bound})
	}
}
