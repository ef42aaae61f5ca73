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

// column is a fitted column, ready to write.
type column struct {
	vector.Packing
	fields []int64
}

// fit finds a compact packing of x.
func (c *column) fit(x []int64) {
	c.Packing, c.fields = vector.Packing{Base: x[0], Unit: 1}, c.fields[:0]
	if step, ok := evenStep(x); ok {
		c.Step = step
		return
	}
	unit := commonUnit(x)
	c.fields = slices.Grow(c.fields, len(x))[:len(x)]
	fields := c.fields
	// The division is exact, so it is a shift and a multiplication by an inverse modulo 2^64.
	twos := uint(bits.TrailingZeros64(uint64(unit))) % 64
	inverse := inverseOfOdd(int64(uint64(unit) >> twos))
	first := x[0]
	slope := int64(math.Round(float64((x[len(x)-1]-first)>>twos*inverse/2) * 2 / float64(len(x)-1)))
	var low, high, lowSloped, highSloped, line int64
	for i, y := range x {
		f := (y - first) >> twos * inverse
		fields[i], low, high = f, min(low, f), max(high, f)
		lowSloped, highSloped, line = min(lowSloped, f-line), max(highSloped, f-line), line+slope
	}
	if bits.Len64(uint64(highSloped-lowSloped)) < bits.Len64(uint64(high-low)) {
		low, high = lowSloped, highSloped
	} else {
		slope = 0
	}
	for i := range fields {
		fields[i] -= low + slope*int64(i)
	}
	width := vector.ValidWidth(bits.Len64(uint64(high - low)))
	c.Packing = vector.Packing{Base: x[0] + low*unit, Step: slope * unit, Unit: unit, Width: width}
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
	var unit uint64
	for _, y := range x {
		offset := y - x[0]
		for rest := uint64(max(offset, -offset)); rest != 0; {
			if unit != 0 && rest%unit == 0 {
				break
			}
			unit, rest = rest, unit%rest
		}
		if unit == 1 {
			break
		}
	}
	return int64(unit)
}

// inverseOfOdd uses Newton's method, which doubles the correct bits at each step.
func inverseOfOdd(x int64) int64 {
	inverse := x
	for range 5 {
		inverse *= 2 - x*inverse
	}
	return inverse
}

func zigzag(x int64) uint64   { return uint64(x<<1 ^ x>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

func (c *column) append(b []byte) []byte {
	head := len(b)
	b = append(b, byte(c.Width), 0, 0)
	for k, x := range [3]uint64{zigzag(c.Base), zigzag(c.Step), uint64(c.Unit - 1)} {
		size := (bits.Len64(x) + 7) / 8
		b[head+1+k/2] |= byte(size << (k % 2 * 4))
		b = le.AppendUint64(b, x)[:len(b)+size]
	}
	at, size := len(b), c.Size(len(c.fields))
	b = slices.Grow(b, size+8)[:at+size+8]
	var pending uint64
	var used uint
	width := uint(c.Width)
	for _, f := range c.fields {
		pending |= uint64(f) << (used % 64)
		if used += width; used >= 64 {
			le.PutUint64(b[at:], pending)
			at, used = at+8, used-64
			pending = uint64(f) >> (width - used)
		}
	}
	le.PutUint64(b[at:], pending)
	return b[:len(b)-8]
}

// cursor reads a unit. The bytes go on for vector.Overread past its end, so a field may be loaded first
// and its place checked after.
type cursor struct {
	b       []byte
	at, end int
	ahead   []byte // to prefetch while the points are decoded
	share   int    // how much of it the next column takes
}

// take returns the next n bytes, or nil if the unit has fewer.
func (c *cursor) take(n int) []byte {
	if c.end-c.at < n {
		return nil
	}
	c.at += n
	return c.b[c.at-n : c.at]
}

// lowBytes masks the first few bytes of a number.
var lowBytes = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

// column decodes len(dst) integers, or the decimals that they stand for in m. dst needs capacity as for
// vector.Unpack.
func (c *cursor) column(dst []int64, m mode) bool { return c.columnPart(dst, m, 0, len(dst)) }

// columnPart passes over a column of n integers, and decodes len(dst) of them. from is a multiple of eight.
func (c *cursor) columnPart(dst []int64, m mode, from, n int) bool {
	head := (*[64]byte)(c.b[c.at:])
	base, step, unit := uint(head[1]&15), uint(head[1]>>4), uint(head[2]&15)
	var p vector.Packing
	p.Base = unzigzag(le.Uint64(head[3:]) & lowBytes[base])
	p.Step = unzigzag(le.Uint64(head[3+base:]) & lowBytes[step])
	p.Unit = int64(le.Uint64(head[3+base+step:])&lowBytes[unit]) + 1
	p.Width, p.Decimal, p.Digits = int(head[0]), m&modeDecimal != 0, uint8(m&modeDigits)
	fields := c.at + int(3+base+step+unit)
	if c.at = fields + p.Size(n); c.at > c.end || p.Width != vector.ValidWidth(p.Width) {
		return false
	}
	p.Ahead, c.ahead = c.ahead[:c.share], c.ahead[c.share:]
	p.Base += p.Step * int64(from)
	vector.Unpack(dst, c.b[fields+p.Size(from):], &p)
	return true
}

// skip passes over a column of n integers.
func (c *cursor) skip(n int) bool {
	head := c.b[c.at : c.at+3]
	c.at += 3 + int(head[1]&15+head[1]>>4+head[2]&15) + (n*int(head[0])+7)>>3
	return c.at <= c.end
}
