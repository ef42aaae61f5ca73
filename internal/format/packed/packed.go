// Package packed stores short runs of times and of values in few bytes, without loss. The leaves of a slice file
// are smaller, but pay for that only from about a hundred points on. These blocks suit the five that a sensor has in a
// request, and are copied from there into a head as they are. docs/internals/write-batch-format.md draws them.
package packed

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// BlockLen is the most points in a block.
const BlockLen = 128

// Width is the size of a field in bytes, from 0 to 8.
type Width uint8

// WidthFor returns the least Width that holds x. It is never 7, so that it can be stored in three bits.
func WidthFor(x uint64) Width {
	w := Width(bits.Len64(x)+7) / 8
	if w == 7 {
		return 8
	}
	return w
}

func (w Width) code() byte { return byte(min(w, 7)) }

func widthOf(code byte) Width { return Width(code&7 + (code&7+1)>>3) }

// Append appends the low bytes of x.
func (w Width) Append(dst []byte, x uint64) []byte {
	return binary.LittleEndian.AppendUint64(dst, x)[:len(dst)+int(w)]
}

// At returns the field that begins at src[at].
func (w Width) At(src []byte, at int) uint64 {
	if at+8 > len(src) {
		return lastField(src[at : at+int(w)])
	}
	return binary.LittleEndian.Uint64(src[at:]) & (1<<(8*w) - 1)
}

func lastField(field []byte) (x uint64) {
	for i, b := range field {
		x |= uint64(b) << (8 * i)
	}
	return x
}

// uvarint returns the number at src[at] and the place after it, which is past the end of src if it is cut short.
func uvarint(src []byte, at int) (x uint64, next int) {
	if at+8 <= len(src) { // sizes are hard to predict, so those up to 4 take no branch
		w := binary.LittleEndian.Uint32(src[at:])
		if ends := ^w & 0x80808080; ends != 0 {
			w &= ends ^ (ends - 1)
			return uint64(w&0x7f | w>>1&(0x7f<<7) | w>>2&(0x7f<<14) | w>>3&(0x7f<<21)), at + 1 + bits.TrailingZeros32(ends)/8
		}
	}
	for shift := 0; at < len(src) && shift < 64; at, shift = at+1, shift+7 {
		b := src[at]
		x |= uint64(b&0x7f) << shift
		if b < 0x80 {
			return x, at + 1
		}
	}
	return 0, len(src) + 1
}

// putUvarint writes a number at dst[at], which has room for any, and returns the place after it.
func putUvarint(dst []byte, at int, x uint64) (next int) {
	if x >= 1<<28 {
		return at + binary.PutUvarint(dst[at:], x)
	}
	w, more := uint32(x), (bits.Len32(uint32(x)|1)-1)*37>>8 // a seventh
	binary.LittleEndian.PutUint32(dst[at:], w&0x7f|w<<1&(0x7f<<8)|w<<2&(0x7f<<16)|w<<3&(0x7f<<24)|0x808080>>((24-8*more)&31))
	return at + 1 + more
}

// withRoom returns dst lengthened by room bytes, for writes that may run past their fields.
func withRoom(dst []byte, room int) []byte {
	if len(dst)+room > cap(dst) {
		dst = slices.Grow(dst, room)
	}
	return dst[:len(dst)+room]
}

// extend returns s with n more items, and those.
func extend[T any](s []T, n int) (all, added []T) {
	all = slices.Grow(s, n)[:len(s)+n]
	return all, all[len(s):]
}
