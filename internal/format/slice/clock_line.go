package slice

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// Charts decode a leaf only as far as 32-bit fields. The code here does that for rows of a clock.

// line is that of a grouped column, whose number i is base + step*i + unit*field(i).
type line struct{ base, step, unit int64 }

// from returns the line of the numbers from i on.
func (l line) from(i int) line { return line{l.base + l.step*int64(i), l.step, l.unit} }

// blockPair is the fields of two neighbouring blocks along one line. After a run has missed a row, each of its leaves
// lies in two, of which the leaf before has decoded the first.
type blockPair struct {
	line
	fields     [2 * LeafLen]int32
	key, bytes int // the offset and the size of the second block, if that is full; else the key is zero
}

// rowLine decodes r.named to fields, which is quicker than rowTimes. It fails for rows that are no stretch, for blocks
// with no such form, and for damage. dst has room as for vector.Groups.
func (r *Reader) rowLine(dst []int32) (l line, ok bool) {
	s := &r.named
	b, err := r.blocks()
	if err != nil || !s.isStretch() {
		return l, false
	}
	ahead := r.following(b)
	if r.isOneBlock(b, len(dst)) {
		_, _, ok = l.decode(dst, b, s.size, ahead)
	} else if p := &r.scratch().pair; p.decode(s, s.row+len(dst), b, ahead) {
		l, ok = p.from(s.row), true
		copy(dst, p.fields[s.row:])
	}
	return l, ok && l.base+l.unit*int64(dst[0]) == s.first
}

// decode gives the pair so many rows or more of the blocks that s names.
func (p *blockPair) decode(s *rows, want int, blocks, ahead []byte) bool {
	held := p.key != 0 && p.key == s.offset
	p.key = 0
	if held {
		p.line = p.from(LeafLen)
		copy(p.fields[:], p.fields[LeafLen:])
		if want <= LeafLen || p.decodeSecond(s, want, blocks, p.bytes, ahead) { // or else the line has drifted too far
			return true
		}
	}
	p.line = line{}
	n, size, ok := p.line.decode(p.fields[:], blocks, s.size, nil)
	return ok && (want <= n || n == LeafLen && p.decodeSecond(s, want, blocks, size, ahead))
}

func (p *blockPair) decodeSecond(s *rows, want int, blocks []byte, at int, ahead []byte) bool {
	if at >= s.size {
		return false
	}
	next := p.from(LeafLen)
	n, size, ok := next.decode(p.fields[LeafLen:], blocks[at:], s.size-at, ahead)
	if ok && n == LeafLen {
		p.key, p.bytes = s.offset+at, size
	}
	return ok && want <= LeafLen+n
}

// decode gives the times of the first block in so many bytes as offsets from the line, or sets a zero line to the
// block's own. It returns how many the block has, and its size.
func (l *line) decode(dst []int32, b []byte, limit int, ahead []byte) (n, size int, ok bool) {
	n, head := int(b[0])+1, (*columnHead)(b[1:])
	size = 1 + head.size() + crcSize
	base, step, unit := head.line()
	if head[0]&flagGrouped == 0 || size > limit || unit <= 0 {
		return 0, 0, false
	}
	g := vector.Groups{Ahead: ahead}
	head.setGroups(&g)
	if own := (line{base, step * unit, unit}); l.unit == 0 {
		*l = own
	} else if !l.adopts(&g, own) {
		return 0, 0, false
	}
	size += g.Decode(dst[:n], b[size-crcSize:], limit-size)
	return n, size, size <= limit && checksumOK(b[:size], blockSeed)
}

// adopts has g give offsets from l in place of those from its own line, and reports whether they are sure to fit.
func (l *line) adopts(g *vector.Groups, own line) bool {
	start, step := own.base-l.base, own.step-l.step
	if l.unit != own.unit {
		return false
	}
	if l.unit > 1 {
		if start%l.unit != 0 || step%l.unit != 0 {
			return false
		}
		start, step = start/l.unit, step/l.unit
	}
	g.Start, g.Step = int32(start), int32(step)
	return fits32(start) && fits32(step) && fits32(max(start, -start)+max(step, -step)*LeafLen+g.Largest(LeafLen))
}

// rowOutline gives an outline the n times of r.named.
func (r *Reader) rowOutline(o *Outline, n int) error {
	l, ok := r.rowLine(o.t.fields[:n])
	o.t.base, o.t.step, o.t.unit, o.t.isWhole = l.base, l.step, l.unit, !ok
	if ok {
		return nil
	}
	return r.rowTimes(o.t.whole[:n])
}

// rowFields sets f to the n times of r.named, and reports whether they have such a form.
func (r *Reader) rowFields(f *Fields, n int) (ok bool, err error) {
	if l, ok := r.rowLine(f.buffer[:n]); ok {
		f.fields, f.base, f.step, f.unit, f.mode = f.buffer, l.base, l.step, l.unit, 0
		f.pad(n)
		return true, nil
	}
	times := r.spareTimes()[:n]
	err = r.rowTimes(times)
	return err == nil && n > 1 && f.setNumbers(times), err
}

// stretchRing holds the stretches that some of the leaves in a FieldRing name.
type stretchRing [len(FieldRing{})]struct {
	stretch
	noted bool
}

func (s *stretchRing) note(leaf int, named stretch) {
	entry := &s[uint(leaf)%uint(len(s))]
	entry.stretch, entry.noted = named, true
}

// stretchFields decodes the times that were noted for the leaves [first, end), and returns as Fields does.
func (r *Reader) stretchFields(first, end int, t *FieldRing, later *stretchRing) (stop int, err error) {
	r.named.skips, r.named.extras = r.named.skips[:0], r.named.extras[:0]
	for index := first; index < end; index++ {
		entry := &later[uint(index)%uint(len(later))]
		if !entry.noted {
			continue
		}
		r.named.stretch = entry.stretch
		if ok, err := r.rowFields(t.At(index), r.leafLen(index)); !ok {
			return index, err
		}
	}
	return end, nil
}

// setNumbers gives a column that has its memory two or more rising numbers, if they lie near enough to a line.
// It overwrites them.
func (f *Fields) setNumbers(x []int64) bool {
	f.base, f.mode, f.fields = x[0], 0, f.buffer
	span := uint64(x[len(x)-1] - x[0])
	if span > math.MaxInt64 {
		return false
	}
	f.unit, f.step = 1, int64(span)/int64(len(x)-1)
	if f.narrow(x, f.base, f.step) {
		return true
	}
	f.unit = commonUnit(x)
	m := vector.Multiples{Divisor: vector.NewDivisor(uint64(f.unit)), First: f.base, Slope: f.step / f.unit}
	m.Quotients(x, x)
	f.step = m.Slope * f.unit
	return f.narrow(x, 0, m.Slope)
}

// narrow sets the fields to the offsets of x from a line, and reports whether they fit.
func (f *Fields) narrow(x []int64, along, step int64) bool {
	var all int64
	fields := f.buffer[:len(x)]
	for i, y := range x {
		fields[i] = int32(y - along)
		all |= y - along - math.MinInt32
		along += step
	}
	f.pad(len(x))
	return all>>32 == 0
}
