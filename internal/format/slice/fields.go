package slice

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// Fields is a column of a leaf that is decoded only as far as 32-bit fields. That is enough to estimate all of its
// numbers, and to give any one exactly.
type Fields struct {
	buffer           *[LeafLen]int32
	fields           *[LeafLen]int32 // buffer, or noFields
	base, step, unit int64
	mode             mode
}

var noFields [LeafLen]int32

// Use gives the column its memory.
func (f *Fields) Use(buffer *[LeafLen]int32) { f.buffer = buffer }

// Number returns number i.
func (f *Fields) Number(i int) int64 {
	return f.base + f.step*int64(i) + f.unit*int64(f.fields[uint8(i)])
}

// Value returns what a number of a column of values stands for.
func (f *Fields) Value(number int64) float64 { return f.mode.value(number) }

// AppendNumbers appends the numbers [i, j).
func (f *Fields) AppendNumbers(dst []int64, i, j int) []int64 { return f.appendAs(0, dst, i, j) }

// AppendValues appends the values [i, j) of a column of values.
func (f *Fields) AppendValues(dst []float64, i, j int) []float64 {
	return vector.Values(f.appendAs(f.mode, vector.Bits(dst), i, j))
}

func (f *Fields) appendAs(m mode, dst []int64, i, j int) []int64 {
	from, n := i&^(vector.Lanes-1), len(dst)
	dst = slices.Grow(dst, j-from+vector.Lanes)
	buffer := dst[n : n+j-from]
	if m.isSingle() && f.fields == &noFields {
		vector.Unpack(buffer, noUnit[:], &vector.Packing{Base: singleToBits(f.base)})
	} else {
		m.expand(buffer, f.fields[from:], vector.Packing{Base: f.base + f.step*int64(from), Step: f.step, Unit: f.unit})
	}
	return append(dst, buffer[i-from:]...)
}

// Level reports whether the numbers [i, j) are known to be the same.
func (f *Fields) Level(i, j int) bool {
	return f.step == 0 && (f.fields == &noFields || vector.AllEqual(f.fields[i:j]))
}

// EstimateTimes sets coarse to give the times of the leaves from first on, less an origin. It returns a bound on the
// terms other than the fields'.
func (f *FieldRing) EstimateTimes(coarse []vector.Coarse, first int, origin int64) (size float64) {
	var most uint64
	for k := range coarse {
		t := f.At(first + k)
		most = max(most, t.estimate(&coarse[k], float64(t.base-origin), 1, 0))
	}
	return math.Float64frombits(most)
}

// Spacing returns the step between the times of the leaves [first, end), and where a run with that step would begin.
// The step is zero unless it is plain from their heads that all are evenly spaced.
func (f *FieldRing) Spacing(first, end int) (start int64, step uint64) {
	each := f.At(first).step
	start = f.At(first).base - each*int64(first*LeafLen)
	for leaf := first; leaf < end; leaf++ {
		if t := f.At(leaf); t.fields != &noFields || t.step != each || t.base != start+each*int64(leaf*LeafLen) {
			return 0, 0
		}
	}
	return start, uint64(each)
}

// Trend returns about how much the values rise from point to point in the leaves [first, end), or zero unless all are decimals.
func (f *FieldRing) Trend(first, end int) float64 {
	for leaf := first; leaf < end; leaf++ {
		if f.At(leaf).mode.isSingle() {
			return 0
		}
	}
	a, b := f.At(first), f.At(end-1)
	return (b.Value(b.Number(0)) - a.Value(a.Number(0))) / float64(max(end-1-first, 1)*LeafLen)
}

// EstimateValues is the same for the values, less a line: an origin that a float32 holds, and for each point a trend that
// is zero or Trend's. The size also covers the difference between a decimal and its value.
func (f *FieldRing) EstimateValues(coarse []vector.Coarse, first int, origin, trend float64) (size float64) {
	var most uint64
	rounding, line := 0x1p-24, origin
	for k := range coarse {
		switch v := f.At(first + k); {
		case !v.mode.isSingle():
			if v.mode&modeNarrow != 0 {
				rounding = 1
			}
			grain := grains[v.mode&modeDigits]
			most = max(most, v.estimate(&coarse[k], float64(v.base)*grain-line, grain, trend))
		case v.fields == &noFields:
			most = max(most, v.estimate(&coarse[k], v.Value(v.base)-origin, 0, 0))
		default:
			coarse[k] = vector.Coarse{Fields: v.fields, Offset: float32(-origin), Singles: true}
		}
		line = origin + trend*float64((k+1)*LeafLen)
	}
	return max(math.Float64frombits(most), max(math.Abs(origin), math.Abs(line))*rounding)
}

// OrderValues sets y to numbers that order exactly as the values of the leaves from first on do, if it can.
func (f *FieldRing) OrderValues(y []float32, coarse []vector.Coarse, first int) bool {
	const exactBelow = 1 << 22 // so that each term is a whole number that a float32 holds
	var most uint64
	m, origin := f.At(first).mode, f.At(first).base
	for k := range coarse {
		switch v := f.At(first + k); {
		case v.mode != m:
			return false
		case !m.isSingle():
			most = max(most, v.estimate(&coarse[k], float64(v.base-origin), 1, 0))
		case v.fields == &noFields:
			v.estimate(&coarse[k], v.Value(v.base), 0, 0)
		default:
			coarse[k] = vector.Coarse{Fields: v.fields, Singles: true}
		}
	}
	largest := vector.Coarsen(y, coarse)
	return m.isSingle() || largest < exactBelow && math.Float64frombits(most) < exactBelow
}

var grains = [modeDigits + 1]float64{1, 1e-1, 1e-2, 1e-3, 1e-4, 1e-5, 1e-6, 1e-7, 1e-8, 1e-9, 1e-10, 1e-11, 1e-12, 1e-13, 1e-14, 1e-15}

// estimate returns the bits of the line's greatest magnitude, which order as it does.
func (f *Fields) estimate(c *vector.Coarse, offset, grain, trend float64) (size uint64) {
	step := float64(f.step)*grain - trend
	c.Fields, c.Offset, c.Step, c.Unit, c.Singles = f.fields, float32(offset), float32(step), float32(float64(f.unit)*grain), false
	return max(math.Float64bits(offset)<<1, math.Float64bits(offset+step*(LeafLen-1))<<1) >> 1
}

// FieldRing holds the columns of leaf k at k%len.
type FieldRing [16]Fields

// At returns a leaf's column.
func (f *FieldRing) At(leaf int) *Fields { return &f[uint(leaf)%uint(len(f))] }

// Fields decodes the values of the leaves [first, end), and their times unless t is nil. It returns where it stopped,
// which is at the first leaf that has no such form. The leaves must fit a ring.
func (r *Reader) Fields(first, end int, t, v *FieldRing) (stop int, err error) {
	if t == nil || !r.run.SharesClock() {
		return r.leafFields(first, end, t, v, nil)
	}
	// Going to and fro between the leaves and the clock would find each anew in the cache.
	var later stretchRing
	stop, err = r.leafFields(first, end, t, v, &later)
	if err != nil {
		return first, err
	}
	return r.stretchFields(first, stop, t, &later)
}

// leafFields is Fields, but only notes in later the times that are a stretch of the clock.
func (r *Reader) leafFields(first, end int, t, v *FieldRing, later *stretchRing) (stop int, err error) {
	var leaves leafStream
	var c cursor
	r.openLeaves(&leaves, first, end, t != nil)
	for index := first; index < end; index++ {
		if index = r.usualFields(&leaves, t, v, later); index == end {
			break
		}
		u, n := r.next(&leaves, &c), r.leafLen(index)
		shared := r.takeRows(&c)
		if !shared && (t == nil && !c.skip(n) || t != nil && !c.fields(t.At(index), 0, n)) {
			return index, r.err // damage too is found when the leaf is decoded whole
		}
		m := mode(c.b[c.at])
		c.at++
		if m&(modeDecimal|modeNarrow) == 0 || m&modePatched != 0 || !c.fields(v.At(index), m, n) {
			return index, r.err
		}
		if err := r.check(u, &c, c.at == c.end); err != nil {
			return index, err
		}
		if !shared || t == nil {
			continue
		}
		if r.named.isStretch() {
			later.note(index, r.named.stretch)
			continue
		}
		leaves.b = nil
		if ok, err := r.rowFields(t.At(index), n); !ok {
			return index, err
		}
	}
	return end, nil
}

// usualFields is a short cut for Fields, which goes on while the leaves are full, evenly spaced or on a stretch of the
// clock, at hand and sound. It returns the next leaf. The calls that it spares were a quarter of a leaf's time.
func (r *Reader) usualFields(s *leafStream, t, v *FieldRing, later *stretchRing) int {
	if s.end == 0 {
		return s.index
	}
	var g vector.Groups
	for whole := min(s.last, r.run.n/LeafLen); s.index < whole; s.index++ {
		if s.index == s.known {
			r.findEnds(s)
		}
		to := s.ends[uint(s.index)%PageLen]
		size := to - s.from
		if size <= crcSize || size > maxUnitSize || to > s.end || len(s.b) < size+2*columnHeadBytes && !r.peekLeaves(s, size+2*columnHeadBytes) {
			break
		}
		b := s.b
		times := (*columnHead)(b)
		at := times.size()
		shared := later != nil && times.namesStretch()
		if shared {
			at++
		}
		m, values := mode(b[at]), (*columnHead)(b[at+1:])
		at += 1 + values.size()
		if times[0] != 0 && !shared || m&(modeDecimal|modePatched) != modeDecimal || values[0]&flagGrouped == 0 && values[0] != 0 || at > size-crcSize {
			break
		}
		f := v.At(s.index)
		f.base, f.step, f.unit = values.line()
		g.Ahead = nil
		if lookAhead+size < len(b) {
			g.Ahead = b[lookAhead : lookAhead+size]
		}
		if f.mode, f.fields = m, &noFields; values[0] != 0 {
			f.step, f.fields = f.step*f.unit, f.buffer
			values.setGroups(&g)
			at += g.Decode(f.buffer[:], b[at:], size-crcSize-at)
		}
		if !vector.IsModest(f.base, f.step, f.unit) || at != size-crcSize || !checksumOK(b[:size], unitID{index: s.index}.seed(r.run.key)) {
			break
		}
		if shared {
			later.note(s.index, times.stretch())
		} else if t != nil {
			f = t.At(s.index)
			f.base, f.step, f.unit = times.line()
			f.mode, f.fields = 0, &noFields
		}
		s.b, s.from = b[size:], to
	}
	return s.index
}

func (c *cursor) fields(f *Fields, m mode, n int) bool {
	var p vector.Packing
	var g vector.Groups
	isGrouped := c.head(&p, &g)
	f.fields, f.base, f.step, f.unit, f.mode = &noFields, p.Base, p.Step, p.Unit, m
	if m != 0 {
		g.Ahead = c.ahead
	}
	switch {
	case m&modeDecimal != 0 && !vector.IsModest(p.Base, p.Step, p.Unit):
		return false
	case !isGrouped:
		vector.Prefetch(g.Ahead)
		return p.Width == 0 && c.at <= c.end && (p.Step == 0 || !m.isSingle())
	case m.isSingle() && p.Unit == 1:
		g.Start, g.Step, f.base, f.step = int32(p.Base), int32(p.Step), 0, 0
	}
	f.fields = f.buffer
	if !c.groups(f.buffer[:n], &g) {
		return false
	}
	if m.isSingle() && p.Unit != 1 {
		for i := range n {
			f.buffer[i] = int32(f.Number(i))
		}
		f.base, f.step, f.unit = 0, 0, 1
	}
	f.pad(n)
	return true
}

// pad repeats the last of n fields, to the length of a whole leaf.
func (f *Fields) pad(n int) {
	for i := n; i < LeafLen; i++ {
		f.buffer[i] = f.buffer[n-1]
	}
}
