package slice

import (
	"math"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
)

const (
	nodeSize = vector.NodeSize
	// flagEvenPage, in the last node's end, says that the candidates' times tell their indexes, so they have no places.
	flagEvenPage = 0x8000
)

// Node sums up a stretch of points. Values in it are multiplied by vector.Scale, unless noted.
type Node [nodeSize]byte

// SumV returns the sum of the values, within 2^-51 of its own size plus any underflow.
func (n *Node) SumV() float64 { return math.Float64frombits(le.Uint64(n[0:])) }

// SumT returns the sum of the times' offsets from the page's first time, within 2^-23 of its size.
func (n *Node) SumT() float64 { return float64(math.Float32frombits(le.Uint32(n[8:]))) }

// Slack returns how much farther from a line a point can be than the farthest candidate. If it is zero,
// the earliest farthest point is a candidate.
func (n *Node) Slack() float64 { return fromBound(le.Uint16(n[12:])) }

// Spread returns the height of a band, parallel to the chord from the first point to the last, that holds
// all the points. Above level 1 it holds only the children's candidates.
func (n *Node) Spread() float64 { return fromBound(le.Uint16(n[14:])) }

// Gap returns a bound on the nanoseconds between neighbours, or zero if the times are evenly spaced.
func (n *Node) Gap() float64 { return fromBound(le.Uint16(n[16:])) }

func (n *Node) end() int { return int(le.Uint16(n[18:])) }

// toBound rounds x up to the exponent and top five fraction bits of a float64, allowing x itself to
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
	T []int64
	V []float64

	first, end int    // the points covered
	bits       uint8  // NodeBits
	step       uint64 // from index to index, if the page has flagEvenPage
	index      vector.NodeIndex
	// head is the nodes, and then for each candidate the 256th of its node in which it lies.
	head [PageLen*nodeSize + maxColumn]byte
}

// Len returns the number of nodes.
func (p *Page) Len() int { return (p.end-p.first-1)>>(p.bits%64) + 1 }

// HasSlack reports whether any node has.
func (p *Page) HasSlack() bool { return p.index.Slack != 0 }

// Slack returns the greatest Slack of a node.
func (p *Page) Slack() float64 { return fromBound(p.index.Slack) }

// Largest returns the greatest magnitude of a node's SumV.
func (p *Page) Largest() float64 { return p.index.Largest }

// Node returns node k.
func (p *Page) Node(k int) *Node { return (*Node)(p.head[uint(k)%PageLen*nodeSize:]) }

// Covers returns the indexes [i, j) of node k's points in the run.
func (p *Page) Covers(k int) (i, j int) {
	i = p.first + k<<(p.bits%64)
	return i, min(i+1<<(p.bits%64), p.end)
}

// Start returns the index in T and V of node k's first candidate. Start(Len()) is len(T).
func (p *Page) Start(k int) int { return int(p.index.Starts[k]) }

// Span returns the times of node k's first and last points.
func (p *Page) Span(k int) (first, last int64) {
	return p.T[p.index.Starts[k]], p.T[p.index.Starts[k+1]-1]
}

// IsFlat reports whether node k is known to have one value.
func (p *Page) IsFlat(k int) bool {
	first := p.Start(k)
	return p.Start(k+1) == first+2 && p.V[first] == p.V[first+1]
}

// Between returns SumT and SumV for nodes [a, b) together. They are differences of running sums, so each
// has up to PageLen+1 roundings, at the size of Between(0, b) for times and PageLen*Largest for values.
func (p *Page) Between(a, b int) (t, v float64) {
	return p.index.SumT[b] - p.index.SumT[a], p.index.SumV[b] - p.index.SumV[a]
}

// Within reports whether candidate c, of node k, is known to be among the run's points [i, j).
func (p *Page) Within(k, c, i, j int) bool {
	if p.step != 0 {
		at := uint64(p.T[c] - p.T[0])
		return i < p.end && j > p.first && at >= p.step*uint64(max(i-p.first, 0)) && at <= p.step*uint64(min(j, p.end)-1-p.first)
	}
	grain := (p.bits - 8) % 64
	from := p.first + k<<(p.bits%64) + int(p.head[p.Len()*nodeSize+c])<<grain
	return from >= i && min(from+1<<grain, p.end) <= j
}

// candidates returns how many a page of so many nodes has, or zero for damage, and whether the page is even.
func (c *cursor) candidates(nodes int) (n int, even bool) {
	if c.end < nodes*nodeSize {
		return 0, false
	}
	end := (*Node)(c.b[(nodes-1)*nodeSize:]).end()
	if end&^flagEvenPage > maxColumn {
		return 0, false
	}
	return end &^ flagEvenPage, end&flagEvenPage != 0
}

// decode reads a page whose first, end and bits are set.
func (p *Page) decode(c *cursor) bool {
	nodes := p.Len()
	n, even := c.candidates(nodes)
	places := n
	if even {
		places = 0
	}
	if n == 0 || copy(p.head[:], c.take(nodes*nodeSize+places)) == 0 {
		return false
	}
	p.head[nodes*nodeSize-1] &^= flagEvenPage >> 8
	if !p.index.Build(p.head[:], nodes) || p.Start(nodes) != n {
		return false
	}
	if n > cap(p.T) {
		capacity := min((n+n/4+63)&^63, maxColumn)
		p.T, p.V = make([]int64, capacity), make([]float64, capacity)
	}
	p.T, p.V = p.T[:n], p.V[:n]
	ok := c.points(p.T, p.V)
	p.step = 0
	if even {
		p.step = max(uint64(p.T[n-1]-p.T[0])/uint64(max(p.end-p.first-1, 1)), 1)
	}
	return ok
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
	if from > to || to > exact.NumLimbs || !c.column(s.hi[:nodes], 0) || !c.column(s.lo[:nodes], 0) {
		return false
	}
	s.first, s.digits = from, append(s.digits[:0], make([][PageLen]int64, to-from)...)
	for i := range s.digits {
		if !c.column(s.digits[i][:nodes], 0) {
			return false
		}
	}
	return c.at == c.end
}

// AddTo adds the times and values of nodes [a, b) to t and v.
func (s *Sums) AddTo(t *exact.Int128, v *exact.Total, a, b int) {
	times, lo := *t, s.lo[a:b]
	for k, hi := range s.hi[a:b] {
		times = times.Add(exact.Int128{Hi: hi, Lo: uint64(lo[k])})
	}
	*t = times
	s.AddValuesTo(v, a, b)
}

// AddValuesTo is AddTo without the times.
func (s *Sums) AddValuesTo(v *exact.Total, a, b int) {
	for i := range s.digits {
		var sum int64
		for _, x := range s.digits[i][a:b] {
			sum += x
		}
		v.AddLimb(s.first+i, sum)
	}
}
