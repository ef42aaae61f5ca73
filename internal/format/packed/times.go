package packed

import "encoding/binary"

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

const shortCount = 7 // the highest that fits in a block's first byte

// AppendTimes appends a block of at most BlockLen ascending times, or of none. The reader must know base, and the
// block is shortest when that is near the first time.
func AppendTimes(dst []byte, t []int64, base int64) []byte {
	if len(t) == 0 {
		return append(dst, 0, 0)
	}
	unit := Second
	for _, at := range t {
		unit = unit.Fit(at)
	}
	start, first := len(dst), unit.Count(t[0])
	if len(t) <= shortCount {
		dst = append(dst, byte(len(t))<<5|byte(unit))
	} else {
		dst = append(dst, byte(unit), byte(len(t)))
	}
	dst = binary.AppendUvarint(dst, zigzag(first-unit.Count(base)))
	if len(t) == 1 {
		return dst
	}
	second := unit.Count(t[1])
	step := second - first
	dst = binary.AppendUvarint(dst, uint64(step))
	var all uint64
	previous := second
	for _, at := range t[2:] {
		at = unit.Count(at)
		all, previous = all|zigzag(at-previous-step), at
	}
	width := WidthFor(all)
	dst[start] |= width.code() << 2
	for i, previous := 2, second; width > 0 && i < len(t); i++ {
		at := unit.Count(t[i])
		dst, previous = width.Append(dst, zigzag(at-previous-step)), at
	}
	return dst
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
	b.First, size = (unit.Count(base)+unzigzag(x))*b.unit, at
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

// Last returns the last time of a block that has any.
func (b *Times) Last() int64 {
	var off int64
	for at, w := 0, int(b.width); at < (b.N-2)*w; at += w {
		off += unzigzag(b.width.At(b.fields, at))
	}
	return b.First + int64(b.N-1)*b.step + off*b.unit
}

// Append appends the times.
func (b *Times) Append(dst []int64) []int64 {
	dst, t := extend(dst, b.N)
	at := b.First
	if b.width == 0 {
		for i := range t {
			t[i], at = at, at+b.step
		}
		return dst
	}
	for i := range t {
		if i >= 2 {
			at += unzigzag(b.width.At(b.fields, (i-2)*int(b.width))) * b.unit
		}
		t[i], at = at, at+b.step
	}
	return dst
}
