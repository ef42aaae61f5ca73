package stitch

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
)

// A final answer is the piece's count, some times and then their values, all in 8 little-endian bytes.
// Where it starts at a multiple of 8 in memory, the gateway uses its columns in place: copying them
// once more took 7% of a short dashboard's CPU, all of it while the user waited.

var littleEndian = binary.NativeEndian.Uint16([]byte{1, 0}) == 1

// appendFinal makes room for a final answer of n points.
func appendFinal(dst []byte, count, n int) (whole, times, values []byte) {
	dst, room := extend(binary.LittleEndian.AppendUint64(slices.Grow(dst, 8+n*PointBytes), uint64(count)), n)
	return dst, room[:8*n], room[8*n:]
}

func putColumns(times, values []byte, i int, t int64, v float64) {
	binary.LittleEndian.PutUint64(times[8*i:], uint64(t))
	binary.LittleEndian.PutUint64(values[8*i:], math.Float64bits(v))
}

// final reads a final answer, which must be all that is left. The columns may share its memory.
func (r *reader) final() (count int64, t []int64, v []float64) {
	header := r.take(1, 8)
	if header == nil {
		return 0, nil, nil
	}
	count, n := int64(binary.LittleEndian.Uint64(header)), len(r.rest)/PointBytes
	times, values := r.take(n, 8), r.take(n, 8)
	t, aligned := buffers.As[int64](times)
	if v, _ = buffers.As[float64](values); aligned && littleEndian {
		return count, t, v
	}
	t, v = make([]int64, n), make([]float64, n)
	for i := range t {
		t[i], v[i] = int64(binary.LittleEndian.Uint64(times[8*i:])), math.Float64frombits(binary.LittleEndian.Uint64(values[8*i:]))
	}
	return count, t, v
}
