package slice

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// Outline is a leaf's points, or a page's candidates, decoded only as far as it takes to compare their values. Any one
// point can then be had exactly.
type Outline struct {
	t, v   sparing
	mode   mode
	key    int                 // one more than the index held
	starts [PageLen + 1]uint16 // of a page's nodes among its candidates
}

// sparing is a column whose number i is base + step*i + unit*fields[i], unless it had to be decoded whole.
type sparing struct {
	base, step, unit int64
	fields           []int32
	whole            []int64
	isWhole          bool
}

// keyBias is added to the fields of decimals, so that as float32 bits they are positive numbers, and keep their order.
const keyBias = 1 << 30

// Start returns the index of the first candidate of a page's node k.
func (o *Outline) Start(k int) int { return int(o.starts[k]) }

// Time returns the time of point i.
func (o *Outline) Time(i int) int64 {
	if o.t.isWhole {
		return o.t.whole[i]
	}
	return o.t.base + o.t.step*int64(i) + o.t.unit*int64(o.t.fields[i])
}

// Value returns the value of point i.
func (o *Outline) Value(i int) float64 {
	if o.v.isWhole {
		return math.Float64frombits(uint64(o.v.whole[i]))
	}
	return o.mode.value(o.v.base + o.v.unit*int64(o.v.fields[i]))
}

// Extremes returns the indexes of the first lowest and the first highest of the points [i, j).
func (o *Outline) Extremes(i, j int) (low, high int) {
	if o.v.isWhole {
		low, high = vector.Extremes(vector.Values(o.v.whole[i:j]))
	} else {
		low, high = vector.SingleExtremes(o.v.fields[i:j])
	}
	return i + low, i + high
}

// Values returns the values of the points [i, j), in memory that the next call may reuse.
func (o *Outline) Values(i, j int) []float64 {
	if o.v.isWhole {
		return vector.Values(o.v.whole[i:j])
	}
	v := vector.Values(o.v.whole[:j-i])
	if o.mode.isSingle() {
		vector.WidenSingles(v, o.v.fields[i:])
		return v
	}
	vector.Widen(o.v.whole[:j-i], o.v.fields[i:], &vector.Packing{Base: o.v.base, Unit: o.v.unit, Decimal: true, Digits: uint8(o.mode & modeDigits)})
	if o.mode&modeNarrow != 0 {
		vector.RoundToSingles(v)
	}
	return v
}

// Outline returns the outline of a page of a level, or for level 0 of a leaf.
func (r *Reader) Outline(level, index int) (*Outline, error) {
	if r.outlines[level] == nil {
		r.outlines[level] = new(Outline)
	}
	o := r.outlines[level]
	if o.key == index+1 {
		return o, nil
	}
	o.key = 0
	u, n := unitID{level: level, index: index}, 0
	var c cursor
	if level == 0 {
		c.ahead, r.later = r.later, nil
		r.open(&c, u)
		n, r.outlined = r.leafLen(index), r.outlined+1
	} else {
		r.open(&c, u)
		c.expectAnother()
		n = o.decodeStarts(&c, min(PageLen, r.firsts[level]-r.firsts[level-1]-index*PageLen))
	}
	if err := r.check(u, &c, n > 0 && o.decode(&c, n)); err != nil {
		return nil, err
	}
	o.key = index + 1
	return o, nil
}

// decodeStarts passes over a page's nodes and places. It returns the number of candidates, or zero for damage.
func (o *Outline) decodeStarts(c *cursor, nodes int) int {
	n, even := c.candidates(nodes)
	head := c.take(nodes * nodeSize)
	if head == nil || !even && c.take(n) == nil {
		return 0
	}
	start, bad := 0, 0
	for k := range nodes - 1 {
		end := (*Node)(head[k*nodeSize:]).end()
		o.starts[k+1], bad, start = uint16(end), bad|(end-start-1), end
	}
	if bad < 0 || n <= start {
		return 0
	}
	o.starts[nodes] = uint16(n)
	return n
}

// decode reads the n points that end a unit.
func (o *Outline) decode(c *cursor, n int) bool {
	if cap(o.v.whole) < n+vector.GroupLen {
		room := min(n+n/4, maxColumn) + 2*vector.GroupLen
		o.t.fields, o.v.fields, o.t.whole, o.v.whole = make([]int32, room), make([]int32, room), make([]int64, room), make([]int64, room)
	}
	if !o.decodeTimes(c, n) {
		return false
	}
	start := c.at
	o.mode = mode(c.b[start])
	c.at++
	var g vector.Groups
	o.v.isWhole = !o.v.planKeys(c, &g, o.mode, n)
	if o.v.isWhole {
		c.at = start
		return c.values(vector.Values(o.v.whole[:n]))
	}
	g.Ahead = c.ahead
	return c.groups(o.v.fields[:n], &g) && c.at == c.end
}

func (o *Outline) decodeTimes(c *cursor, n int) bool {
	var p vector.Packing
	var g vector.Groups
	t, start := &o.t, c.at
	isGrouped := c.head(&p, &g)
	t.base, t.step, t.unit, t.isWhole = p.Base, p.Step, p.Unit, !isGrouped && p.Width != 0
	switch {
	case isGrouped:
		g.Ahead, c.ahead = c.ahead[:len(c.ahead)/2], c.ahead[len(c.ahead)/2:]
		return c.groups(t.fields[:n], &g)
	case t.isWhole:
		c.at = start
		return c.column(t.whole[:n], 0)
	}
	t.unit = 0
	return c.at <= c.end
}

// planKeys reads the head of a column of n values, and sets g to give fields that order as the values do when they are
// taken for float32 bits. It reports whether there are such.
func (s *sparing) planKeys(c *cursor, g *vector.Groups, m mode, n int) bool {
	if m&(modeDecimal|modeNarrow) == 0 || m&modePatched != 0 {
		return false
	}
	var p vector.Packing
	if !c.head(&p, g) && p.Width != 0 {
		return false
	}
	if m.isSingle() {
		g.Start, g.Step, s.base, s.unit = int32(p.Base), int32(p.Step), 0, 1
		return p.Unit == 1
	}
	if !p.IsModest() {
		return false
	}
	step := p.Step
	if p.Unit != 1 {
		step /= p.Unit
	}
	g.Start, g.Step, s.base, s.unit = keyBias, int32(step), p.Base-p.Unit*keyBias, p.Unit
	return step*p.Unit == p.Step && max(step, -step)*int64(n)+g.Largest(n) < keyBias/2
}
