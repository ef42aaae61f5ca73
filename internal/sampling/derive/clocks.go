package derive

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/formula"
)

// Most inputs are on one clock, or on two of one rate, whose times alternate until a point is missed. Both cases go by whole
// stretches. Anything else goes a row at a time, for so many rows before a stretch is looked for again.
const singleRows = 32

// upTo returns how many of some ascending times are not after a limit.
func upTo(t []int64, limit int64) int {
	if len(t) == 0 || t[len(t)-1] <= limit {
		return len(t)
	}
	n, _ := slices.BinarySearch(t, limit+1)
	return n
}

// sameTimes is slices.Equal, in the vector instructions that bytes get.
func sameTimes(a, b []int64) bool {
	asBytes := func(t []int64) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(t))), 8*len(t)) }
	return bytes.Equal(asBytes(a), asBytes(b))
}

// unite returns the times that a or b has. a may be the result of the last call with these two buffers.
func unite(buffers [][]int64, a, b []int64) []int64 {
	if len(a) == 0 {
		return b
	}
	if len(b) == 0 || sameTimes(a, b) {
		return a
	}
	out := slices.Grow(buffers[0][:0], len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if a[0] > b[0] {
			a, b = b, a
		}
		n := vector.Alternating(a, b)
		out = out[:len(out)+2*n]
		vector.Interleave(out[len(out)-2*n:], a[:n], b)
		out, a, b = uniteSome(out, a[n:], b[n:])
	}
	out = append(append(out, a...), b...)
	buffers[0], buffers[1] = buffers[1], out
	return out
}

// uniteSome moves the first few times to dst, which has room.
func uniteSome(dst, a, b []int64) (united, restA, restB []int64) {
	buffer, n, i, k := dst[len(dst):min(cap(dst), len(dst)+singleRows)], 0, 0, 0
	for ; n < len(buffer) && i < len(a) && k < len(b); n++ {
		switch x, y := a[i], b[k]; {
		case x < y:
			buffer[n], i = x, i+1
		case x > y:
			buffer[n], k = y, k+1
		default:
			buffer[n], i, k = x, i+1, k+1
		}
	}
	return dst[:len(dst)+n], a[i:], b[k:]
}

// spread gives each time the value of the latest point up to it. The first time has one, and the last is not before any.
func spread(column []float64, at, t []int64, v []float64) {
	for len(t) > 1 {
		points := max(0, vector.Alternating(t, at)-1) // the last of those may hold at more times
		rows := copy(column, v[:points])
		if points == 0 {
			points = everyOther(t, at)
			rows = 2 * points
			vector.Interleave(vector.Bits(column), vector.Bits(v)[:points], vector.Bits(v))
		}
		for end := min(points+singleRows, len(t)-1); points < end; points++ {
			for ; at[rows] < t[points+1]; rows++ {
				column[rows] = v[points]
			}
		}
		column, at, t, v = column[rows:], at[rows:], t[points:], v[points:]
	}
	formula.Fill(column, v[0])
}

// everyOther returns how many of the first points each hold at just two times, their own and the next.
func everyOther(t, at []int64) int {
	t = t[:min(len(t), (len(at)+1)/2)]
	for k, x := range t {
		if at[2*k] != x {
			return max(0, k-1)
		}
	}
	return len(t) - 1
}
