package sample

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// Walk appends LTTB's pick from each bucket [edges[k], edges[k+1]), none of which is empty. The first
// bucket's anchor is anchor, and the last bucket looks ahead to the mean of after. If after is nil, the
// last bucket gets no pick and is only looked ahead to, which is cheaper than its Sum.
func (p *Part) Walk(dst []Point, edges []int, anchor Point, after *Sum) []Point {
	return p.walk(dst, edges, anchor, ending{beyond: after})
}

// WalkOpen is Walk with no sum after the last bucket, but that bucket goes on with the points of rest.
func (p *Part) WalkOpen(dst []Point, edges []int, anchor Point, rest *Rounded) (all []Point, sure bool) {
	n := len(edges) - 1
	if rest.slack == 0 && p.sifting.on && p.siftsBetween(edges[n-2], edges[n]) {
		return p.walk(dst, edges, anchor, ending{rest: &rest.sum}), true
	}
	p.Sum(p.open.Reset(), edges[n-1], edges[n])
	p.open.Merge(rest)
	return p.WalkRounded(dst, edges[:n], anchor, &p.open)
}

// Contest returns the pick of a bucket that begins in an earlier Part, where its best point is rival. The three edges bound
// the rest of it and the next bucket. ok is false unless sieves settle it, which spares that bucket's exact sum.
func (p *Part) Contest(edges []int, anchor, rival Point) (pick Point, ok bool) {
	if p.err != nil || p.plainBuckets(edges, 1) > 0 {
		return Point{}, false
	}
	defer p.catch()
	var own [1]Point
	p.sift(own[:], edges, anchor, ending{})
	if p.search.line.beats(rival, own[0]) {
		return rival, true
	}
	return own[0], p.search.line.beats(own[0], rival)
}

// ending is what follows a walk's last edge: a whole bucket, or the rest of the last one, or nothing that matters.
type ending struct{ beyond, rest *Sum }

// after returns the bucket that begins at the first of a walk's remaining edges.
func (e ending) after(edges []int) ahead {
	switch len(edges) {
	case 1:
		return ahead{sum: e.beyond}
	case 2:
		return ahead{i: edges[0], j: edges[1], beyond: edges[1], rest: e.rest}
	}
	return ahead{i: edges[0], j: edges[1], beyond: edges[2]}
}

func (p *Part) walk(dst []Point, edges []int, anchor Point, end ending) (all []Point) {
	buckets := len(edges) - 1
	if end.beyond == nil {
		buckets--
	}
	all = append(dst, make([]Point, max(buckets, 0))...)
	if p.err != nil {
		return all
	}
	defer p.catch()
	for picks := all[len(dst):]; len(picks) > 0; {
		n := p.plainBuckets(edges, len(picks))
		switch {
		case n == 0:
			n = p.siftAhead(picks, edges, anchor, end)
		case n == len(picks):
			p.walkPlain(picks, edges, anchor, end)
		default:
			p.walkPlain(picks[:n], edges[:n+2], anchor, ending{})
		}
		anchor, picks, edges = picks[n-1], picks[n:], edges[n:]
	}
	return all
}

// plainBuckets returns how many of the first n buckets have no sieve, and none in the bucket after them.
func (p *Part) plainBuckets(edges []int, n int) int {
	for k := 0; k < n && p.sifting.on; k++ {
		if p.siftsBetween(edges[k], edges[min(k+2, len(edges)-1)]) {
			return k
		}
	}
	return n
}

func (p *Part) walkPlain(picks []Point, edges []int, anchor Point, end ending) {
	var pace pacer
	p.readAhead(edges, 0.25)
	var rest, rampRest skimRest
	rampAt := 0 // as skimAt
	skimAt := 0 // the next bucket at which to try
	if !p.skimsLTTB(edges) {
		skimAt = len(picks)
	}
	for k := 0; k < len(picks); anchor = picks[k-1] {
		if k >= skimAt {
			n := p.skim(picks[k:], edges[k:], anchor)
			k, skimAt = k+n, k+n+rest.after(edges[k+n]-edges[k])
			if n > 0 {
				continue
			}
		}
		if k >= rampAt && (p.search.start == perfect || p.decoded.straight.used) { // many points tie
			if n := p.walkRamp(picks[k:], edges[k:], anchor); n > 0 {
				k, rampRest = k+n, skimRest{}
				continue
			}
			rampAt = k + rampRest.after(0)
		}
		n := min(smallBuckets(edges[k:])-1, skimAt-k) // the last is only looked ahead to
		if n > 0 {
			p.scan(picks[k:k+n], edges[k:k+n+2], anchor)
		} else {
			if k%patientMisses == 0 {
				pace.look(p, k, edges[k:])
			}
			picks[k], n = p.pick(edges[k], edges[k+1], anchor, end.after(edges[k+1:])), 1
		}
		k += n
	}
}

// scan fills picks from small buckets, which it decodes whole. There is one more bucket than picks.
func (p *Part) scan(picks []Point, edges []int, anchor Point) {
	i, j := edges[0], edges[len(edges)-1]
	first, step := p.spacing(i, j)
	if isOnGrid(anchor, first, step) {
		_, v := p.load(i, j, false)
		p.scanEven(picks, v, edges, anchor, first, step)
		return
	}
	t, v := p.load(i, j, true)
	p.scanPoints(picks, t, v, edges, anchor)
}

// isOnGrid reports whether the anchor is a modest, whole number of steps before the first of some evenly spaced points.
func isOnGrid(anchor Point, first int64, step uint64) bool {
	back := uint64(first - anchor.T)
	return step != 0 && anchor.T < first && back%step == 0 && back/step <= math.MaxInt32
}

// scanEven counts time in steps, which changes no pick and leaves the times undecoded.
func (p *Part) scanEven(picks []Point, v []float64, edges []int, anchor Point, first int64, step uint64) {
	p.scanPoints(picks, counting[:len(v)], v, edges, Point{-int64(uint64(first-anchor.T) / step), anchor.V})
	for k := range picks {
		picks[k].T = first + picks[k].T*int64(step)
	}
}

func (p *Part) scanPoints(picks []Point, t []int64, v []float64, edges []int, anchor Point) {
	if p.scanMinute(picks, t, v, edges, anchor) {
		return
	}
	base := edges[0]
	walk := vector.Walk{T: t, V: v, Base: base}
	indexes, fits := p.decoded.picks[:], fitsWalk(t, edges, anchor)
	for stuck := false; len(picks) > 0; {
		n := flatPicks(indexes, t, v, edges, base, anchor)
		if n == 0 && fits && !stuck {
			walk.Edges, walk.AnchorT, walk.AnchorV = edges, anchor.T, anchor.V
			n = walk.Run(indexes)
			stuck = n > 0
		} else {
			stuck = false
		}
		if n == 0 {
			n = p.decoded.straight.run(indexes, t, v, edges, base, anchor)
		}
		gather(picks, indexes[:n], t, v)
		if n == 0 {
			i, end := edges[0]-base, edges[2]-base
			picks[0], n = p.pickExact(t[i:end], v[i:end], edges[1]-edges[0], anchor), 1
		}
		anchor, picks, edges = picks[n-1], picks[n:], edges[n:]
	}
}

// gather sets picks to the points at some indexes. Inlined, its loop keeps most of its variables on the stack.
//
//go:noinline
func gather(picks []Point, indexes []int32, t []int64, v []float64) {
	picks, v = picks[:len(indexes)], v[:len(t)]
	for k, i := range indexes {
		picks[k] = Point{t[i], v[i]}
	}
}

// fitsWalk reports whether the times are as vector.Walk needs them.
func fitsWalk(t []int64, edges []int, anchor Point) bool {
	span, widest := uint64(t[len(t)-1]-anchor.T), maxScan
	if span >= math.MaxInt64/maxScan {
		widest = 1
		for k, end := range edges[1:] {
			widest = max(widest, end-edges[k])
		}
	}
	return anchor.T < t[0] && span < math.MaxInt64/uint64(widest)
}

// pickExact returns the pick among the first n points, which the next bucket follows.
func (p *Part) pickExact(t []int64, v []float64, n int, anchor Point) Point {
	p.next = Sum{}
	p.next.addAll(t[n:], v[n:])
	p.triangle.reset(anchor, &p.next)
	return p.triangle.best(p.farthest, t[:n], v[:n], p.triangle.line.reachOf(t[0], t[n-1]))
}
