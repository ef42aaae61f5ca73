package slice

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// Outline is a leaf's points, or a page's candidates, decoded only as far as it takes to compare their values. Any one
// point can then be had exactly.
type Outline struct {
	t, v    sparing
	mode    mode
	curve   curve               // if it has any terms, the values are its own, and their fields are its offsets
	largest int64               // how far the fields of decimals can be from keyBias
	starts  [PageLen + 1]uint16 // of a page's nodes among its candidates
}

// sparing is a column whose number i is base + step*i + unit*fields[i], unless it had to be decoded whole.
// With a unit of zero its fields are arbitrary.
type sparing struct {
	base, step, unit int64
	fields           []int32
	whole            []int64
	isWhole          bool
	from, to         int // the numbers that whole has meanwhile
}

// lacks returns which numbers the caller must put in whole, if any, so that it has [i, j).
func (s *sparing) lacks(i, j int) (from, to int) {
	const aligned = ^(vector.Lanes - 1)
	if s.isWhole || s.from <= i && j <= s.to {
		return 0, 0
	}
	from, to = i&aligned, j
	if s.to == 0 {
		s.from, s.to = from, to
		return from, to
	}
	if s.from <= i {
		from = s.to & aligned
	} else if j <= s.to {
		to = s.from
	}
	s.from, s.to = min(s.from, from), max(s.to, to)
	return from, to
}

// keyBias is added to the fields of decimals, so that as float32 bits they are positive numbers, and keep their order.
const keyBias = 1 << 30

// largestUnit keeps the sum of a leaf's decimals within 63 bits.
const largestUnit = 1 << 17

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
	if o.curve.count > 0 {
		return o.Values(i, i+1)[0]
	}
	return o.mode.value(o.v.base + o.v.unit*int64(o.v.fields[i]))
}

// Extremes returns the indexes of the first lowest and the first highest of the points [i, j).
func (o *Outline) Extremes(i, j int) (low, high int) {
	if o.v.isWhole || o.curve.count > 0 {
		low, high = vector.Extremes(o.Values(i, j))
	} else if o.v.unit != 0 {
		low, high = vector.SingleExtremes(o.v.fields[i:j])
	}
	return i + low, i + high
}

// Times returns the times of the points [i, j).
func (o *Outline) Times(i, j int) []int64 {
	t := &o.t
	if from, to := t.lacks(i, j); from < to {
		p := vector.Packing{Base: t.base + t.step*int64(from), Step: t.step, Unit: t.unit}
		if t.unit == 0 {
			vector.Unpack(t.whole[from:to], noUnit[:], &p)
		} else {
			vector.Widen(t.whole[from:to], t.fields[from:], &p)
		}
	}
	return t.whole[i:j]
}

// Values returns the values of the points [i, j).
func (o *Outline) Values(i, j int) []float64 {
	v := &o.v
	if o.curve.count > 0 {
		const aligned = ^(vector.PolynomialStep - 1)
		if from, to := v.lacks(i&aligned, (j+vector.PolynomialStep-1)&aligned); from < to {
			o.curve.values(vector.Values(v.whole[from:to]), v.fields[from:], from)
		}
	} else if from, to := v.lacks(i, j); from < to {
		o.mode.expand(v.whole[from:to], v.fields[from:], vector.Packing{Base: v.base, Unit: v.unit})
	}
	return vector.Values(v.whole[i:j])
}

// SumTimes returns the sum of the times of the points [i, j), modulo 2^64.
func (o *Outline) SumTimes(i, j int) (sum int64) {
	t, n := &o.t, int64(j-i)
	if t.isWhole {
		for _, at := range t.whole[i:j] {
			sum += at
		}
		return sum
	}
	if t.unit != 0 {
		sum = t.unit * vector.SumFields(t.fields[i:j])
	}
	return sum + n*t.base + t.step*(n*int64(i+j-1)>>1)
}

// SumValues returns the sum of the scaled values of a leaf's points [i, j), and a bound on the sum of their magnitudes.
// It is as good as if they had been added one by one.
func (o *Outline) SumValues(i, j int) (sum, size float64) {
	v, n := &o.v, int64(j-i)
	if !v.isWhole && o.mode.isSingle() {
		sum, largest := vector.SumSingles(v.fields[i:j])
		return sum * vector.Scale, float64(n) * float64(largest) * vector.Scale
	}
	if v.isWhole || o.curve.count > 0 || o.mode&modeNarrow != 0 || n < 8 {
		values := o.Values(i, j)
		_, sum, size = vector.Moments(vector.Bits(values), values)
		return sum, size
	}
	// The decimals add up exactly, and each value is within one rounding of its own.
	centre, grain := v.base+v.unit*keyBias, grains[o.mode&modeDigits]*vector.Scale
	total := n * centre
	if v.unit != 0 {
		total += v.unit * (vector.SumFields(v.fields[i:j]) - n*keyBias)
	}
	return float64(total) * grain, float64(n*(max(centre, -centre)+v.unit*o.largest)) * grain
}

// PageOutline returns the outline of a page of a level from 1 to Levels.
func (r *Reader) PageOutline(level, index int) (*Outline, error) {
	cache := r.cache(level)
	o := &cache.outline
	if cache.outlineKey == index+1 {
		return o, nil
	}
	cache.outlineKey = 0
	u := unitID{level: level, index: index}
	var c cursor
	r.open(&c, u)
	c.expectAnother()
	n := o.decodeStarts(&c, min(PageLen, r.firsts[level]-r.firsts[level-1]-index*PageLen))
	if err := r.check(u, &c, n > 0 && o.decode(&c, n)); err != nil {
		return nil, err
	}
	cache.outlineKey = index + 1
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
	o.reset(n)
	return o.decodeTimes(c, n) && o.decodeValues(c, n)
}

// reset makes room for n points.
func (o *Outline) reset(n int) {
	if cap(o.v.whole) < n+vector.PolynomialStep {
		capacity := n + vector.PolynomialStep
		if n > LeafLen { // pages differ in length
			capacity += n / 4
		}
		o.t.fields, o.v.fields, o.t.whole, o.v.whole = make([]int32, capacity), make([]int32, capacity), make([]int64, capacity), make([]int64, capacity)
	}
	o.t.to, o.v.to, o.curve.count = 0, 0, 0
}

func (o *Outline) decodeValues(c *cursor, n int) bool {
	start := c.at
	o.mode = mode(c.b[start])
	c.at++
	if o.mode == 0 && c.b[c.at] == formPolynomial && n <= LeafLen {
		o.v.isWhole = false
		return c.curve(&o.curve, o.v.fields[:n], o.v.whole) && c.at == c.end
	}
	var g vector.Groups
	o.v.isWhole = !o.planKeys(c, &g, n)
	if o.v.isWhole {
		c.at = start
		return c.values(vector.Values(o.v.whole[:n]))
	}
	if o.v.unit == 0 {
		vector.Prefetch(c.ahead)
		return c.at == c.end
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
func (o *Outline) planKeys(c *cursor, g *vector.Groups, n int) bool {
	s, m := &o.v, o.mode
	if m&(modeDecimal|modeNarrow) == 0 || m&modePatched != 0 {
		return false
	}
	var p vector.Packing
	isGrouped := c.head(&p, g)
	if !isGrouped && (p.Width != 0 || p.Step != 0) {
		return false
	}
	if m.isSingle() {
		g.Start, g.Step, s.base, s.unit = int32(p.Base), int32(p.Step), 0, 1
		return p.Unit == 1
	}
	if !vector.IsModest(p.Base, p.Step, p.Unit) || p.Unit > largestUnit {
		return false
	}
	if !isGrouped {
		s.base, s.unit = p.Base, 0
		return true
	}
	step := p.Step
	if p.Unit != 1 {
		step /= p.Unit
	}
	g.Start, g.Step, s.base, s.unit = keyBias, int32(step), p.Base-p.Unit*keyBias, p.Unit
	o.largest = max(step, -step)*int64(n) + g.Largest(n)
	return step*p.Unit == p.Step && o.largest < keyBias/2
}
