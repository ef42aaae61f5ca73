package batch

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/series"
)

// Numberer writes a Part's Data with a number in place of each series' device and name, which are most of the
// bytes when devices have few fields. Ordinals stay the same.
type Numberer struct {
	Data []byte

	previous uint32
}

// NewNumberer returns one whose Data begins in room.
func NewNumberer(room []byte) Numberer {
	return Numberer{Data: append(append(room[:0], magic...), numberedVersion, 0)} // and no names
}

// Add appends the reader's column. It returns false if the column's points are in an older format.
func (n *Numberer) Add(r *Reader, id uint32) bool {
	step := int64(id) - int64(n.previous)
	tag := vector.Zigzag(step) << flagBits
	if r.NewTimes {
		tag |= flagTimes
	}
	if r.Type == series.Integer {
		tag, n.Data[len(magic)] = tag|flagInteger, typedNumberedVersion
	}
	n.Data, n.previous = append(binary.AppendUvarint(n.Data, tag), r.points[:len(r.points)-len(r.rest)]...), id
	return !r.plain
}
