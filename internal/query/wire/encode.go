package wire

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/buffers"
)

// Encode returns a message in no more memory than it takes. Generated code would allocate its worst case, which is
// several times as much, and clear it.
func Encode(m msgp.MarshalSizer) []byte {
	return encodeInto(m, func(size int) []byte { return make([]byte, size) })
}

// Borrow is Encode into memory from package buffers.
func Borrow(m msgp.MarshalSizer) []byte { return encodeInto(m, buffers.Get) }

func encodeInto(m msgp.MarshalSizer, memory func(size int) []byte) []byte {
	scratch := buffers.Get(m.Msgsize())
	defer buffers.Put(scratch)
	data, _ := m.MarshalMsg(scratch[:0]) // it fails only on types that these messages lack
	return append(memory(len(data))[:0], data...)
}
