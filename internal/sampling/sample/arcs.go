package sample

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

const (
	// arcParts is how many parts an arc of evenly spaced points is cut into, so that only some of its points need be measured.
	arcParts = 8
	// mostOpened is how many stretches of a bucket a batch measures. A reader holds as many leaves.
	mostOpened = 4
)

// arcSearch finds where in a bucket its arcs may reach the pick's distance. docs/internals/sieve.md has the proof.
type arcSearch struct {
	floor  float64 // on that distance
	margin float64 // for the page in hand
	found  []reaching
}

// reaching is the points [i, j) of a run, and a bound on their distances. An edge of the bucket may cut them.
type reaching struct {
	i, j  int
	bound float64
}

// find returns, in order, all of a share's points that may be at least as far from a line as the floor and all its others.
func (a *arcSearch) find(f *vector.Farthest, src *source, from, to *slice.Mark, l *line, floor float64) []reaching {
	a.floor, a.found = floor, a.found[:0]
	for index := from.Page; index <= to.Page; index++ {
		a.searchPage(f, src.page(index), from, to, l)
	}
	n := 0
	for _, r := range a.found {
		switch {
		case r.bound < a.floor:
		case n > 0 && a.found[n-1].j == r.i && r.i%slice.LeafLen != 0:
			a.found[n-1].j, a.found[n-1].bound = r.j, max(a.found[n-1].bound, r.bound)
		default:
			a.found[n], n = r, n+1
		}
	}
	return a.found[:n]
}

func (a *arcSearch) searchPage(f *vector.Farthest, page *slice.SievePage, from, to *slice.Mark, l *line) {
	first, last := page.BlocksBetween(from, to)
	t, v := page.Knots(first, last)
	_, base := page.Origin()
	own, reach := vector.Line{T: l.T, V: l.V - base, Slope: l.Slope}, l.reachOf(t[0], t[len(t)-1])
	a.margin = l.slop(reach) + 4*epsilon*(math.Abs(own.V)+page.Highest()+math.Abs(l.Slope)*reach)
	height := func(k int) float64 { return v[k]*vector.Scale - own.V - own.Slope*float64(t[k]-own.T) }
	sure, end := from.Rank+from.Doubt, to.Rank-to.Doubt // these points are in the bucket
	try := func(k int) { a.searchBlock(page, first+k, height(k), height(k+1), sure, end) }
	// The inner knots are at points of the bucket. An arc keeps so close to its chord that one of its knots must be near the top.
	if n := len(t) - 2; n > 0 {
		slack := page.Widest() + a.margin
		f.Find(t[1:n+1], v[1:n+1], &own, reach, 2*slack)
		top := f.First + max(slices.Index(f.Dist[f.First:f.Last+1], f.Top), 0)
		_, miss := page.Arc(first + 1 + top)
		a.floor = max(a.floor, f.Dist[top]-miss-a.margin)
		next, limit := 0, f.Limit
		if math.Abs(height(0)) >= limit {
			try(0)
			next = 1
		}
		for k := f.First; k <= f.Last; k++ {
			for ; f.Dist[k] >= limit && next <= k+1; next++ {
				next = max(next, k)
				try(next)
			}
		}
		if next <= n && math.Abs(height(n+1)) >= limit {
			try(n)
		}
		return
	}
	try(0)
}

// searchBlock notes what may reach the floor of block b, whose arc has the given heights at its ends. The run's points
// [sure, end) are in the bucket, and so can raise the floor.
func (a *arcSearch) searchBlock(page *slice.SievePage, b int, from, to float64, sure, end int) {
	bend, miss := page.Arc(b)
	miss += a.margin
	bound := arcReach(from, to, bend) + miss
	if bound < a.floor {
		return
	}
	i, j := page.Covers(b)
	part := (j - i) / arcParts
	if part == 0 || !page.IsEven(b) {
		a.found = append(a.found, reaching{i, j, bound})
		return
	}
	var sizes [arcParts + 1]float64
	for k := range sizes {
		u := float64(k) / arcParts
		sizes[k] = math.Abs(from + u*(to-from+4*bend*(1-u)))
		if at := i + k*part; sizes[k]-miss > a.floor && sure <= at && at < min(end, j) {
			a.floor = sizes[k] - miss
		}
	}
	miss += math.Abs(bend) / (arcParts * arcParts)
	for k := range arcParts {
		if least := a.floor - miss; sizes[k] >= least || sizes[k+1] >= least {
			a.found = append(a.found, reaching{i + k*part, i + (k+1)*part, max(sizes[k], sizes[k+1]) + miss})
		}
	}
}

// arcReach returns the greatest distance from zero of a parabola with the given ends, whose middle is bend above their mean.
func arcReach(from, to, bend float64) float64 {
	reach, rise := math.Abs(from), to-from
	if math.Abs(to) > reach {
		reach = math.Abs(to)
	}
	if math.Abs(rise) < 4*math.Abs(bend) { // it turns between them
		return max(reach, math.Abs((from+to)/2+bend+rise*(rise/bend)/16))
	}
	return reach
}

// gatherArcs shortlists from the leaves of a share, where its arcs reach far enough from the line.
func (p *Part) gatherArcs(own *share) {
	s := &p.search
	for _, r := range p.sifting.arcs.find(p.farthest, own.source, &own.from, &own.to, &s.line, s.floor) {
		if r.i < own.from.Rank+own.from.Doubt {
			r.i = max(r.i, p.indexOf(own, own.start))
		}
		if r.j > own.to.Rank-own.to.Doubt {
			r.j = min(r.j, p.indexOf(own, own.end))
		}
		if r.i < r.j {
			s.closed = append(s.closed, closedNode{span: span{own.source, r.i, r.j}, level: 1, bound: r.bound})
		}
	}
	p.openClosed(0)
	s.prune()
}

// pickOnArcs returns bucket k's pick from the points where its arcs reach, if lemma 2 proves one.
func (b *batch) pickOnArcs(p *Part, k int, anchor Point) (pick Point, ok bool) {
	from, to, next := &b.marks[k], &b.marks[k+1], &b.guesses[k+1]
	if b.states[k].loose || b.states[k+1].loose {
		return Point{}, false
	}
	l := line{Line: vector.Line{T: anchor.T, V: anchor.V * vector.Scale}}
	if _, _, l.Slope, l.doubt = next.LineFrom(l.T, l.V); l.doubt > math.MaxFloat64 {
		return Point{}, false
	}
	found := p.sifting.arcs.find(p.farthest, b.source, from, to, &l, 0)
	if len(found) > 1 {
		slices.SortFunc(found, func(x, y reaching) int { return cmp.Compare(y.bound, x.bound) })
	}
	f, opened, top, floor := p.farthest, found[:0], -1.0, 0.0
	for _, r := range found {
		r.i, r.j = max(r.i, from.Rank), min(r.j, to.Rank)
		if r.i >= r.j || r.bound < floor {
			continue
		}
		if len(opened) == mostOpened || r.j > b.chunkEnd(r.i, r.j) {
			return Point{}, false
		}
		if len(opened) == 0 { // the next pick lies about as far in
			b.open().PrefetchLater((r.i + to.Rank - from.Rank) / slice.LeafLen)
		}
		t, v := b.source.points(r.i, r.j)
		reach := l.reachOf(t[0], t[len(t)-1])
		if f.Find(t, v, &l.Line, reach, 0); f.Top > top {
			pick, top, floor = Point{t[f.First], v[f.First]}, f.Top, max(floor, f.Top*(1-2*epsilon)-l.slop(reach))
		}
		opened = append(opened, r)
	}
	rivals := 0
	for _, r := range opened {
		t, v := b.source.points(r.i, r.j)
		rivals += l.rivals(pick, t, v)
	}
	return pick, rivals == 1 && top >= 0
}
