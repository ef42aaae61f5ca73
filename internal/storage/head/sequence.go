package head

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/packed"
)

// Sequence writes or reads coded rows one after another. Its zero value is for the first.
//
//	| name | first | last | fragments | unless last is zero: shared u8 | if name is zero: size, reference | row |
//
// The name is one more than the zigzag form of the reference's index less the last that was named. first is a varint that
// counts from that of the row before, and last counts from first. The other numbers are uvarints.
type Sequence struct {
	first int64
	name  uint64
}

// Append appends a row, and its reference if that has not been stored.
func (s *Sequence) Append(dst []byte, r *Row) []byte {
	var name uint64
	if r.ref.index != 0 {
		name, s.name = vector.Zigzag(int64(r.ref.index-s.name))+1, r.ref.index
	}
	dst, s.first = binary.AppendVarint(binary.AppendUvarint(dst, name), r.first-s.first), r.first
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.last-r.first)), uint64(r.fragments))
	if r.first < r.last {
		dst = append(dst, r.shared)
	}
	if name == 0 {
		dst = appendSized(dst, r.ref.data)
	}
	return append(dst, r.memory()...)
}

// Read returns the row that is all of data, and lies in it. Unless name is zero, Rows.Bind must follow.
func (s *Sequence) Read(data []byte) (r Row, name uint64, ok bool) {
	var fields [4]uint64
	for i := range fields {
		var size int
		if fields[i], size = binary.Uvarint(data); size <= 0 {
			return r, 0, false
		}
		data = data[size:]
	}
	s.first += vector.Unzigzag(fields[1])
	r.span, r.fragments, r.shared = span{s.first, s.first + int64(fields[2])}, uint16(fields[3]), 1
	if r.first < r.last && len(data) > 0 {
		r.shared, data = data[0], data[1:]
	}
	if fields[0] != 0 {
		s.name += uint64(vector.Unzigzag(fields[0] - 1))
		name = s.name
	} else {
		var own []byte
		own, data = cutSized(data)
		if r.ref = new(reference); !r.ref.open(own) {
			return r, 0, false
		}
		r.places = r.ref.places
	}
	if len(data) < packed.FieldRoom || len(data) > math.MaxUint16 || fields[2] >= maxSpan || r.first > r.last {
		return r, 0, false
	}
	r.start, r.size = &data[0], uint16(len(data))
	return r, name, true
}

func appendSized(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

// cutSized undoes appendSized. Both are empty if data is cut short.
func cutSized(data []byte) (own, rest []byte) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil
	}
	return slices.Clip(data[n:][:size]), data[n:][size:]
}
