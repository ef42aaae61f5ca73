package packed

import (
	"encoding/binary"
	"math/bits"

	"github.com/shardline/shardline/internal/base/vector"
)

// Unit is a nanosecond, a microsecond, a millisecond or a second.
type Unit uint8

// Second is the coarsest Unit.
const Second Unit = 3

var unitNanos = [4]int64{1, 1e3, 1e6, 1e9}

// Nanos returns the unit's length.
func (u Unit) Nanos() int64 { return unitNanos[u&3] }

// Count returns t in units, rounded towards zero. Each divisor is a constant, which makes it a multiplication.
func (u Unit) Count(t int64) int64 {
	switch u {
	case 0:
		return t
	case 1:
		return t / 1e3
	case 2:
		return t / 1e6
	default:
		return t / 1e9
	}
}

// Fit returns the coarsest unit, up to u, in which t is whole.
func (u Unit) Fit(t int64) Unit {
	for u.Count(t)*u.Nanos() != t {
		u--
	}
	return u
}

// Divide is Count for a time that should be whole in the unit, and reports whether it is.
func (u Unit) Divide(t int64) (count int64, whole bool) {
	d := &divisors[u&3]
	return d.count(t), u == 0 || d.divides(t)
}

// divisor divides by a unit in a few instructions, if that leaves nothing over. A unit is a power of two times an odd
// number, and an odd number has an inverse modulo 2^64.
type divisor struct {
	shift          uint
	inverse, limit uint64 // of the odd number; of the counts' size
}

var divisors = func() (all [4]divisor) {
	for u, nanos := range unitNanos {
		d := divisor{shift: uint(bits.TrailingZeros64(uint64(nanos))), inverse: 1, limit: 1 << 63 / uint64(nanos)}
		for range 6 {
			d.inverse *= 2 - uint64(nanos)>>d.shift*d.inverse
		}
		all[u] = d
	}
	return all
}()

func (d *divisor) count(t int64) int64 { return int64(uint64(t>>(d.shift&63)) * d.inverse) }

func (d *divisor) divides(t int64) bool {
	return t&(1<<(d.shift&63)-1) == 0 && uint64(d.count(t))+d.limit <= 2*d.limit
}

const shortCount = 7 // the highest that fits in a block's first byte

// AppendTimes appends a block of at most BlockLen ascending times, or of none. The reader must know base, and the
// block is shortest when that is near the first time.
func AppendTimes(dst []byte, t []int64, base int64) []byte {
	if len(t) == 0 {
		return append(dst, 0, 0)
	}
	n, unit := len(t), Second
	if n > shortCount && isEven(t) {
		t = t[:2] // the others have their unit, and need no field
	}
	for _, at := range t {
		for unit > 0 && !divisors[unit&3].divides(at) {
			unit--
		}
	}
	d, start := divisors[unit&3], len(dst)
	dst = withRoom(dst, 2+2*binary.MaxVarintLen64+8*len(t))
	at, first := start+1, d.count(t[0])
	if n <= shortCount {
		dst[start] = byte(n)<<5 | byte(unit)
	} else {
		dst[start], dst[at], at = byte(unit), byte(n), at+1
	}
	at = putUvarint(dst, at, vector.Zigzag(first-unit.Count(base)))
	if len(t) == 1 {
		return dst[:at]
	}
	second := d.count(t[1])
	step := second - first
	at = putUvarint(dst, at, uint64(step))
	var all uint64
	previous := second
	for _, nanos := range t[2:] {
		count := d.count(nanos)
		all, previous = all|vector.Zigzag(count-previous-step), count
	}
	width := WidthFor(all)
	dst[start] |= width.code() << 2
	previous = second
	for _, nanos := range t[2:] {
		count := d.count(nanos)
		binary.LittleEndian.PutUint64(dst[at:], vector.Zigzag(count-previous-step))
		at, previous = at+int(width), count
	}
	return dst[:at]
}

func isEven(t []int64) bool {
	step := t[1] - t[0]
	for i := 2; i < len(t); i++ {
		if t[i]-t[i-1] != step {
			return false
		}
	}
	return true
}

// AppendRebased appends a block of times that Open has accepted, and whose first is given, as it counts from another base.
func AppendRebased(dst, block []byte, first, base int64) []byte {
	unit, header, start := Unit(block[0]&3), 1, len(dst)
	if block[0]>>5 == 0 {
		header = 2
	}
	_, rest := uvarint(block, header)
	dst = withRoom(dst, 2+binary.MaxVarintLen64)
	dst[start], dst[start+1] = block[0], block[1]
	return append(dst[:putUvarint(dst, start+header, vector.Zigzag(divisors[unit].count(first)-unit.Count(base)))], block[rest:]...)
}

// Times is a block of times that has been opened.
type Times struct {
	N     int
	First int64

	step, unit int64
	width      Width
	fields     []byte // and what follows them
}

// Open reads the start of a block, and returns its size, or zero if it is damaged.
func (b *Times) Open(src []byte, base int64) (size int) {
	if len(src) < 2 {
		return 0
	}
	unit, at := Unit(src[0]&3), 1
	b.N, b.width, b.unit = int(src[0]>>5), widthOf(src[0]>>2), unit.Nanos()
	if b.N == 0 {
		b.N, at = int(src[1]), 2
		if b.N == 0 {
			return at
		}
	}
	x, at := uvarint(src, at)
	b.First, size = (unit.Count(base)+vector.Unzigzag(x))*b.unit, at
	if b.N > 1 {
		x, at = uvarint(src, at)
		b.step, size = int64(x)*b.unit, at+(b.N-2)*int(b.width)
	}
	if size > len(src) || b.N > BlockLen {
		return 0
	}
	b.fields = src[at:]
	return size
}

// CountTimes returns how many times the blocks at the start of src have, up to the first that is not full.
func CountTimes(src []byte) (n int) {
	for b := (Times{N: BlockLen}); b.N == BlockLen; n += b.N {
		size := b.Open(src, 0)
		if size == 0 {
			break
		}
		src = src[size:]
	}
	return n
}

// readable reports whether eight bytes can be loaded from the start of each field.
func (b *Times) readable() bool { return (b.N-2)*int(b.width)+8 <= len(b.fields) }

// Last returns the last time of a block that has any.
func (b *Times) Last() int64 {
	var off int64
	for at, w := 0, int(b.width); at < (b.N-2)*w; at += w {
		off += vector.Unzigzag(b.width.At(b.fields, at))
	}
	return b.First + int64(b.N-1)*b.step + off*b.unit
}

// Append appends the times.
func (b *Times) Append(dst []int64) []int64 {
	dst, t := extend(dst, b.N)
	if b.width == 0 {
		at := b.First
		for i := range t {
			t[i], at = at, at+b.step
		}
		return dst
	}
	if len(t) == 0 {
		return dst
	}
	t[0] = b.First
	if len(t) == 1 {
		return dst
	}
	last, step, unit, fields, w := b.First+b.step, b.step, b.unit, b.fields, int(b.width)
	t[1], t = last, t[2:]
	if !b.readable() {
		for i := range t {
			last += step + vector.Unzigzag(b.width.At(fields, i*w))*unit
			t[i] = last
		}
		return dst
	}
	mask := uint64(1)<<(8*b.width) - 1
	for i := range t {
		last += step + vector.Unzigzag(binary.LittleEndian.Uint64(fields[i*w:])&mask)*unit
		t[i] = last
	}
	return dst
}
