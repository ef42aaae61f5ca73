package slice

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// A column is up to maxColumn integers, stored as their offsets from a line (see vector.Packing). All
// arithmetic wraps, so every column is lossless, however badly the line fits.
const maxColumn = PageLen * MaxCandidates

// minGrouped is the shortest column that may be grouped. A shorter one would gain next to nothing for the time.
const minGrouped = vector.GroupLen + 1

// column is a fitted column, ready to write.
type column struct {
	vector.Packing
	fields    []int64
	grouped   grouped
	isGrouped bool
}

// fitting says which forms a column may take.
type fitting uint8

const (
	anyForm  fitting = iota // plain or grouped
	low32Bit                // and only the low 32 bits need come back
)

// fit finds a compact packing of x.
func (c *column) fit(x []int64, how fitting) {
	c.Packing, c.fields, c.isGrouped = vector.Packing{Base: x[0], Unit: 1}, c.fields[:0], false
	if step, ok := evenStep(x); ok {
		c.Step = step
		return
	}
	unit := commonUnit(x)
	c.fields = resize(c.fields, len(x))
	fields := c.fields
	m := vector.Multiples{Divisor: vector.NewDivisor(uint64(unit)), First: x[0]}
	m.Slope = int64(math.Round(float64(m.Quotient(x[len(x)-1])/2) * 2 / float64(len(x)-1)))
	flat, sloped := m.Quotients(fields, x)
	low, high, slope := flat.Low, flat.High, int64(0)
	if bits.Len64(uint64(sloped.High-sloped.Low)) < bits.Len64(uint64(high-low)) {
		low, high, slope = sloped.Low, sloped.High, m.Slope
	}
	width := vector.ValidWidth(bits.Len64(uint64(high - low)))
	c.Packing = vector.Packing{Base: x[0] + low*unit, Step: slope * unit, Unit: unit, Width: width}
	if len(x) >= minGrouped && c.grouped.fit(fields, flat, x[0], unit, slope, how == low32Bit) {
		// A little is given for the form that charts search faster.
		c.isGrouped = c.grouped.bytes <= c.Size(len(x))*17/16
		if c.isGrouped {
			return
		}
	}
	for i := range fields {
		fields[i] -= low + slope*int64(i)
	}
}

// bytes returns the size of the fields.
func (c *column) bytes() int {
	if c.isGrouped {
		return c.grouped.bytes
	}
	return c.Size(len(c.fields))
}

// evenStep returns the difference between neighbours, if it is always the same.
func evenStep(x []int64) (step int64, ok bool) {
	if len(x) > 1 {
		step = x[1] - x[0]
	}
	for i := 2; i < len(x); i++ {
		if x[i]-x[i-1] != step {
			return 0, false
		}
	}
	return step, true
}

// commonUnit returns the greatest common divisor of the offsets from x[0], which are not all zero.
func commonUnit(x []int64) int64 {
	var unit, most uint64
	var divisor vector.Divisor
	for _, y := range x {
		offset := y - x[0]
		rest := uint64(max(offset, -offset))
		if rest == 0 || unit != 0 && divisor.Divide(rest) <= most {
			continue
		}
		for rest != 0 {
			unit, rest = rest, unit%rest
		}
		if unit == 1 {
			break
		}
		divisor, most = vector.NewDivisor(unit), math.MaxUint64/unit
	}
	return int64(unit)
}

func appendHead(b []byte, form, codeBits byte, base, step, unit int64) []byte {
	head := len(b)
	b = append(b, form, 0, codeBits<<4)
	for k, x := range [3]uint64{vector.Zigzag(base), vector.Zigzag(step), uint64(unit - 1)} {
		size := (bits.Len64(x) + 7) / 8
		b[head+1+k/2] |= byte(size << (k % 2 * 4))
		b = le.AppendUint64(b, x)[:len(b)+size]
	}
	return b
}

func (c *column) append(b []byte) []byte {
	if c.isGrouped {
		return c.grouped.append(b)
	}
	b = appendHead(b, byte(c.Width), 0, c.Base, c.Step, c.Unit)
	at, size := len(b), c.Size(len(c.fields))
	b = slices.Grow(b, size+8)[:at+size+8]
	var pending uint64
	var used uint
	width := uint(c.Width)
	for _, f := range c.fields {
		pending |= uint64(f) << (used % 64)
		used += width
		if used >= 64 {
			le.PutUint64(b[at:], pending)
			at, used = at+8, used-64
			pending = uint64(f) >> (width - used)
		}
	}
	le.PutUint64(b[at:], pending)
	return b[:len(b)-8]
}
