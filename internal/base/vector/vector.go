// Package vector holds the inner loops of decoding and sampling. Each has a portable version, which
// defines it, and versions in assembly for processors that have AVX2 or AVX-512.
package vector

import (
	"encoding/binary"
	"math"
	"unsafe"
)

const (
	// Lanes is the unit in which Unpack writes: dst needs the capacity for a multiple of it.
	Lanes = 8
	// Overread is how many bytes Unpack may load, and ignore, after the packed bits.
	Overread = 128
	// MaxDigits is the most decimal places that a Packing may have.
	MaxDigits = 15
	// MaxLen is the most points that Moments and Farthest.Find take.
	MaxLen = 2048
	// Scale multiplies every value before arithmetic, so that no sum or product can overflow.
	Scale = 0x1p-80
	// longestAVX2 bounds the integers that AVX2 can turn into floats.
	longestAVX2 = 1 << 51
	// ScaleBits is the base 2 logarithm of Scale.
	ScaleBits = -80
)

// Bits views values as their IEEE 754 bits.
func Bits(v []float64) []int64 {
	return unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(v))), cap(v))[:len(v)] //nolint:gosec // same size, no pointers
}

// Values is the reverse of Bits.
func Values(bits []int64) []float64 {
	return unsafe.Slice((*float64)(unsafe.Pointer(unsafe.SliceData(bits))), cap(bits))[:len(bits)] //nolint:gosec // same size, no pointers
}

// Packing describes integers that lie near a line: number i is Base + Step*i + Unit*field(i), modulo
// 2^64. Fields are Width bits each, lowest bit first.
type Packing struct {
	Base, Step, Unit int64
	Width            int
	// If Decimal, Unpack replaces each number k, which is below 2^51 in magnitude, by the bits of the
	// float64 nearest k/10^Digits.
	Decimal bool
	Digits  uint8
	// Ahead is bytes for Unpack to prefetch as it goes. Asking for them all at once would stall.
	Ahead []byte
}

// ValidWidth rounds up to a width that Unpack takes: one whose fields never straddle nine bytes.
func ValidWidth(width int) int {
	if width > 56 {
		return 64
	}
	return width
}

// IsModest reports whether no number of a short column with 32-bit fields can wrap.
func IsModest(base, step, unit int64) bool {
	return uint64(base+1<<50)>>51|uint64(step+1<<50)>>51|uint64(unit-1)>>30 == 0
}

// Size returns the bytes that n fields take.
func (p *Packing) Size(n int) int { return (n*p.Width + 7) >> 3 }

func unpackGo(dst []int64, src []byte, p *Packing) {
	line, step, unit, width := p.Base, p.Step, p.Unit, uint(p.Width)
	if mask := uint64(1)<<width - 1; width == 0 {
		for i := range dst {
			dst[i], line = line, line+step
		}
	} else {
		var bit uint
		for i := range dst {
			field := binary.LittleEndian.Uint64(src[bit/8:bit/8+8]) >> (bit % 8) & mask
			dst[i], line, bit = line+unit*int64(field), line+step, bit+width
		}
	}
	p.divide(dst)
}

func (p *Packing) divide(dst []int64) {
	if divisor := math.Pow10(int(p.Digits)); p.Decimal {
		for i, k := range dst {
			dst[i] = int64(math.Float64bits(float64(k) / divisor))
		}
	}
}

func momentsGo(t []int64, v []float64) (sumT int64, sumV, sumAbs float64) {
	for i, x := range v[:len(t)] {
		sumT += t[i]
		sumV += x * Scale
		sumAbs += math.Abs(x * Scale)
	}
	return sumT, sumV, sumAbs
}

// extremesGo has no branch on a value, since in a few of them the extremes may lie anywhere. Inlined, it would get some.
//
//go:noinline
func extremesGo(v []float64) (low, high int) {
	least, most := int64(math.MaxInt64), int64(math.MinInt64)
	for i, value := range v {
		bits := int64(math.Float64bits(value))
		x := (bits&math.MaxInt64 ^ bits>>63) - bits>>63 // in the values' order, and the same for both zeros
		if x < least {
			least, low = x, i
		}
		if x > most {
			most, high = x, i
		}
	}
	return low, high
}
