package sample

import (
	"math"

	"github.com/shardline/shardline/internal/vector"
)

const (
	// maxScan is the largest bucket that is decoded whole. Larger ones are searched in the pyramid.
	maxScan = 640
	// maxScalar is the largest bucket for which vector instructions do not pay.
	maxScalar = 8
	// windowLen is how many points are decoded at a time for small buckets.
	windowLen = 2048
)

// Walk appends LTTB's pick from each bucket [edges[k], edges[k+1]), none of which is empty. The first
// bucket's anchor is anchor, and the last bucket looks ahead to the mean of after.
//
// If guess is not nil it holds the times of an earlier walk's picks, and Walk stops after the first
// pick that equals the guess for its bucket.
func (p *Part) Walk(dst []Point, edges []int, anchor Point, after *Sum, guess []int64) (all []Point) {
	all = append(dst, make([]Point, max(len(edges)-1, 0))...)
	if p.err != nil {
		return all
	}
	defer p.catch()
	picks := all[len(dst):]
	var kept columns // bucket k, if it is already decoded
	for k := 0; k < len(picks); {
		n := smallBuckets(edges[k:]) - 1 // the last is only looked ahead to
		if n > 0 {
			window := p.load(kept, edges[k], edges[k+n+1])
			p.scan(picks[k:k+n], window, edges[k:], anchor)
			kept = window.slice(edges[k+n]-edges[k], len(window.t))
		} else {
			next := ahead{sum: after}
			if k+2 < len(edges) {
				next = ahead{i: edges[k+1], j: edges[k+2]}
			}
			picks[k], n, kept = p.pick(edges[k], edges[k+1], anchor, next), 1, columns{}
		}
		for i := k; i < min(k+n, len(guess)); i++ {
			if picks[i].T == guess[i] {
				return all[:len(dst)+i+1]
			}
		}
		k += n
		anchor = picks[k-1]
	}
	return all
}

// smallBuckets returns how many of the first buckets are small and fit in the window together.
func smallBuckets(edges []int) int {
	n := 1
	for n < len(edges) && edges[n]-edges[n-1] <= maxScan && edges[n]-edges[0] <= windowLen {
		n++
	}
	return n - 1
}

// scan fills picks from the buckets at the start of window, which holds one more after them.
func (p *Part) scan(picks []Point, window columns, edges []int, anchor Point) {
	start := edges[0]
	for k := range picks {
		i, j, end := edges[k]-start, edges[k+1]-start, edges[k+2]-start
		best := -1
		switch { // the sums of times below stay under 2^63
		case anchor.T >= window.t[i] || uint64(window.t[end-1]-anchor.T) >= 1<<51:
		case end-i <= 2*maxScalar:
			best = pickScalar(window.t[i:end], window.v[i:end], j-i, anchor)
		default:
			best = p.pickVector(window.t[i:end], window.v[i:end], j-i, anchor)
		}
		if best >= 0 {
			anchor = window.at(i + best)
		} else {
			anchor = p.pickExact(window.slice(i, end), j-i, anchor)
		}
		picks[k] = anchor
	}
}

// slopeTo returns the slope from an anchor with the scaled value v to the mean of n points. Their summed
// offset in time is run, and their values were summed in floating point.
func slopeTo(v float64, n int, run int64, sum, size float64) (slope, doubt float64) {
	count, inverse := float64(n), 1/float64(run)
	slope = (sum - count*v) * inverse
	return slope, (size+math.Abs(v))*(count*epsilon*inverse) + math.Abs(slope)*(2*epsilon)
}

// pickVector returns the pick among the first n points, which the next bucket follows, or -1 if floating
// point cannot tell.
func (p *Part) pickVector(t []int64, v []float64, n int, anchor Point) int {
	sumT, sum, size := vector.Moments(t[n:], v[n:])
	l := line{Line: vector.Line{T: anchor.T, V: anchor.V * vector.Scale}}
	l.Slope, l.doubt = slopeTo(l.V, len(t)-n, sumT-int64(len(t)-n)*anchor.T, sum, size)
	reach := float64(t[n-1] - anchor.T)
	p.farthest.Find(t[:n], v[:n], &l.Line, reach, 2*l.slop(reach))
	if count, first, _ := p.farthest.Marked(n); count == 1 {
		return first
	}
	return -1
}

// pickScalar is pickVector for a few points. It keeps the two greatest distances, with each point's index
// in place of the lowest bits, and so needs no branch.
func pickScalar(t []int64, v []float64, n int, anchor Point) int {
	const indexMask = 2*maxScalar - 1
	if n == 1 {
		return 0
	}
	v = v[:len(t)]
	var run int64
	var sum, size float64
	for i := n; i < len(t); i++ {
		x := v[i] * vector.Scale
		run, sum, size = run+t[i]-anchor.T, sum+x, size+math.Abs(x)
	}
	base := anchor.V * vector.Scale
	slope, doubt := slopeTo(base, len(t)-n, run, sum, size)
	var top, second uint64
	for i, at := range t[:n] {
		d := math.Float64bits(v[i]*vector.Scale-base-slope*float64(at-anchor.T))&(math.MaxInt64&^indexMask) | uint64(i)
		top, second = max(top, d), max(second, min(top, d))
	}
	slop := doubt*float64(t[n-1]-anchor.T) + tiny
	if math.Float64frombits(second) < math.Float64frombits(top)*(1-0x1p-45)-2*slop {
		return int(top & indexMask)
	}
	return -1
}

// pickExact returns the pick among the first n points, which the next bucket follows.
func (p *Part) pickExact(points columns, n int, anchor Point) Point {
	if points.v[0] == anchor.V {
		if low, high := vector.Extremes(points.v); low == high {
			return points.at(0)
		}
	}
	p.next = Sum{}
	p.next.addAll(points.slice(n, len(points.t)))
	p.triangle.reset(anchor, &p.next)
	return p.triangle.best(p.farthest, points.slice(0, n), p.triangle.line.reachOf(points.t[0], points.t[n-1]))
}
