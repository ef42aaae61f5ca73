package sample

import (
	"math"

	"github.com/shardline/shardline/internal/exact"
	"github.com/shardline/shardline/internal/slice"
	"github.com/shardline/shardline/internal/vector"
)

const (
	// epsilon covers eight roundings.
	epsilon = 0x1p-50
	// tiny covers every underflow, even one in a slope that is then multiplied by 2^64 ns.
	tiny = 0x1p-1000
)

// line estimates the line from the anchor through the next bucket's mean. A point's triangle is in
// proportion to its vertical distance from that line.
//
// A computed distance d is within epsilon*d + doubt*|t-T| + tiny of the true one. All are scaled by
// vector.Scale.
type line struct {
	vector.Line
	doubt float64
}

// slopeOf returns rise/run and its doubt, where those are the summed offsets of n points from the anchor,
// and are off by at most riseErr and runErr.
func slopeOf(n, run, runErr, rise, riseErr float64) (slope, doubt float64) {
	if run-runErr < n/2 { // the mean may not follow the anchor, so only exact arithmetic will do
		return 0, math.Inf(1)
	}
	slope = rise / run
	return slope, (riseErr+math.Abs(slope)*runErr)*(1.001/(run-runErr)) + math.Abs(slope)*epsilon
}

// offset returns how far p lies above the line.
func (l *line) offset(p Point) float64 {
	return p.V*vector.Scale - l.V - l.Slope*vector.Since(p.T, l.T)
}

// reachOf returns a bound, of at least one, on how far from the anchor a time in [first, last] is.
func (l *line) reachOf(first, last int64) float64 {
	return float64(max(apart(first, l.T), apart(last, l.T), 1))
}

func apart(a, b int64) uint64 { return uint64(max(a, b) - min(a, b)) }

// slop returns the part of the error that does not grow with the distance.
func (l *line) slop(reach float64) float64 { return l.doubt*reach + tiny }

// beats reports whether p is proved farther than q. Points close in time move together as the slope
// varies, so this proves much more than a comparison of separate bounds does.
func (l *line) beats(p, q Point) bool {
	dp, dq := l.offset(p), l.offset(q)
	tp, tq := vector.Since(p.T, l.T), vector.Since(q.T, l.T)
	if dp < 0 {
		dp, dq = -dp, -dq
	}
	rounding := (dp+math.Abs(dq)+(math.Abs(l.Slope)+l.doubt)*(math.Abs(tp)+math.Abs(tq)))*epsilon + 2*tiny
	return dp-dq > l.doubt*math.Abs(tp-tq)+rounding && dp+dq > l.doubt*math.Abs(tp+tq)+rounding
}

// mean estimates the sums of a bucket's points: of their times' offsets from an origin, and of their
// scaled values.
type mean struct {
	origin    int64
	n         float64
	t, tErr   float64
	v, vErr   float64
	tSize     float64 // the sums of the terms' magnitudes
	vSize     float64
	additions int
}

func (m *mean) line(anchor Point) line {
	l := line{Line: vector.Line{T: anchor.T, V: anchor.V * vector.Scale}}
	rounding := float64(m.additions+2) * epsilon
	l.Slope, l.doubt = slopeOf(m.n, m.t, m.tErr+m.tSize*rounding,
		m.v-m.n*l.V, m.vErr+m.vSize*rounding+m.n*math.Abs(l.V)*epsilon)
	return l
}

// estimate returns the line from anchor to the mean of the points [i, j). If rough, it leaves closed the
// leaves that i and j cut, and has more doubt.
func (p *Part) estimate(anchor Point, i, j int, rough bool) line {
	m := mean{origin: anchor.T, n: float64(j - i)}
	for _, c := range p.cover(i, j) {
		switch {
		case c.level > 0:
			m.addNodes(c)
		case rough && c.levelsFor(c.size) > 0:
			m.addShare(c.span)
		default:
			m.addPoints(c.points(c.i, c.j))
		}
	}
	return m.line(anchor)
}

func (m *mean) addPoints(points columns) {
	wrapped, v, size := vector.Moments(points.t, points.v)
	t := exact.SumRising(points.t, wrapped).Sub(exact.Mul64(m.origin, int64(len(points.t)))).Float()
	m.t, m.tSize = m.t+t, m.tSize+math.Abs(t)
	m.v, m.vSize, m.additions = m.v+v, m.vSize+size, m.additions+1
	m.vErr += size * float64(len(points.t)) * (epsilon / 4)
}

func (m *mean) addNodes(c piece) {
	page, a, b := c.nodes()
	var t, v, size float64
	for k := a; k < b; k++ {
		node := page.Node(k)
		t, v, size = t+node.SumT(), v+node.SumV(), size+math.Abs(node.SumV())
	}
	m.addSums(page, float64(c.j-c.i), t, v, size)
}

// addSums adds n points whose times are summed from the page's first.
func (m *mean) addSums(page *slice.Page, n, t, v, size float64) {
	base := n * vector.Since(page.T[0], m.origin)
	m.t, m.tSize, m.tErr = m.t+base+t, m.tSize+math.Abs(base)+t, m.tErr+t*0x1p-23
	m.v, m.vSize, m.additions = m.v+v, m.vSize+size, m.additions+4
}

// addShare adds part of a leaf as its share of the leaf's sums. That is off by in*out/all times the
// difference between the means of the points that are in and out.
func (m *mean) addShare(s span) {
	page, k, _ := piece{s, 1}.nodes()
	from, to := page.Covers(k)
	first, last := page.Span(k)
	node, in := page.Node(k), float64(s.j-s.i)
	share := in / float64(to-from)
	weight := share * float64(to-from-(s.j-s.i))
	m.addSums(page, in, share*node.SumT(), share*node.SumV(), math.Abs(node.SumV()))
	m.tErr += weight * float64(apart(first, last))
	m.vErr += weight * node.Spread()
}
