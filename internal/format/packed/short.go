package packed

import (
	"encoding/binary"
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// Most blocks of live writes have one point, so these spare such a block the loops and calls of a long one.

// AppendShort is append, but may copy the spare room of src into that of dst.
func AppendShort(dst, src []byte) []byte {
	const short = 16
	if n := len(dst); len(src) <= short && cap(src) >= short && n+short <= cap(dst) {
		*(*[short]byte)(dst[n : n+short]) = [short]byte(src[:short])
		return dst[:n+len(src)]
	}
	return append(dst, src...)
}

// Len returns how many times a block has that Open has accepted.
func Len(times []byte) int {
	if n := times[0] >> 5; n > 0 {
		return int(n)
	}
	return int(times[1])
}

// ReadPoints fills t and v, which have room for BlockLen, from sound blocks, and returns how many points those have.
// If values is nil, they follow the times.
func ReadPoints(t []int64, v []float64, times, values []byte, base int64) (n int) {
	first, size := LoneTime(times, base)
	if t[0], n = first, 1; size == 0 {
		var block Times
		size = block.Open(times, base)
		n = len(block.Append(t[:0]))
	}
	if values == nil {
		values = times[size:]
	}
	if n == 1 {
		v[0] = LoneValue(values)
	} else {
		ReadBlock(v[:n], values)
	}
	return n
}

// LoneTime reads a block of one time, and returns its size. That is zero for any other block, and for a damaged one.
func LoneTime(src []byte, base int64) (t int64, size int) {
	if len(src) < 2 || src[0]>>5 != 1 {
		return 0, 0
	}
	x, size := uvarint(src, 1)
	if size > len(src) {
		return 0, 0
	}
	unit := Unit(src[0] & 3)
	return (unit.Count(base) + vector.Unzigzag(x)) * unit.Nanos(), size
}

// LoneValue returns the first value of a sound block.
func LoneValue(block []byte) float64 {
	switch k := Kind(block[0] & lastKind); k {
	case double:
		return math.Float64frombits(binary.LittleEndian.Uint64(block[1:]))
	case single:
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(block[1:])))
	default:
		x, _ := uvarint(block, 1)
		return float64(vector.Unzigzag(x)) / scales[k]
	}
}
