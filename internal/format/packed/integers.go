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

// ReadChanges fills v from zigzag fields of one size, each of which is an integer less the one before it.
func (k Kind) ReadChanges(v []float64, integer int64, data []byte, bit, size int) {
	if k < decimal || size > ShortField {
		for i := range v {
			integer += Signed(data, bit+i*size, size)
			v[i] = k.Value(integer)
		}
		return
	}
	scale, mask := scales[k&lastKind], uint64(1)<<(size&63)-1
	for i := range v {
		integer += vector.Unzigzag(word(data, bit>>3) >> (bit & 7) & mask)
		v[i], bit = float64(integer)/scale, bit+size
	}
}

// Convert returns the integer that stands for the same value as one of another kind does, if there is one.
func (k Kind) Convert(integer int64, from Kind) (_ int64, ok bool) {
	if scaled, ok := k.Scale(integer, from); ok {
		return scaled, true
	}
	if k == from {
		return integer, true
	}
	v := from.Value(integer)
	if k >= decimal && !(math.Abs(v)*scales[k&lastKind] < maxInteger) {
		return 0, false
	}
	integer = k.integer(v)
	return integer, math.Float64bits(k.Value(integer)) == math.Float64bits(v)
}

// Scale is a quick Convert, which fails unless the kinds are the same, or the integer only gains a few zeros. Both it and
// the result are then exact as floats, so their quotients are one number.
func (k Kind) Scale(integer int64, from Kind) (_ int64, ok bool) {
	f := &factors[k<<4|from&lastKind]
	return integer * f.factor, uint64(integer+1<<31) < f.limit
}

// factors has, for two kinds, what one's integers are multiplied by, and a limit for those once 2^31 is added.
var factors = func() (all [256]struct {
	factor int64
	limit  uint64
}) {
	for from := range Kind(lastKind + 1) {
		all[from<<4|from].factor, all[from<<4|from].limit = 1, math.MaxUint64
		for k, factor := from+1, int64(10); from >= decimal && k <= min(from+4, lastKind); k, factor = k+1, 10*factor {
			all[k<<4|from].factor, all[k<<4|from].limit = factor, 1<<32
		}
	}
	return all
}()

// Outweighs reports whether a value of another kind takes over a byte more as one of this kind.
func (k Kind) Outweighs(other Kind) bool {
	return k == double && other != double || other >= decimal && k > other+2
}

// ShortInteger is a quick FirstInteger, which needs four bytes of src, and fails unless that is a decimal of up to three.
func ShortInteger(src []byte) (k Kind, integer int64, ok bool) {
	w := binary.LittleEndian.Uint32(src)
	ends := ^w & 0x80808000
	x := w & (ends ^ (ends - 1))
	x = x>>8&0x7f | x>>9&(0x7f<<7) | x>>10&(0x7f<<14)
	return Kind(w & lastKind), int64(x>>1) ^ -int64(x&1), ends != 0 && w&(lastKind&^1) != 0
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
