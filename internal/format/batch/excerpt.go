package batch

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/format/packed"
)

// Excerpt writes some neighbouring columns of a Part as the Data of another, without its strings. Its zero value is empty.
type Excerpt struct {
	index []uint32 // by the reader's NameIndex: one more than the name's here, or zero
	names []byte
	count uint32 // of those
	body  []byte
	first int64 // the previous column's first time
}

// Size returns about the bytes of the Data, or zero if it has no column.
func (e *Excerpt) Size() int { return len(e.names) + len(e.body) }

// Add appends the reader's column, which has a name and PackedTimes. The last that was added must be the reader's previous one.
func (e *Excerpt) Add(r *Reader) {
	opens := len(e.body) == 0
	if opens {
		e.index = append(e.index[:0], make([]uint32, r.Names())...)
	}
	if e.index[r.NameIndex] == 0 {
		mark := r.Type.Mark()
		e.names = append(append(binary.AppendUvarint(e.names, uint64(len(r.Name)+len(mark))), r.Name...), mark...)
		e.count++
		e.index[r.NameIndex] = e.count
	}
	tag := uint64(e.index[r.NameIndex]-1) << flagBits
	if opens || r.NewDevice {
		tag |= flagDevice
	}
	if opens || r.NewTimes {
		tag |= flagTimes
	}
	if e.body = binary.AppendUvarint(e.body, tag); tag&flagDevice != 0 {
		e.body = appendText(e.body, r.Device)
	}
	if tag&flagTimes != 0 {
		e.body, e.first = packed.AppendRebased(e.body, r.PackedTimes(), r.T[0], e.first), r.T[0]
	}
	e.body = append(e.body, r.PackedValues()...)
}

// Finish appends the Data to dst, and empties the Excerpt.
func (e *Excerpt) Finish(dst []byte) []byte {
	dst = binary.AppendUvarint(append(append(dst, magic...), typedVersion), uint64(e.count))
	dst = append(append(dst, e.names...), e.body...)
	*e = Excerpt{index: e.index, names: e.names[:0], body: e.body[:0]}
	return dst
}
