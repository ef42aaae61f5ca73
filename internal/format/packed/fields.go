package packed

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// A directory has the sizes of fields that are packed to the bit, so that any of them is found in a few steps:
//
//	directory   | head u16 | sum u16 × (words of codes, less one) | code × n |
//	head        | zero bit | 2 bits for codes of 0, 2, 4 or 8 bits | unit less one, 6 bits | least, 7 bits |
//	numbers     | directory | zigzag field × n |
//
// A size is least + unit × code. Each sum is that of the codes before one of their 64-bit words.
// Bytes are filled from their lowest bit.

const (
	// FieldRoom is the least length of data in which fields are read. No read leaves that data, even if it is damaged.
	FieldRoom = 8
	// MaxSize is the highest that a directory holds, and MaxTotal their highest sum.
	MaxSize, MaxTotal = 255 * maxUnit, 1 << 19
	// ShortField is the most bits that lie in one word, wherever in a byte they begin.
	ShortField = 56

	maxUnit, maxLeast = 64, 127
)

// headOf splits a directory's head. The codes have 2^log bits, or none if log is zero.
func headOf(data []byte, at int) (least, unit int, log uint) {
	head := uint(word(data, at))
	return int(head & maxLeast), int(head>>7&(maxUnit-1) + 1), head >> 13 & 3
}

// sumBytes returns the size of the sums before so many bits of codes.
func sumBytes(codeBits int) int { return (codeBits - 1) >> 6 << 1 }

// word returns the eight bytes from a place on, and zeros for those past the end.
func word(data []byte, at int) uint64 {
	if last := len(data) - 8; at > last {
		return binary.LittleEndian.Uint64(data[last:]) >> uint(8*(at-last))
	}
	return binary.LittleEndian.Uint64(data[at : at+8])
}

// Short returns the field of up to ShortField bits that begins at a bit.
func Short(data []byte, bit, size int) uint64 {
	return word(data, bit>>3) >> (bit & 7) & (1<<(size&63) - 1)
}

// Signed returns the zigzag field of any size that begins at a bit.
func Signed(data []byte, bit, size int) int64 {
	x := word(data, bit>>3) >> (bit & 7)
	if size > ShortField {
		x |= word(data, bit>>3+8) << uint(64-bit&7)
	}
	return vector.Unzigzag(x & (1<<uint(size) - 1))
}

// SignedSize returns the least that Signed needs for some numbers, given the OR of their zigzag forms.
func SignedSize(zigzags uint64) int { return bits.Len64(zigzags) }

// Find reads the directory of n sizes at data[at]. It returns the sum of those before one, that one, and the bit after
// the directory.
func Find(data []byte, at, n, i int) (before, size, end int) {
	least, unit, log := headOf(data, at)
	if log == 0 {
		return i * least, least, 8 * (at + 2)
	}
	codes, bit := at+2+sumBytes(n<<log), i<<log
	all := word(data, codes+bit>>6<<3)
	sum := sumCodes(all&(1<<(bit&63)-1), &laneMasks[log])
	if bit >= 64 {
		sum += int(word(data, at+bit>>6<<1) & math.MaxUint16)
	}
	return i*least + unit*sum, least + unit*int(all>>(bit&63)&laneMasks[log][4]), 8*codes + (n<<log+7)&^7
}

// sumCodes has no branch on their width, in which rows differ.
func sumCodes(x uint64, masks *[5]uint64) int {
	x = x&masks[0] + x>>2&masks[1]
	x = x&masks[2] + x>>4&masks[3]
	return int((x&0x00ff00ff00ff00ff + x>>8&0x00ff00ff00ff00ff) * 0x0001000100010001 >> 48)
}

// Finder is a quick Find for one place in many directories, each at the start of its data, whose codes have four bits.
type Finder struct {
	place, codes, sum, end int // where the place's word of codes is, its sum, and the bit after the directory
	before, sumMask        uint64
}

// NewFinder returns one for a place among n.
func NewFinder(n, i int) Finder {
	codes, word := 2+sumBytes(4*n), i/16
	return Finder{i, codes + 8*word, 2 * word, 8*codes + (4*n+7)&^7, 1<<(i%16*4) - 1, uint64(min(word, 1)) * math.MaxUint16}
}

// Codes returns the head of a directory and the place's word of codes, if the Finder can read it.
func (f *Finder) Codes(data []byte) (head int, codes uint64, ok bool) {
	if head = int(binary.LittleEndian.Uint16(data)); head>>13 != 2 || f.codes+8 > len(data) {
		return 0, 0, false
	}
	return head, binary.LittleEndian.Uint64(data[f.codes:]), true
}

// Size returns that of the place.
func (f *Finder) Size(head int, codes uint64) int {
	return head&maxLeast + (head>>7&(maxUnit-1)+1)*int(codes>>(f.place*4&63)&15)
}

// Bit returns where the place's field begins.
func (f *Finder) Bit(data []byte, head int, codes uint64) int {
	const nibbles = 0x0f0f0f0f0f0f0f0f
	codes &= f.before
	sum := (codes&nibbles+codes>>4&nibbles)*0x0101010101010101>>56 + uint64(binary.LittleEndian.Uint16(data[f.sum:]))&f.sumMask
	return f.end + f.place*(head&maxLeast) + (head>>7&(maxUnit-1)+1)*int(sum)
}

// laneMasks has, for each width of codes, two masks that sum them in fours of bits, two that do so in bytes, and one for a code.
var laneMasks = [4][5]uint64{
	1: {0x3333333333333333, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f, 0x0f0f0f0f0f0f0f0f, 3},
	2: {math.MaxUint64, 0, 0x0f0f0f0f0f0f0f0f, 0x0f0f0f0f0f0f0f0f, 15},
	3: {math.MaxUint64, 0, math.MaxUint64, 0, 255},
}

// Even is a quick Find for a directory at the start of data whose sizes are all the same.
func Even(data []byte) (size, end int, ok bool) {
	size = int(binary.LittleEndian.Uint16(data))
	return size, 16, size <= maxLeast
}

// ReadSizes fills sizes from the directory at data[at], which has as many, and returns the bit after it.
func ReadSizes(sizes []uint16, data []byte, at int) (end int) {
	least, unit, log := headOf(data, at)
	if at += 2; log == 0 {
		for i := range sizes {
			sizes[i] = uint16(least)
		}
		return 8 * at
	}
	at += sumBytes(len(sizes) << log)
	end = 8*at + (len(sizes)<<log+7)&^7
	for width, mask := 1<<log, laneMasks[log][4]; len(sizes) > 0; at += 8 {
		codes, some := word(data, at), sizes[:min(len(sizes), 64>>log)]
		for i := range some {
			some[i], codes = uint16(least+unit*int(codes&mask)), codes>>(width&15)
		}
		sizes = sizes[len(some):]
	}
	return end
}

// AppendDirectory appends one for some sizes, of which none is over MaxSize and whose sum is at most MaxTotal. It rounds them
// up to those that it has, but for zeros.
func AppendDirectory(dst []byte, sizes []uint16) []byte {
	n, least, most, sum := len(sizes), maxLeast, 0, 0
	for _, size := range sizes {
		least, most, sum = min(least, int(size)), max(most, int(size)), sum+int(size)
	}
	// The waste is in half bits: that of the codes and sums, and on average half a unit less one for each field.
	log, unit, waste := uint(0), 1, 2*(most*n-sum)
	if most > maxLeast || least == 0 && most > 0 {
		waste = math.MaxInt
	}
	for tried := uint(1); tried <= 3; tried++ {
		step := max((most-least-1)/int(laneMasks[tried][4]), sum/(math.MaxUint16-n)) + 1
		if wasted := codeWaste[tried]*n + n*(step-1); step <= maxUnit && wasted < waste {
			log, unit, waste = tried, step, wasted
		}
	}
	if log == 0 {
		for i := range sizes {
			sizes[i] = uint16(most)
		}
		return binary.LittleEndian.AppendUint16(dst, uint16(most))
	}
	return appendCodes(binary.LittleEndian.AppendUint16(dst, uint16(int(log)<<13|(unit-1)<<7|least)), sizes, least, unit, log)
}

// codeWaste is the half bits that a code counts as. Those of eight bits count more, as a Finder cannot read them.
var codeWaste = [4]int{1: 5, 2: 10, 3: 32}

func appendCodes(dst []byte, sizes []uint16, least, unit int, log uint) []byte {
	sums, at := len(dst), len(dst)+sumBytes(len(sizes)<<log)
	end := at + (len(sizes)<<log+7)>>3
	dst = withRoom(dst, end+8-len(dst))
	inverse := 1<<32/uint64(unit) + 1 // which divides any size exactly
	for sum := uint64(0); ; sums, at = sums+2, at+8 {
		some, codes := sizes[:min(len(sizes), 64>>log)], uint64(0)
		for i, size := range some {
			code := uint64(int(size)-least+unit-1) * inverse >> 32
			some[i], sum, codes = uint16(least+unit*int(code)), sum+code, codes|code<<(i<<(log&3)&63)
		}
		binary.LittleEndian.PutUint64(dst[at:], codes)
		if sizes = sizes[len(some):]; len(sizes) == 0 {
			return dst[:end]
		}
		binary.LittleEndian.PutUint16(dst[sums:], uint16(sum))
	}
}

// FieldWriter is a place in a buffer. Its methods return the place after what they write, so that it stays in registers.
type FieldWriter struct {
	bit     int
	pending uint64 // the bits of the last byte
}

// WriteFields returns a buffer with room for so many bits after dst, and the place for the first.
func WriteFields(dst []byte, bits int) ([]byte, FieldWriter) {
	return withRoom(dst, bits/8+16), FieldWriter{bit: 8 * len(dst)}
}

// Short writes a field of up to ShortField bits, which must hold x.
func (w FieldWriter) Short(buffer []byte, x uint64, size int) FieldWriter {
	all, at := w.pending|x<<(w.bit&7), w.bit>>3
	binary.LittleEndian.PutUint64(buffer[at:at+8], all)
	return FieldWriter{w.bit + size, all >> ((w.bit&7 + size) & 56)}
}

// Long writes a field of any size, which must hold x.
func (w FieldWriter) Long(buffer []byte, x uint64, size int) FieldWriter {
	for ; size > ShortField; x, size = x>>32, size-32 {
		w = w.Short(buffer, x&(1<<32-1), 32)
	}
	return w.Short(buffer, x, size)
}

// All writes fields of one size.
func (w FieldWriter) All(buffer []byte, all []uint64, size int) FieldWriter {
	for _, x := range all {
		if size <= ShortField {
			w = w.Short(buffer, x, size)
		} else {
			w = w.Long(buffer, x, size)
		}
	}
	return w
}

// End returns the buffer up to the place.
func (w FieldWriter) End(buffer []byte) []byte { return buffer[:(w.bit+7)>>3] }

// AppendNumbers appends at least one. The nearer they are to zero, the fewer bytes they take.
func AppendNumbers(dst []byte, x []int64) []byte {
	var buffer [128]uint16
	sizes := slices.Grow(buffer[:0], len(x))[:len(x)]
	for i, n := range x {
		sizes[i] = uint16(SignedSize(vector.Zigzag(n)))
	}
	dst, out := WriteFields(AppendDirectory(dst, sizes), len(x)*(64+maxUnit))
	for i, n := range x {
		out = out.Long(dst, vector.Zigzag(n), int(sizes[i]))
	}
	return out.End(dst)
}

// Number returns one of the n at data[at].
func Number(data []byte, at, n, i int) int64 {
	before, size, end := Find(data, at, n, i)
	return Signed(data, end+before, size)
}

// ReadNumbers fills x from the numbers at data[at], which are as many.
func ReadNumbers(x []int64, data []byte, at int) {
	if size, end, ok := Even(data[min(at, len(data)-2):]); ok && size <= ShortField {
		for i := range x {
			x[i] = vector.Unzigzag(Short(data, 8*at+end+i*size, size))
		}
		return
	}
	var buffer [128]uint16
	sizes := slices.Grow(buffer[:0], len(x))[:len(x)]
	bit := ReadSizes(sizes, data, at)
	for i, size := range sizes {
		if size <= ShortField {
			x[i] = vector.Unzigzag(Short(data, bit, int(size)))
		} else {
			x[i] = Signed(data, bit, int(size))
		}
		bit += int(size)
	}
}
