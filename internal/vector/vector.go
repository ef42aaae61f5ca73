// Package vector holds the inner loops of decoding and sampling. Each has a portable version, which
// defines it, and versions in assembly for processors that have AVX2 or AVX-512.
package vector

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

const (
	// Lanes is the unit in which Unpack and Decimals write: dst needs the capacity for a multiple of it.
	Lanes = 8
	// Overread is how many bytes Unpack may load, and ignore, after the packed bits.
	Overread = 128
	// MaxDigits is the most decimal places that Decimals takes.
	MaxDigits = 15
	// MaxLen is the most points that Moments and Farthest.Find take.
	MaxLen = 2048
	// Scale multiplies every value before arithmetic, so that no sum or product can overflow.
	Scale = 0x1p-80
	// ScaleBits is the base 2 logarithm of Scale.
	ScaleBits = -80
)

// Bits views values as their IEEE 754 bits.
func Bits(v []float64) []int64 {
	return unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(v))), cap(v))[:len(v)] //nolint:gosec // same size, no pointers
}

// Packing describes integers that lie near a line: number i is Base + Step*i + Unit*field(i), modulo
// 2^64. Fields are Width bits each, lowest bit first.
type Packing struct {
	Base, Step, Unit int64
	Width            int
}

// ValidWidth rounds up to a width that Unpack takes: one whose fields never straddle nine bytes.
func ValidWidth(width int) int {
	if width > 56 {
		return 64
	}
	return width
}

// Size returns the bytes that n fields take.
func (p *Packing) Size(n int) int { return (n*p.Width + 7) / 8 }

func unpackGo(dst []int64, src []byte, p *Packing) {
	mask, line := uint64(1)<<p.Width-1, p.Base
	for i := range dst {
		bit := uint(i * p.Width)
		dst[i] = line + p.Unit*int64(binary.LittleEndian.Uint64(src[bit/8:])>>(bit%8)&mask)
		line += p.Step
	}
}

func decimalsGo(v []float64, digits int) {
	divisor := math.Pow10(digits)
	for i, k := range Bits(v) {
		v[i] = float64(k) / divisor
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

func extremesGo(v []float64) (low, high int) {
	least, most := v[0], v[0]
	for i, x := range v {
		if x < least {
			least, low = x, i
		}
		if x > most {
			most, high = x, i
		}
	}
	return low, high
}

// Line passes through (T, V), with V and Slope scaled.
type Line struct {
	T        int64
	V, Slope float64
}

// Since returns t-origin after one rounding, even where an int64 cannot hold it.
func Since(t, origin int64) float64 {
	d := t - origin
	if (t^origin)&(t^d) >= 0 {
		return float64(d)
	}
	return float64(t>>32-origin>>32)*0x1p32 + float64(t&math.MaxUint32-origin&math.MaxUint32)
}

// Farthest finds the points that lie farthest from a line, measured vertically.
type Farthest struct {
	Dist  [MaxLen]float64     // each point's scaled distance
	Marks [MaxLen / 64]uint64 // a bit for each point that is near the farthest
}

// Keep is the share of the greatest distance from which Find measures its margin.
const Keep = 1 - 0x1p-47

func (f *Farthest) findGo(t []int64, v []float64, l *Line, margin float64) (top float64) {
	var topBits uint64 // which order as the distances do, without a branch
	for i, x := range v[:len(t)] {
		f.Dist[i] = math.Abs(x*Scale - l.V - l.Slope*Since(t[i], l.T))
		topBits = max(topBits, math.Float64bits(f.Dist[i]))
	}
	top = math.Float64frombits(topBits)
	limit := top*Keep - margin
	clear(f.Marks[:(len(t)+63)/64])
	for i, d := range f.Dist[:len(t)] {
		if d >= limit {
			f.Marks[i/64] |= 1 << (i % 64)
		}
	}
	return top
}

// Marked returns how many of the first n points are marked, and the first and last of them.
func (f *Farthest) Marked(n int) (count, first, last int) {
	first = n - 1
	for w, word := range f.Marks[:(n+63)/64] {
		some := -int((word | -word) >> 63) // all ones if any bit is set
		count += bits.OnesCount64(word)
		first = min(first, (w*64+bits.TrailingZeros64(word))|MaxLen&^some)
		last = max(last, (w*64+bits.Len64(word)-1)&some)
	}
	return count, first, last
}
