package chartjson

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// Numbers are written eight digits at a time, and a store may run past the number's end. room is the space that
// one needs.
type room = [64]byte

// maxNumberBytes is the length of the longest number, with its comma.
const maxNumberBytes = len("-0.00000012345678901234567,")

const zeros = 0x3030303030303030 // "00000000"

// eightDigits returns the digits of n < 1e8 as bytes 0 to 9, the most significant in the lowest byte.
func eightDigits(n uint64) uint64 {
	top := n * 109951163 >> 40 // n / 10,000
	w := top | (n-top*10000)<<32
	top = w * 10486 >> 20 & 0x7f0000007f // each half / 100
	w = top | (w-top*100)<<16
	top = w * 103 >> 10 & 0x000f000f000f000f // each quarter / 10
	return top | (w-top*10)<<8
}

func put(out []byte, text uint64) { binary.LittleEndian.PutUint64(out, text) }

// appendTimes appends each time and a comma.
func appendTimes(dst []byte, times []int64) []byte {
	at := len(dst)
	dst = slices.Grow(dst, len(times)*maxNumberBytes+len(room{}))
	dst = dst[:cap(dst)]
	// Times after September 2001 have 19 digits. The first three change every 116 days, and on a regular
	// series the last eight never do.
	var base, head, tail uint64 = 1e18, '1' | '0'<<8 | '0'<<16, 0
	var tailText uint64 = zeros
	for _, t := range times {
		if t < 1e18 {
			at = len(append(strconv.AppendInt(dst[:at], t, 10), ','))
			continue
		}
		if uint64(t)-base >= 1e16 {
			base, head = uint64(t)/1e16*1e16, (eightDigits(uint64(t)/1e16)|zeros)>>40
		}
		rest := uint64(t) - base
		middle := rest / 1e8
		if rest -= middle * 1e8; rest != tail {
			tail, tailText = rest, eightDigits(rest)|zeros
		}
		out := (*[20]byte)(dst[at:])
		put(out[:], head)
		put(out[3:], eightDigits(middle)|zeros)
		put(out[11:], tailText)
		out[19] = ','
		at += len(out)
	}
	return dst[:at]
}

var tenTo = [8]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7}

// appendValues appends each finite value, in the fewest digits that read back as the same bits, and a comma.
func appendValues(dst []byte, values []float64) []byte {
	at := len(dst)
	dst = slices.Grow(dst, len(values)*maxNumberBytes+len(room{}))
	dst = dst[:cap(dst)]
	table := powers()
	decimals := 0 // a guess from earlier values: a sensor keeps its resolution
	for _, v := range values {
		raw := math.Float64bits(v)
		dst[at] = '-'
		at += int(raw >> 63)
		out := (*room)(dst[at:])
		v = math.Abs(v)
		// No two decimals of up to 15 digits read as the same float, so one that reads back is the shortest.
		n := int64(min(v*tenTo[decimals&7]+0.5, 1e8))
		switch {
		case raw == 1<<63:
			at += copy(out[:], "0.0")
		case float64(n)/tenTo[decimals&7] == v && n < 1e8:
			at += putShort(out, uint64(n), decimals)
		default:
			digits, exponent := table.shortest(raw &^ (1 << 63))
			size, used := putLong(out, digits, exponent)
			if at += size; size <= 9 && used < len(tenTo) {
				decimals = used
			}
		}
		dst[at] = ','
		at++
	}
	return dst[:at]
}

// putShort writes n / 10^decimals, for n < 1e8 and decimals < 8, and returns its length.
func putShort(out *room, n uint64, decimals int) int {
	w := eightDigits(n)
	leading := bits.TrailingZeros64(w|1<<(8*(7-decimals)&63)) / 8
	whole := (8 - decimals - leading) & 15
	fraction := w >> (8 * (7 - decimals) & 63) >> 8
	put(out[:], (w|zeros)>>(8*leading&63))
	put(out[whole:], (fraction|zeros)<<8|'.')
	return whole + (bits.Len64(fraction<<8)+7)/8
}

// putLong writes digits × 10^exponent, for 0 < digits < 1e17, and returns its length and its number of decimals.
// Large numbers get an exponent, since some JSON readers take a number without one for an exact integer.
func putLong(out *room, digits uint64, exponent int) (size, decimals int) {
	for digits < 1e15 { // subnormal
		digits, exponent = digits*10, exponent-1
	}
	short := bit(digits < 1e16)
	digits, exponent = digits*(1+9*short), exponent-int(short)
	first, top := digits/1e16, digits/1e8
	a, b := eightDigits(top-first*1e8), eightDigits(digits-top*1e8)
	count := 9 + (bits.Len64(b)+7)/8
	if b == 0 {
		count = 1 + (bits.Len64(a)+7)/8
	}
	a, b = a|zeros, b|zeros
	point := 17 + exponent // how many digits precede the decimal point
	if point > 15 || point < -6 {
		out[0], out[1] = '0'+byte(first), '.'
		put(out[2:], a)
		put(out[10:], b)
		size = count + int(bit(count > 1))
		out[size] = 'e'
		return len(strconv.AppendInt(out[:size+1], int64(point-1), 10)), math.MaxInt
	}
	if point <= 0 {
		put(out[:], zeros&^0xff00|'.'<<8)
		start := 2 - point
		out[start] = '0' + byte(first)
		put(out[start+1:], a)
		put(out[start+9:], b)
		return start + count, count - point
	}
	// Write all digits, and then those after the point again, one place later.
	out[0] = '0' + byte(first)
	put(out[1:], a)
	put(out[9:], b)
	out[point] = '.'
	if skip := uint(8 * (point - 1)); skip < 64 {
		put(out[point+1:], a>>skip)
		put(out[10:], b)
	} else {
		put(out[point+1:], b>>(skip-64))
	}
	if count <= point {
		return point, 0
	}
	return count + 1, count - point
}
