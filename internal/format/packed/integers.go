package packed

import (
	"encoding/binary"
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// Whole is the Kind whose integers stand for themselves.
const Whole = decimal

// Value returns what an integer stands for.
func (k Kind) Value(integer int64) float64 {
	switch k {
	case double:
		return math.Float64frombits(uint64(integer))
	case single:
		return float64(math.Float32frombits(uint32(integer)))
	default:
		return float64(integer) / scales[k&lastKind]
	}
}

// Convert returns the integer that stands for the same value as one of another kind does, if there is one.
func (k Kind) Convert(integer int64, from Kind) (_ int64, ok bool) {
	const small = 1 << 31
	if more := k - from; from >= decimal && more < Kind(len(tens)) && uint64(integer+small) < 2*small {
		return integer * tens[more], true // both are exact as floats, and their quotients are one number
	}
	v := from.Value(integer)
	if k >= decimal && !(math.Abs(v)*scales[k&lastKind] < maxInteger) {
		return 0, false
	}
	integer = k.integer(v)
	return integer, math.Float64bits(k.Value(integer)) == math.Float64bits(v)
}

var tens = [...]int64{1, 1e1, 1e2, 1e3, 1e4}

// Outweighs reports whether a value of another kind takes over a byte more as one of this kind.
func (k Kind) Outweighs(other Kind) bool {
	return k == double && other != double || other >= decimal && k > other+2
}

// FirstInteger returns that of a block of values, which ValuesSize must have accepted, and the place after it.
func FirstInteger(src []byte) (k Kind, integer int64, next int) {
	switch k = Kind(src[0] & lastKind); k {
	case double:
		return k, int64(binary.LittleEndian.Uint64(src[1:])), 1 + 8
	case single:
		return k, int64(int32(binary.LittleEndian.Uint32(src[1:]))), 1 + 4
	default:
		zigzag, next := uvarint(src, 1)
		return k, vector.Unzigzag(zigzag), next
	}
}

// ReadIntegers fills x from such a block, and returns their kind.
func ReadIntegers(x []int64, src []byte) Kind {
	k, first, size := FirstInteger(src)
	x[0] = first
	width := widthOf(src[0] >> 4)
	for i := 1; i < len(x); i, size = i+1, size+int(width) {
		if x[i] = first + vector.Unzigzag(width.At(src, size)); k == single {
			x[i] = int64(int32(x[i]))
		}
	}
	return k
}
