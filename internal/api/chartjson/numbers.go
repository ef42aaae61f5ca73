package chartjson

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/shardline/shardline/internal/base/vector"
)

// Numbers are written eight digits at a time, and a store may run past the number's end. numberBuffer is the space that
// one needs.
type numberBuffer = [64]byte

// maxNumberBytes is the length of the longest number, with its comma.
const maxNumberBytes = len("-0.00000012345678901234567,")

const zeros = 0x3030303030303030 // "00000000"

// eight returns the text of n < 1e8, with leading zeros.
func (t *digitTable) eight(n uint64) uint64 {
	top := n * 109951163 >> 40 // n / 10,000
	return uint64(t.padded[top]) | uint64(t.padded[n-top*1e4])<<32
}

func put(out []byte, text uint64) { binary.LittleEndian.PutUint64(out, text) }

// appendTimes appends each time and a comma.
func appendTimes(dst []byte, times []int64) []byte {
	return appendNumbers(dst, times, vector.TimesText, appendTimesSingly)
}

// appendValues appends each finite value, in the fewest digits that read back as the same bits, and a comma.
func appendValues(dst []byte, values []float64) []byte {
	return appendNumbers(dst, values, vector.ValuesText, appendValuesSingly)
}

// appendNumbers writes singly those vectors of numbers that quickly does not take.
func appendNumbers[T any](dst []byte, numbers []T, quickly func([]byte, []T) (int, int), singly func([]byte, []T) []byte) []byte {
	if !vector.WritesText() {
		return singly(dst, numbers)
	}
	dst = slices.Grow(dst, len(numbers)*vector.TextBytes)
	for len(numbers) > 0 {
		done, bytes := quickly(dst[len(dst):cap(dst)], numbers)
		next := min(len(numbers), done+vector.TextLanes)
		dst, numbers = singly(dst[:len(dst)+bytes], numbers[done:next]), numbers[next:]
	}
	return dst
}

func appendTimesSingly(dst []byte, times []int64) []byte {
	at := len(dst)
	dst = slices.Grow(dst, len(times)*maxNumberBytes+len(numberBuffer{}))
	dst = dst[:cap(dst)]
	// Times after September 2001 have 19 digits. The first three change every 116 days, and on a regular
	// series the last eight never do.
	var base, head, tail uint64 = 1e18, '1' | '0'<<8 | '0'<<16, 0
	tailText, tables := uint64(zeros), digitTables()
	for _, t := range times {
		if t < 1e18 {
			at = len(append(strconv.AppendInt(dst[:at], t, 10), ','))
			continue
		}
		if uint64(t)-base >= 1e16 {
			base, head = uint64(t)/1e16*1e16, tables.whole[uint64(t)/1e16]
		}
		rest := uint64(t) - base
		middle := rest / 1e8
		rest -= middle * 1e8
		if rest != tail {
			tail, tailText = rest, tables.eight(rest)
		}
		out := (*[20]byte)(dst[at:])
		put(out[:], head)
		put(out[3:], tables.eight(middle))
		put(out[11:], tailText)
		out[19] = ','
		at += len(out)
	}
	return dst[:at]
}

func appendValuesSingly(dst []byte, values []float64) []byte {
	at := len(dst)
	dst = slices.Grow(dst, len(values)*maxNumberBytes+len(numberBuffer{}))
	dst = dst[:cap(dst)]
	tables, powers := digitTables(), powers()
	for _, v := range values {
		raw := math.Float64bits(v)
		dst[at] = '-'
		at += int(raw >> 63)
		out := (*numberBuffer)(dst[at:])
		v = math.Abs(v)
		// Most sensors give up to four decimals. No two decimals of up to 15 digits read as the same float, so
		// one that reads back is the shortest. Adding 2^52 rounds to an integer, and leaves it in the low bits.
		rounded := float64(v*1e4) + 1<<52
		n := math.Float64bits(rounded) - math.Float64bits(1<<52)
		switch {
		case n >= 1e12 || (rounded-1<<52)/1e4 != v:
			size := putLong(out, tables, powers, raw&^(1<<63))
			out[size] = ','
			at += size + 1
		case raw == 1<<63:
			at += copy(out[:], "0.0,")
		default:
			whole := uint32(n / 1e4)
			fraction := tables.fraction[n-uint64(whole)*1e4]
			var text, size uint64
			if whole < 1e4 {
				text = tables.whole[whole]
				size = text >> 56
			} else {
				text = tables.whole[whole/1e4]
				size = text>>56 + 4
				text = text&(1<<32-1) | uint64(tables.padded[whole%1e4])<<(text>>56*8&63)
			}
			put(out[:], text)
			put(out[size&15:], fraction)
			at += int(size + fraction>>56)
		}
	}
	return dst[:at]
}

// digitTable holds texts for the numbers below 10,000, first byte lowest. The 64-bit ones have their length in
// the top byte.
type digitTable struct {
	padded   [1e4]uint32 // "0250"
	whole    [1e4]uint64 // "250"
	fraction [1e4]uint64 // ".025,"
}

var digitTables = sync.OnceValue(func() *digitTable {
	pack := func(text string) uint64 {
		word := [8]byte{7: byte(len(text))}
		copy(word[:], text)
		return binary.LittleEndian.Uint64(word[:])
	}
	var t digitTable
	for n := range t.padded {
		padded := strconv.Itoa(1e4 + n)[1:]
		t.padded[n], t.whole[n] = uint32(pack(padded)), pack(strconv.Itoa(n))
		t.fraction[n] = pack(strings.TrimRight("."+padded, ".0") + ",")
	}
	return &t
})

// putLong writes any positive float, and returns its length. Large numbers get an exponent, since some JSON
// readers take a number without one for an exact integer.
func putLong(out *numberBuffer, tables *digitTable, powers *powerTable, floatBits uint64) (size int) {
	digits, exponent := powers.shortest(floatBits)
	for digits < 1e15 { // subnormal
		digits, exponent = digits*10, exponent-1
	}
	short := bit(digits < 1e16)
	digits, exponent = digits*(1+9*short), exponent-int(short)
	first, top := digits/1e16, digits/1e8
	a, b := tables.eight(top-first*1e8), tables.eight(digits-top*1e8)
	count := 9 + (bits.Len64(b^zeros)+7)/8
	if b == zeros {
		count = 1 + (bits.Len64(a^zeros)+7)/8
	}
	point := 17 + exponent // how many digits precede the decimal point
	if point > 15 || point < -6 {
		out[0], out[1] = '0'+byte(first), '.'
		put(out[2:], a)
		put(out[10:], b)
		size = count + int(bit(count > 1))
		out[size] = 'e'
		return len(strconv.AppendInt(out[:size+1], int64(point-1), 10))
	}
	if point <= 0 {
		put(out[:], zeros&^0xff00|'.'<<8)
		start := 2 - point
		out[start] = '0' + byte(first)
		put(out[start+1:], a)
		put(out[start+9:], b)
		return start + count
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
		return point
	}
	return count + 1
}
