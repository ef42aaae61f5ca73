package wire

import (
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/buffers"
)

// Encode returns a message in no more memory than it takes. Generated code would allocate its worst case, which is
// several times as much, and clear it.
func Encode(m msgp.MarshalSizer) []byte {
	scratch := buffers.Get(max(m.Msgsize(), buffers.Smallest))
	defer buffers.Put(scratch)
	data, _ := m.MarshalMsg(scratch[:0]) // it fails only on types that these messages lack
	return slices.Clone(data)
}
