package sample

import (
	"math"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

const epsilon, tiny = vector.Epsilon, vector.Tiny

// line estimates the line from the anchor through the next bucket's mean. A point's triangle is in
// proportion to its vertical distance from that line.
//
// A computed distance d is within epsilon*d + doubt*|t-T| + tiny of the true one. All are scaled by
// vector.Scale.
type line struct {
	vector.Line
	doubt float64
}

// offset returns how far p lies above the line.
func (l *line) offset(p Point) float64 {
	_, offset := l.locate(p)
	return offset
}

// reachOf returns a bound, of at least one, on how far from the anchor a time in [first, last] is.
func (l *line) reachOf(first, last int64) float64 {
	return float64(max(apart(first, l.T), apart(last, l.T), 1))
}

func apart(a, b int64) uint64 { return uint64(max(a, b) - min(a, b)) }

// slopes returns bounds on the slopes within some doubt of the line's.
func (l *line) slopes(doubt float64) (low, high float64) {
	doubt += (math.Abs(l.Slope)+doubt)*epsilon + tiny
	return l.Slope - doubt, l.Slope + doubt
}

// slop returns the part of the error that does not grow with the distance.
func (l *line) slop(reach float64) float64 { return l.doubt*reach + tiny }

// beats reports whether p is proved farther than q. Points close in time move together as the slope
// varies, so this proves much more than a comparison of separate bounds does.
func (l *line) beats(p, q Point) bool {
	tp, dp := l.locate(p)
	tq, dq := l.locate(q)
	return l.leads(tp, dp, tq, dq)
}

// locate returns p's time since the anchor, and its offset.
func (l *line) locate(p Point) (since, offset float64) {
	since = vector.Since(p.T, l.T)
	return since, p.V*vector.Scale - l.V - l.Slope*since
}

// leads is beats for located points.
func (l *line) leads(tp, dp, tq, dq float64) bool {
	if dp < 0 {
		dp, dq = -dp, -dq
	}
	rounding := (dp+math.Abs(dq)+(math.Abs(l.Slope)+l.doubt)*(math.Abs(tp)+math.Abs(tq)))*epsilon + 2*tiny
	return dp-dq > l.doubt*math.Abs(tp-tq)+rounding && dp+dq > l.doubt*math.Abs(tp+tq)+rounding
}

// rivals returns how many of some points, in time order, a pick is not proved to beat. It is its own rival. No time is 2^63
// or more from the anchor's. A point that is beaten has the lesser offset, so the margin covers the roundings of leads.
func (l *line) rivals(pick Point, t []int64, v []float64) int {
	lead, reach := vector.Lead{Line: l.Line, Doubt: l.doubt}, l.reachOf(min(t[0], pick.T), max(t[len(t)-1], pick.T))
	lead.Since, lead.Offset = l.locate(pick)
	lead.Margin = 2 * ((math.Abs(lead.Offset)+(math.Abs(l.Slope)+l.doubt)*reach)*epsilon + tiny)
	return lead.Rivals(t, v)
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

// sums returns the sums of the times and of the values, with all their errors.
func (m *mean) sums() (t, v slice.Estimate) {
	rounding := float64(m.additions+2) * epsilon
	return slice.Estimate{Sum: m.t, Err: m.tErr + m.tSize*rounding}, slice.Estimate{Sum: m.v, Err: m.vErr + m.vSize*rounding}
}

func (m *mean) line(anchor Point) line {
	l := line{Line: vector.Line{T: anchor.T, V: anchor.V * vector.Scale}}
	t, v := m.sums()
	l.Slope, l.doubt = vector.SlopeOf(m.n, t.Sum, t.Err, v.Sum-m.n*l.V, v.Err+m.n*math.Abs(l.V)*epsilon)
	return l
}

// estimate returns the line from anchor to the mean of the points [i, j). If rough, it leaves closed the
// leaves that i and j cut, and has more doubt.
func (p *Part) estimate(anchor Point, i, j int, rough bool) line {
	m := mean{origin: anchor.T, n: float64(j - i)}
	if s, ok := p.lowSpan(i, j); ok && rough {
		for s.i < s.j {
			c := s.head(1)
			m.addNodes(c)
			s.i = c.j
		}
	} else {
		for _, c := range p.cover(i, j, rough) {
			if c.level > 0 {
				m.addNodes(c)
			} else {
				m.addPoints(c.span)
			}
		}
	}
	// Nodes round their sums of times to float32, which on a smooth curve leaves many points in doubt.
	if first, step := p.spacing(i, j); step != 0 {
		base, rest := m.n*vector.Since(first, anchor.T), m.n*(m.n-1)/2*float64(step)
		m.t, m.tErr, m.tSize = base+rest, 0, math.Abs(base)+rest
	}
	return m.line(anchor)
}

// addPoints adds points that end by chunkEnd.
func (m *mean) addPoints(s span) {
	t, v, size, ok := m.sumFields(s)
	if !ok {
		times, values := s.points(s.i, s.j)
		var wrapped int64
		wrapped, v, size = vector.Moments(times, values)
		t = exact.SumRising(times, wrapped).Sub(exact.Mul64(m.origin, int64(len(times)))).Float()
	}
	m.t, m.tSize = m.t+t, m.tSize+math.Abs(t)
	m.v, m.vSize, m.additions = m.v+v, m.vSize+size, m.additions+1
	m.vErr += size * float64(s.j-s.i) * (epsilon / 4)
}

// sumFields sums points of a leaf without decoding them, if their offsets in time fit 63 bits together.
func (m *mean) sumFields(s span) (t, v, size float64, ok bool) {
	if s.isLoose() {
		return 0, 0, 0, false
	}
	o, a, b := s.leaf(s.i, s.j)
	if max(apart(o.Time(a), m.origin), apart(o.Time(b-1), m.origin)) >= math.MaxInt64/slice.LeafLen {
		return 0, 0, 0, false
	}
	v, size = o.SumValues(a, b)
	return float64(o.SumTimes(a, b) - int64(b-a)*m.origin), v, size, true
}

func (m *mean) addNodes(c stretch) {
	page, a, b := c.nodes()
	t, v := page.Between(a, b)
	upTo, _ := page.Between(0, b)
	base := float64(c.j-c.i) * vector.Since(page.T[0], m.origin) // nodes sum their times from there
	m.t, m.tSize, m.tErr = m.t+base+t, m.tSize+math.Abs(base)+upTo, m.tErr+t*0x1p-23
	m.v, m.vSize, m.additions = m.v+v, m.vSize+slice.PageLen*page.Largest(), m.additions+slice.PageLen/4
	from, _ := page.Covers(a)
	_, to := page.Covers(b - 1)
	if from < c.i {
		m.leaveOut(page, a, c.i-from, -1)
	}
	if to > c.j {
		m.leaveOut(page, b-1, to-c.j, 1)
	}
}

// leaveOut takes a node's first n points out of the sums, or its last n if side is 1. Their sum is their
// share of the node's, plus n*(all-n)/all times how far their mean lies from that of the rest. That is some
// fraction of the way along the node's chord, and for values within its spread of the chord.
func (m *mean) leaveOut(page *slice.Page, k, n int, side float64) {
	from, to := page.Covers(k)
	first, last := page.Start(k), page.Start(k+1)-1
	node, all := page.Node(k), float64(to-from)
	share := float64(n) / all
	weight := share * float64(to-from-n)
	run := weight * float64(uint64(page.T[last]-page.T[first]))
	rise := weight * (page.V[last]*vector.Scale - page.V[first]*vector.Scale)
	fraction := side * all / (2 * (all - 1))
	if node.Gap() != 0 { // with uneven times it is anything up to one
		fraction, m.tErr, m.vErr = side/2, m.tErr+run/2, m.vErr+math.Abs(rise)/2
	}
	m.t, m.tSize = m.t-share*node.SumT()-fraction*run, m.tSize+run
	m.v, m.vSize = m.v-share*node.SumV()-fraction*rise, m.vSize+math.Abs(rise)
	m.vErr, m.additions = m.vErr+weight*node.Spread(), m.additions+1
}
