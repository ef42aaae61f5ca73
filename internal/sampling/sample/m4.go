package sample

import (
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// minSkimM4 is the smallest bucket whose four points are quicker to decode alone.
const minSkimM4 = 40

// AppendM4 appends the first, last, lowest and highest point of each bucket [edges[k], edges[k+1]),
// each once and in time order. Buckets may be empty.
func (p *Part) AppendM4(dst []Point, edges []int) (all []Point) {
	all = dst
	if p.err != nil {
		return all
	}
	defer p.catch()
	p.readAhead(edges, 1) // every edge's leaf is opened
	var rest skimRest
	skimAt := len(edges) // how many edges are left at the next try
	if len(edges) < 3 || !suitsSkim(edges, minSkimM4, maxScan) {
		skimAt = 0
	}
	for unread := edges; len(edges) > 1; {
		if len(edges) <= skimAt {
			var n int
			all, n = p.skimM4(all, edges)
			edges, skimAt = edges[n:], len(edges)-n-rest.after(edges[n]-edges[0])
			continue
		}
		n := smallBuckets(edges[:min(len(edges), len(edges)-skimAt+1)])
		if n == 0 {
			if unread = unread[max(0, len(unread)-len(edges)):]; len(edges)-len(unread) < edgesAhead/2 {
				some := min(edgesAhead, len(unread))
				p.readEdgesAhead(unread[:some])
				unread = unread[some:]
			}
			p.prefetchLater(edges[min(3, len(edges)-1)] - 1)
			e := p.extremes(edges[0], edges[1])
			if e.low.T > e.high.T {
				e.low, e.high = e.high, e.low
			}
			all = append(all, e.first)
			for _, point := range [3]Point{e.low, e.high, e.last} {
				if point.T != all[len(all)-1].T {
					all = append(all, point)
				}
			}
			edges = edges[1:]
			continue
		}
		t, v := p.load(edges[0], edges[n], true)
		all, edges = appendScannedM4(all, t, v, edges[:n+1]), edges[n:]
	}
	return all
}

// skimM4 is AppendM4 for as many of the first buckets as have fields that can be compared, and returns how many.
func (p *Part) skimM4(dst []Point, edges []int) (all []Point, done int) {
	for len(edges)-done > 2 {
		n := p.loadSkim(edges[done:])
		if n == 0 {
			break
		}
		s := p.skimmer
		s.estimated = false
		if !s.v.OrderValues(s.y[:], s.coarse[:s.end-s.first], s.first) {
			break
		}
		vector.Corners(s.picks[:], s.y[:], edges[done:done+n+1], s.first*slice.LeafLen-s.shift)
		kept := 1
		for _, i := range s.picks[1 : 4*n] {
			s.picks[kept], kept = i, kept+differ(int(i), int(s.picks[kept-1]))
		}
		dst = slices.Grow(dst, kept)
		s.points(dst[len(dst):len(dst)+kept], s.picks[:kept])
		dst, done = dst[:len(dst)+kept], done+n
	}
	return dst, done
}

func appendScannedM4(dst []Point, t []int64, v []float64, edges []int) []Point {
	n, base := len(dst), edges[0]
	dst = slices.Grow(dst, min(len(t)+1, 4*len(edges)))
	dst = dst[:cap(dst)]
	for k, end := range edges[1:] {
		first, last := edges[k]-base, end-1-base
		if last-first < 2 {
			for i := first; i <= last; i++ {
				dst[n], n = Point{t[i], v[i]}, n+1
			}
			continue
		}
		low, high := vector.Extremes(v[first : last+1])
		a, b := first+min(low, high), first+max(low, high)
		// Write all four, and move on only past those that are new.
		dst[n], n = Point{t[first], v[first]}, n+1
		dst[n], n = Point{t[a], v[a]}, n+differ(a, first)
		dst[n], n = Point{t[b], v[b]}, n+differ(b, a)
		dst[n], n = Point{t[last], v[last]}, n+differ(last, b)
	}
	return dst[:n]
}

// differ returns 1 if a > b and 0 if they are equal, without a branch.
func differ(a, b int) int { return int(uint64(b-a) >> 63) }

// Peak returns a high or a low point between two edges, and as a rule the highest or lowest.
func (p *Part) Peak(start, end int, high bool) (peak Point) {
	if p.err != nil {
		return Point{}
	}
	defer p.catch()
	e := noExtremes()
	if p.sifting.on {
		p.sifting.own = p.appendShares(p.sifting.own[:0], start, end, nil)
		if s := &p.sifting.own[0]; s.sieve != nil && !s.sieve.Magnified {
			page := s.page(s.from.Page)
			a, b := s.from.Next, len(page.T)
			if s.to.Page == s.from.Page {
				b = s.to.Next
			}
			if a >= b {
				return p.at(p.rankOf(start))
			}
			low, top := vector.Extremes(page.V[a:b])
			e.low, e.high = Point{page.T[a+low], page.V[a+low]}, Point{page.T[a+top], page.V[a+top]}
		}
	}
	if e.high.V < e.low.V {
		e = p.extremes(p.rankOf(start), p.rankOf(end))
	}
	if high {
		return e.high
	}
	return e.low
}
