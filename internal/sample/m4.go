package sample

import (
	"math"

	"github.com/shardline/shardline/internal/vector"
)

// AppendM4 appends the first, last, lowest and highest point of each bucket [edges[k], edges[k+1]),
// each once and in time order. Buckets may be empty.
func (p *Part) AppendM4(dst []Point, edges []int) (all []Point) {
	if all = dst; p.err != nil {
		return all
	}
	defer p.catch()
	for len(edges) > 1 {
		n := smallBuckets(edges)
		if n == 0 {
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
		all = appendScannedM4(all, p.load(columns{}, edges[0], edges[n]), edges[:n+1])
		edges = edges[n:]
	}
	return all
}

func appendScannedM4(dst []Point, window columns, edges []int) []Point {
	n := len(dst)
	dst = append(dst, make([]Point, min(len(window.t)+1, 4*len(edges)))...)
	for k, end := range edges[1:] {
		first, last := edges[k]-edges[0], end-1-edges[0]
		if first > last {
			continue
		}
		low, high := vector.Extremes(window.v[first : last+1])
		a, b := first+min(low, high), first+max(low, high)
		// Write all four, and move on only past those that are new.
		dst[n], n = window.at(first), n+1
		dst[n], n = window.at(a), n+min(a-first, 1)
		dst[n], n = window.at(b), n+min(b-a, 1)
		dst[n], n = window.at(last), n+min(last-b, 1)
	}
	return dst[:n]
}

type extremes struct{ first, last, low, high Point }

// extremes returns the M4 points of one or more points [i, j).
func (p *Part) extremes(i, j int) extremes {
	e := extremes{Point{T: math.MaxInt64}, Point{T: math.MinInt64}, Point{V: math.Inf(1)}, Point{V: math.Inf(-1)}}
	for _, c := range p.cover(i, j) {
		if c.level == 0 {
			e.add(c.points(c.i, c.j))
		} else {
			page, a, b := c.nodes()
			e.add(columns{page.T, page.V}.slice(page.Start(a), page.Start(b)))
		}
	}
	return e
}

func (e *extremes) add(points columns) {
	if first := points.at(0); first.T <= e.first.T {
		e.first = first
	}
	if last := points.at(len(points.t) - 1); last.T >= e.last.T {
		e.last = last
	}
	i, j := vector.Extremes(points.v)
	if low := points.at(i); low.V < e.low.V || low.V == e.low.V && low.T < e.low.T {
		e.low = low
	}
	if high := points.at(j); high.V > e.high.V || high.V == e.high.V && high.T < e.high.T {
		e.high = high
	}
}
