package slice

import (
	"math"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
)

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
	nodes   []summary
	t       []int64 // with v, the candidates
	v       []float64
	indexes []int // theirs in the run
}

func (d *draft) clear() { d.nodes, d.t, d.v, d.indexes = d.nodes[:0], d.t[:0], d.v[:0], d.indexes[:0] }

// add makes the node that s describes, from its points or from its children's candidates and slack.
func (d *draft) add(h *Huller, s *summary, t []int64, v []float64, indexOf func(int) int) {
	kept, slack, spread := h.candidates(t, v)
	s.slack, s.spread, s.start = fromBound(toBound(s.slack+slack)), spread, len(d.t)
	for _, i := range kept {
		d.t, d.v, d.indexes = append(d.t, t[i]), append(d.v, v[i]), append(d.indexes, indexOf(int(i)))
	}
	s.end = len(d.t)
	d.nodes = append(d.nodes, *s)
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
			between := uint64(d.t[s.start] - d.t[s.start-1])
			all.gap, all.even = max(all.gap, between), all.even && between == step
		}
		all.even = all.even && s.even && (s.gap == step || s.count == 1)
	}
	return all
}

// isEven reports whether each candidate's time tells its index.
func (d *draft) isEven() bool {
	last := len(d.t) - 1
	if last == 0 {
		return false
	}
	step := uint64(d.t[last]-d.t[0]) / uint64(d.indexes[last]-d.indexes[0])
	for c, t := range d.t {
		if uint64(t-d.t[0]) != step*uint64(d.indexes[c]-d.indexes[0]) {
			return false
		}
	}
	return true
}

func (d *draft) appendPage(b []byte, e *encoder, level int) []byte {
	for k := range d.nodes {
		s := &d.nodes[k]
		sumT := s.sumT.Sub(exact.Mul64(d.t[0], int64(s.count)))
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
	if d.isEven() {
		b[len(b)-1] |= flagEvenPage >> 8
	} else {
		for _, index := range d.indexes {
			b = append(b, byte(index>>(NodeBits(level)-8)))
		}
	}
	return e.appendPoints(b, d.t, d.v)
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
