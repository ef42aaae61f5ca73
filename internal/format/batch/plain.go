package batch

import (
	"encoding/binary"
	"math"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/packed"
)

// readPlainTimes reads the times of versions 1 and 2: a count, the distance from the previous column's first, and
// each change of step.
func (r *Reader) readPlainTimes() bool {
	n := r.uvarint()
	if n == 0 || n > uint64(len(r.rest)/8) {
		return r.fail("bad point count")
	}
	t := vector.Unzigzag(r.uvarint())
	if len(r.T) > 0 {
		t += r.T[0]
	}
	r.T = buffers.Grow(r.spareT(), int(n))[:n]
	times, src, at := r.T, r.rest, 0
	times[0] = t
	var step int64
	for i := 1; i < len(times); i++ {
		if at < len(src) && src[at] == 0 {
			at++
		} else {
			change, size := binary.Uvarint(src[at:])
			if size <= 0 {
				return r.fail("times cut short")
			}
			at += size
			step += vector.Unzigzag(change)
		}
		t += step
		times[i] = t
	}
	r.rest = src[at:]
	return true
}

// skipPlainValues packs the values of versions 1 and 2, which are 8 bytes each.
func (r *Reader) skipPlainValues() bool {
	if len(r.rest) < 8*len(r.T) {
		return r.fail("values cut short")
	}
	v := make([]float64, len(r.T))
	for i := range v {
		v[i] = math.Float64frombits(binary.LittleEndian.Uint64(r.rest[8*i:]))
	}
	r.values, r.rest = packed.AppendValues(nil, v), r.rest[8*len(v):]
	return true
}
