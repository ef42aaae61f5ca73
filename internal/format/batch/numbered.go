package batch

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/packed"
	"github.com/shardline/shardline/internal/model/series"
)

// Numberer writes a Part's Data with a number in place of each series' device and name, which are most of the
// bytes when devices have few fields. Ordinals stay the same.
type Numberer struct {
	Data []byte

	previous uint32
	first    int64 // the previous column's first time
}

// NewNumberer returns one whose Data begins in buffer.
func NewNumberer(buffer []byte) Numberer {
	return Numberer{Data: append(append(buffer[:0], magic...), numberedVersion, 0)} // and no names
}

// Empty reports whether it has no column.
func (n *Numberer) Empty() bool { return len(n.Data) == len(magic)+2 }

// Add appends the reader's column, which has PackedTimes. The last that was added must be the reader's previous one.
func (n *Numberer) Add(r *Reader, id uint32) {
	n.Data, n.first = append(n.appendTag(id, r.Type, r.NewTimes), r.points[:len(r.points)-len(r.rest)]...), r.T[0]
}

// AddPacked appends any column that is a block of times, whose first is given, and one of values. They are not full.
func (n *Numberer) AddPacked(id uint32, as series.Type, first int64, times, values []byte) {
	n.Data, n.first = append(packed.AppendRebased(n.appendTag(id, as, true), times, first, n.first), values...), first
}

// AddPoints appends a column of under a block of ascending times.
func (n *Numberer) AddPoints(id uint32, as series.Type, t []int64, v []float64) {
	n.Data, n.first = packed.AppendValues(packed.AppendTimes(n.appendTag(id, as, true), t, n.first), v), t[0]
}

func (n *Numberer) appendTag(id uint32, as series.Type, newTimes bool) []byte {
	tag := vector.Zigzag(int64(id)-int64(n.previous)) << flagBits
	if n.previous = id; newTimes {
		tag |= flagTimes
	}
	if as == series.Integer {
		tag, n.Data[len(magic)] = tag|flagInteger, typedNumberedVersion
	}
	return binary.AppendUvarint(n.Data, tag)
}
