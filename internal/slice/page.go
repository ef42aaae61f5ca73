package slice

import (
	"math"

	"github.com/shardline/shardline/internal/exact"
	"github.com/shardline/shardline/internal/vector"
)

const nodeSize = 20

// Node sums up a stretch of points. Values in it are multiplied by vector.Scale, unless noted.
type Node [nodeSize]byte

// SumV returns the sum of the values, within 2^-51 of its own size plus any underflow.
func (n *Node) SumV() float64 { return math.Float64frombits(le.Uint64(n[0:])) }

// SumT returns the sum of the times' offsets from the page's first time, within 2^-23 of its size.
func (n *Node) SumT() float64 { return float64(math.Float32frombits(le.Uint32(n[8:]))) }

// Slack returns how much farther from a line a point can be than the farthest candidate. If it is zero,
// the earliest farthest point is a candidate.
func (n *Node) Slack() float64 { return fromBound(le.Uint16(n[12:])) }

// Spread returns a bound on the highest value less the lowest. It is zero only if all are equal.
func (n *Node) Spread() float64 { return fromBound(le.Uint16(n[14:])) }

// Gap returns a bound on the nanoseconds between neighbours, or zero if the times are evenly spaced.
func (n *Node) Gap() float64 { return fromBound(le.Uint16(n[16:])) }

func (n *Node) end() int { return int(le.Uint16(n[18:])) }

// toBound rounds x up to the exponent and top five fraction bits of a float64, with room for x itself to
// have been rounded down. Zero stays zero.
func toBound(x float64) uint16 {
	if x == 0 {
		return 0
	}
	return uint16((math.Float64bits(x)+16)>>47 + 1)
}

func fromBound(b uint16) float64 { return math.Float64frombits(uint64(b) << 47) }

// Page is up to PageLen neighbouring nodes of one level, and their candidates: stored points, in time
// order, among which are each node's first, last, first lowest and first highest.
type Page struct {
	T        []int64
	V        []float64
	HasSlack bool // whether any node has

	first, end int // the points covered
	bits       int // NodeBits
	starts     [PageLen + 1]uint16
	nodes      [PageLen * nodeSize]byte
	places     []byte // in which 256th of its node each candidate lies
}

// Len returns the number of nodes.
func (p *Page) Len() int { return (p.end-p.first-1)>>p.bits + 1 }

// Node returns node k.
func (p *Page) Node(k int) *Node { return (*Node)(p.nodes[k*nodeSize:]) }

// Covers returns the indexes [i, j) of node k's points in the run.
func (p *Page) Covers(k int) (i, j int) {
	i = p.first + k<<p.bits
	return i, min(i+1<<p.bits, p.end)
}

// Start returns the index in T and V of node k's first candidate. Start(Len()) is len(T).
func (p *Page) Start(k int) int { return int(p.starts[k]) }

// Span returns the times of node k's first and last points.
func (p *Page) Span(k int) (first, last int64) { return p.T[p.starts[k]], p.T[p.starts[k+1]-1] }

// Within reports whether candidate c, of node k, is known to be among the run's points [i, j).
func (p *Page) Within(k, c, i, j int) bool {
	grain := p.bits - 8
	from := p.first + k<<p.bits + int(p.places[c])<<grain
	return from >= i && min(from+1<<grain, p.end) <= j
}

// decode reads a page whose first, end and bits are set.
func (p *Page) decode(c *cursor) bool {
	nodes := p.Len()
	if copy(p.nodes[:], c.take(nodes*nodeSize)) == 0 {
		return false
	}
	var n int
	var slack uint16
	for k := range nodes {
		node := p.Node(k)
		if uint(node.end()-n-1) >= maxCandidates {
			return false
		}
		n, slack = node.end(), slack|le.Uint16(node[12:])
		p.starts[k+1] = uint16(n)
	}
	if n > cap(p.T) {
		room := min((n+n/4+63)&^63, maxColumn)
		p.T, p.V = make([]int64, room), make([]float64, room)
	}
	p.T, p.V, p.HasSlack = p.T[:n], p.V[:n], slack != 0
	p.places = append(p.places[:0], c.take(n)...)
	return len(p.places) == n && c.points(p.T, p.V)
}

// summary is a node while it is being built.
type summary struct {
	count         int
	sumT          exact.Int128
	sumV          exact.Total
	slack, spread float64
	gap           uint64 // the longest
	even          bool
	start, end    int // its candidates in the draft
}

// draft is a page while it is being built.
type draft struct {
	nodes      []summary
	candidates []vertex
}

// add makes the node that s describes from its points, or from its children's candidates and slack.
func (d *draft) add(h *huller, s *summary, points []vertex) {
	kept, slack := h.candidates(points)
	s.slack = fromBound(toBound(s.slack + slack))
	low, high := kept[0].v, kept[0].v
	for _, p := range kept {
		low, high = min(low, p.v), max(high, p.v)
	}
	if low != high {
		s.spread = float64(high*vector.Scale) - float64(low*vector.Scale) + 0x1p-1022
	}
	s.start, s.end = len(d.candidates), len(d.candidates)+len(kept)
	d.candidates, d.nodes = append(d.candidates, kept...), append(d.nodes, *s)
}

// merged returns the sums and bounds of all the nodes together.
func (d *draft) merged() summary {
	all := summary{even: true}
	var step uint64
	for k := range d.nodes {
		s := &d.nodes[k]
		all.count, all.sumT = all.count+s.count, all.sumT.Add(s.sumT)
		all.sumV.Merge(&s.sumV)
		all.slack, all.gap = max(all.slack, s.slack), max(all.gap, s.gap)
		if k == 0 {
			step = s.gap
		} else {
			between := uint64(d.candidates[s.start].t - d.candidates[s.start-1].t)
			all.gap, all.even = max(all.gap, between), all.even && between == step
		}
		all.even = all.even && s.even && (s.gap == step || s.count == 1)
	}
	return all
}

func (d *draft) appendPage(b []byte, e *encoder, level int) []byte {
	for k := range d.nodes {
		s := &d.nodes[k]
		sumT := s.sumT.Sub(exact.Mul64(d.candidates[0].t, int64(s.count)))
		gap := float64(s.gap)
		if s.even {
			gap = 0
		}
		b = le.AppendUint64(b, math.Float64bits(s.sumV.Float(vector.ScaleBits)))
		b = le.AppendUint32(b, math.Float32bits(float32(sumT.Float())))
		b = le.AppendUint16(b, uint16(math.Float64bits(s.slack)>>47))
		b = le.AppendUint16(le.AppendUint16(b, toBound(s.spread)), toBound(gap))
		b = le.AppendUint16(b, uint16(s.end))
	}
	var t [maxColumn]int64
	var v [maxColumn]float64
	for i, p := range d.candidates {
		b, t[i], v[i] = append(b, byte(p.index>>(NodeBits(level)-8))), p.t, p.v
	}
	return e.appendPoints(b, t[:len(d.candidates)], v[:len(d.candidates)])
}

// appendSums writes the nodes' exact sums as columns: two for the times, and one for each limb in use.
func (d *draft) appendSums(b []byte, e *encoder) []byte {
	var hi, lo [PageLen]int64
	var digits [exact.NumLimbs][PageLen]int64
	from, to := exact.NumLimbs, 0
	for k := range d.nodes {
		s := &d.nodes[k]
		hi[k], lo[k] = s.sumT.Hi, int64(s.sumT.Lo)
		first, limbs := s.sumV.Limbs()
		for i, limb := range limbs {
			digits[first+i][k], from, to = limb, min(from, first+i), max(to, first+i+1)
		}
	}
	n, from := len(d.nodes), min(from, to)
	b = e.appendIntegers(e.appendIntegers(append(b, byte(from), byte(to)), hi[:n]), lo[:n])
	for i := from; i < to; i++ {
		b = e.appendIntegers(b, digits[i][:n])
	}
	return b
}

// Sums is the exact sums of a page's nodes.
type Sums struct {
	hi, lo [PageLen]int64
	first  int // the first limb in use
	digits [][PageLen]int64
}

func (s *Sums) decode(c *cursor, nodes int) bool {
	limbs := c.take(2)
	if limbs == nil {
		return false
	}
	from, to := int(limbs[0]), int(limbs[1])
	if from > to || to > exact.NumLimbs || !c.column(s.hi[:nodes]) || !c.column(s.lo[:nodes]) {
		return false
	}
	s.first, s.digits = from, append(s.digits[:0], make([][PageLen]int64, to-from)...)
	for i := range s.digits {
		if !c.column(s.digits[i][:nodes]) {
			return false
		}
	}
	return c.at == c.end
}

// AddTo adds the times and values of nodes [a, b) to t and v.
func (s *Sums) AddTo(t *exact.Int128, v *exact.Total, a, b int) {
	for k := a; k < b; k++ {
		*t = t.Add(exact.Int128{Hi: s.hi[k], Lo: uint64(s.lo[k])})
	}
	for i := range s.digits {
		var sum int64
		for _, x := range s.digits[i][a:b] {
			sum += x
		}
		v.AddLimb(s.first+i, sum)
	}
}
