package packed

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/shardline/shardline/internal/base/vector"
)

// Kind says how integers stand for values. From decimal on, k stands for the float64 nearest k/10^(kind-decimal).
type Kind byte

const (
	double Kind = iota // the bits of a float64
	single             // of a float32
	decimal
	lastKind = 15
)

var scales = [lastKind + 1]float64{decimal: 1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13}

// Adding and taking away rounder leaves the nearest integer. Below maxInteger, a value that is a decimal of some
// kind is one of the next kind too.
const (
	rounder    = 0x1.8p52
	maxInteger = 0x1p46
)

func (k Kind) rounded(v float64) float64 { return float64(v*scales[k&lastKind]) + rounder - rounder }

// kindOf returns a kind that gives back every value bit for bit.
func kindOf(values []float64) Kind {
	other, last, sizeBits := single, decimal+2, uint64(0) // a longer decimal is rarely a float32, and no shorter than one
	for _, v := range values {
		if float64(float32(v)) != v {
			other, last = double, lastKind
		}
		sizeBits = max(sizeBits, math.Float64bits(v)&^(1<<63))
	}
	k, largest := decimal, math.Float64frombits(sizeBits)
	for _, v := range values {
		for math.Float64bits(k.rounded(v)/scales[k&lastKind]) != math.Float64bits(v) {
			k++
			if k > last || largest*scales[k&lastKind] >= maxInteger {
				return other
			}
		}
	}
	if largest < maxInteger {
		return k
	}
	return other
}

func (k Kind) integer(v float64) int64 {
	switch k {
	case double:
		return int64(math.Float64bits(v))
	case single:
		return int64(int32(math.Float32bits(float32(v))))
	default:
		return int64(k.rounded(v))
	}
}

// AppendValues appends blocks that hold the values, all but the last of them full.
func AppendValues(dst []byte, v []float64) []byte {
	for ; len(v) > BlockLen; v = v[BlockLen:] {
		dst = appendBlock(dst, v[:BlockLen])
	}
	return appendBlock(dst, v)
}

// toIntegers fills dst, and returns the kind. In a full block it first tries that of a few values, which is far quicker.
func toIntegers(dst []int64, values []float64) Kind {
	if len(values) == BlockLen {
		if k := kindOf(values[:8]); k >= decimal && vector.Decimals(dst, values, scales[k&lastKind], maxInteger, false) == BlockLen {
			return k
		}
	}
	k := kindOf(values)
	for i, v := range values {
		dst[i] = k.integer(v)
	}
	return k
}

func appendBlock(dst []byte, values []float64) []byte {
	at := len(dst)
	dst = withRoom(dst, 3+8+8*len(values))
	if len(values) == 1 {
		if k, integer := shortDecimal(values[0]); k != double {
			dst[at] = byte(k)
			return dst[:putUvarint(dst, at+1, vector.Zigzag(integer))]
		}
	}
	var buffer [9]int64
	fields := buffer[:0]
	if len(values) > len(buffer) {
		fields = make([]int64, 0, BlockLen)
	}
	k := toIntegers(fields[:len(values)], values)
	first, all := fields[:1][0], uint64(0)
	fields = fields[1:len(values)]
	for i, integer := range fields {
		change := integer - first
		if k == single {
			change = int64(int32(change)) // the reader keeps the low 32 bits of each sum
		}
		fields[i] = int64(vector.Zigzag(change))
		all |= vector.Zigzag(change)
	}
	width := WidthFor(all)
	dst[at] = byte(k) | width.code()<<4
	binary.LittleEndian.PutUint64(dst[at+1:], uint64(first))
	switch k {
	case double:
		at += 1 + 8
	case single:
		at += 1 + 4
	default:
		at = putUvarint(dst, at+1, vector.Zigzag(first))
	}
	for _, field := range fields {
		binary.LittleEndian.PutUint64(dst[at:], uint64(field))
		at += int(width)
	}
	return dst[:at]
}

// LoneRoom is what PutLone needs.
const LoneRoom = 3 + 8 + 8

// PutLone writes the block of one value at dst[at], and returns the place after it.
func PutLone(dst []byte, at int, v float64) (next int) {
	k, integer := shortDecimal(v)
	if k == double {
		return len(appendBlock(dst[:at], []float64{v}))
	}
	dst[at] = byte(k)
	return putUvarint(dst, at+1, vector.Zigzag(integer))
}

// shortDecimal is kindOf for the usual lone value, which has up to three decimals. For any other it returns double.
func shortDecimal(v float64) (Kind, int64) {
	k := decimal + 3
	integer := k.rounded(v)
	if math.Float64bits(integer/1e3) != math.Float64bits(v) || !(math.Abs(integer) < maxInteger) { // or NaN
		return double, 0
	}
	// Trailing zeros are hard to predict, so each step is a conditional move.
	n := int64(integer)
	short, tenth, hundredth, thousandth := n, n/10, n/100, n/1000
	zeros := 0
	if tenth*10 == n {
		short, zeros = tenth, 1
	}
	if hundredth*100 == n {
		short, zeros = hundredth, 2
	}
	if thousandth*1000 == n {
		short, zeros = thousandth, 3
	}
	return k - Kind(zeros), short
}

// ValuesSize returns the size of the block of n values that src begins with, or zero if it is cut short.
func ValuesSize(src []byte, n int) int {
	if len(src) < 1+8 {
		return lastValuesSize(src, n)
	}
	ends := ^binary.LittleEndian.Uint64(src[1:]) & 0x8080808080808080
	size := 2 + bits.TrailingZeros64(ends)/8
	switch k := Kind(src[0] & lastKind); {
	case k < decimal:
		size = 1 + 8>>k
	case ends == 0:
		_, size = uvarint(src, 1)
	}
	size += (n - 1) * int(widthOf(src[0]>>4))
	if size > len(src) {
		return 0
	}
	return size
}

// LoneSize is a quick ValuesSize for one value. It may return zero for a sound block too.
func LoneSize(src []byte) int {
	if len(src) < 1+8 {
		return 0
	}
	size := 2 + bits.TrailingZeros64(^binary.LittleEndian.Uint64(src[1:])&0x8080808080808080)>>3
	if k := Kind(src[0] & lastKind); k < decimal {
		size = 1 + 8>>k
	}
	if size > 1+8 {
		return 0
	}
	return size
}

func lastValuesSize(src []byte, n int) int {
	var padded [1 + 8]byte
	copy(padded[:], src)
	if size := ValuesSize(padded[:], n); size <= len(src) {
		return size
	}
	return 0
}

// ReadValues appends the n values of the blocks that src begins with. ValuesSize must have accepted each.
func ReadValues(dst []float64, src []byte, n int) []float64 {
	dst, v := extend(dst, n)
	for len(v) > 0 {
		block := v[:min(len(v), BlockLen)]
		src, v = src[ReadBlock(block, src):], v[len(block):]
	}
	return dst
}

// ReadBlock fills v from one block, which ValuesSize must have accepted, and returns its size.
func ReadBlock(v []float64, src []byte) (size int) {
	k, width := Kind(src[0]&lastKind), widthOf(src[0]>>4)
	w := int(width)
	switch k {
	case double:
		first := binary.LittleEndian.Uint64(src[1:])
		v[0], size = math.Float64frombits(first), 1+8
		for i := 1; i < len(v); i, size = i+1, size+w {
			v[i] = math.Float64frombits(first + uint64(vector.Unzigzag(width.At(src, size))))
		}
	case single:
		first := binary.LittleEndian.Uint32(src[1:])
		v[0], size = float64(math.Float32frombits(first)), 1+4
		for i := 1; i < len(v); i, size = i+1, size+w {
			v[i] = float64(math.Float32frombits(first + uint32(vector.Unzigzag(width.At(src, size)))))
		}
	default:
		var x uint64
		x, size = uvarint(src, 1)
		first, scale := vector.Unzigzag(x), scales[k]
		v[0] = float64(first) / scale
		for i := 1; i < len(v); i, size = i+1, size+w {
			v[i] = float64(first+vector.Unzigzag(width.At(src, size))) / scale
		}
	}
	return size
}
