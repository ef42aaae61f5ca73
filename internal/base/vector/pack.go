package vector

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Overwrite is how many bytes Pack may store, to no purpose, after the packed bits.
const Overwrite = 64

// shortest is the fewest numbers that are worth going to assembly for.
const shortest = 8

// Decimals sets dst[i] to the k for which v[i] is the float64 nearest k/power, rounded to float32 if narrow. It
// stops at the first value that has no such k below limit in magnitude, and returns how many it did. limit is at most 2^50.
func Decimals(dst []int64, v []float64, power float64, limit int64, narrow bool) int {
	i := 0
	dst = dst[:len(v)]
	if tier > Portable && len(v) >= shortest {
		i = decimalsAsm(dst, v, power, limit, narrow)
	}
	for ; i < len(v); i++ {
		k, back := Decimal(v[i], power, narrow)
		if !(math.Abs(k) < float64(limit)) {
			return i
		}
		if dst[i] = int64(k); math.Float64bits(back) != math.Float64bits(v[i]) {
			return i
		}
	}
	return len(v)
}

// Decimal returns the whole k that Decimals tries for x, and the value that it stands for.
func Decimal(x, power float64, narrow bool) (k, value float64) {
	k = float64(x*power) + 0x1.8p52 - 0x1.8p52
	if value = k / power; narrow {
		value = float64(float32(value))
	}
	return k, value
}

// Singles is like Decimals for values that a float32 holds. dst gets its bits.
func Singles(dst []int64, v []float64) int {
	i := 0
	dst = dst[:len(v)]
	if tier > Portable && len(v) >= shortest {
		i = singlesAsm(dst, v)
	}
	for ; i < len(v); i++ {
		x := v[i]
		if math.Float64bits(float64(float32(x))) != math.Float64bits(x) {
			return i
		}
		dst[i] = int64(math.Float32bits(float32(x)))
	}
	return len(v)
}

// Spread is the least and the greatest of some differences.
type Spread struct{ Low, High int64 }

// Spreads takes two or more numbers. It bounds how the later ones differ from the first, and from the one before.
func Spreads(x []int64) (offsets, steps Spread) {
	_ = x[1]
	if tier > Portable && len(x) >= shortest {
		offsets.Low, offsets.High, steps.Low, steps.High = spreadsAsm(x)
		return offsets, steps
	}
	low, high, lowStep, highStep := int64(math.MaxInt64), int64(math.MinInt64), int64(math.MaxInt64), int64(math.MinInt64)
	first, last := x[0], x[0]
	for _, y := range x[1:] {
		low, high = min(low, y-first), max(high, y-first)
		lowStep, highStep, last = min(lowStep, y-last), max(highStep, y-last), y
	}
	return Spread{low, high}, Spread{lowStep, highStep}
}

// Divisor divides exactly, with no division. It takes a number that is no multiple to more than any multiple's quotient.
type Divisor struct {
	odd, inverse uint64 // the unit's odd part, and its inverse modulo 2^64
	twos         int
}

// NewDivisor takes any unit but zero.
func NewDivisor(unit uint64) Divisor {
	twos := bits.TrailingZeros64(unit)
	odd := unit >> twos
	inverse := odd
	for range 5 { // Newton's method doubles the correct bits at each step
		inverse *= 2 - odd*inverse
	}
	return Divisor{odd, inverse, twos}
}

// Divide returns the quotient of a multiple.
func (d Divisor) Divide(x uint64) uint64 { return bits.RotateLeft64(x*d.inverse, -d.twos) }

// Fields says how Pack turns a difference into a field.
type Fields struct {
	Divisor
	Stepwise bool // the differences are from the number before, not from the first
	Low      int64
	Width    int // valid, and not zero
}

// Pack writes a field (difference - Low) / unit for each of two or more numbers but the first, as Unpack reads
// them. It returns the greatest field. If that is wider than Width, so is the result, and what it wrote is arbitrary.
func Pack(dst []byte, x []int64, f *Fields) (greatest uint64) {
	_, _ = x[1], dst[((len(x)-1)*f.Width+7)/8+Overwrite-1]
	if tier > Portable && len(x) >= shortest && f.Width < 64 {
		return packAsm(dst, x, f)
	}
	var pending uint64
	width, used, from := uint(f.Width), uint(0), x[0]
	for _, y := range x[1:] {
		field := f.Divide(uint64(y - from - f.Low))
		if f.Stepwise {
			from = y
		}
		greatest, pending = max(greatest, field), pending|field<<(used%64)
		used += width
		if used >= 64 {
			binary.LittleEndian.PutUint64(dst, pending)
			dst, used = dst[8:], used-64
			pending = field >> (width - used)
		}
	}
	binary.LittleEndian.PutUint64(dst, pending)
	return greatest
}
