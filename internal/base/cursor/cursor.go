// Package cursor reads untrusted bytes from the front. Decoders embed a Cursor and add their own fields and bounds.
package cursor

import (
	"encoding/binary"
	"math"
)

// Cursor is a place in a message. A read that fails empties it, so every later one returns zeros, and a decoder needs to
// check Bad only before it relies on what it has read.
type Cursor struct {
	Rest []byte
	Bad  bool
}

// At returns a cursor at the start of data.
func At(data []byte) Cursor { return Cursor{Rest: data} }

// Fail marks the message as malformed.
func (c *Cursor) Fail() { c.Rest, c.Bad = nil, true }

// Whole reports whether the message was read to its end without a failure.
func (c *Cursor) Whole() bool { return !c.Bad && len(c.Rest) == 0 }

// Resume goes on after another decoder, given what that one returned for Rest.
func (c *Cursor) Resume(rest []byte, err error) {
	c.Rest = rest
	if err != nil {
		c.Fail()
	}
}

// Take returns the next n bytes, without copying them.
func (c *Cursor) Take(n int) []byte {
	if uint(n) > uint(len(c.Rest)) {
		c.Fail()
		return nil
	}
	b := c.Rest[:n]
	c.Rest = c.Rest[n:]
	return b
}

// Byte reads one byte.
func (c *Cursor) Byte() byte {
	if b := c.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Uint64 reads eight bytes, little-endian.
func (c *Cursor) Uint64() uint64 {
	if b := c.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// UpTo reads an unsigned varint, and fails if it is above the limit.
func (c *Cursor) UpTo(limit uint64) uint64 {
	x, size := binary.Uvarint(c.Rest)
	if size <= 0 || x > limit {
		c.Fail()
		return 0
	}
	c.Rest = c.Rest[size:]
	return x
}

// Uvarint reads an unsigned varint.
func (c *Cursor) Uvarint() uint64 { return c.UpTo(math.MaxUint64) }

// Varint reads a signed varint.
func (c *Cursor) Varint() int64 {
	x := c.UpTo(math.MaxUint64)
	return int64(x>>1 ^ -(x & 1))
}
