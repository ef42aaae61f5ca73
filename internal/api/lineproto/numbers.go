package lineproto

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"strconv"
	"time"
	"unsafe"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// maxDigits always fit in a uint64.
const maxDigits = 19

var powersOfTen, powersOfFive = func() (tens [maxDigits + 1]float64, fives [maxDigits + 1]uint64) {
	tens[0], fives[0] = 1, 1
	for i := 1; i <= maxDigits; i++ {
		tens[i], fives[i] = 10*tens[i-1], 5*fives[i-1]
	}
	return tens, fives
}()

// quotient returns the float64 nearest mantissa / 10^decimals.
func quotient(mantissa uint64, decimals int) float64 {
	if mantissa < 1<<53 { // both numbers are exact, so one division rounds correctly
		return float64(int64(mantissa)) / powersOfTen[decimals]
	}
	return longQuotient(mantissa, decimals)
}

func longQuotient(mantissa uint64, decimals int) float64 {
	// Dividing by the power of five gives at least 62 bits. The last notes any remainder, which breaks a false tie.
	five := powersOfFive[decimals]
	up, down := bits.LeadingZeros64(mantissa), bits.LeadingZeros64(five)
	q, remainder := bits.Div64(mantissa<<up>>2, mantissa<<up<<62, five<<down)
	return float64(int64(q|min(remainder, 1))) * math.Float64frombits(uint64(1023-62-up+down-decimals)<<52)
}

// readDigits adds the digits from line[at] on to a number, which may overflow, and returns the place after them.
func readDigits(line []byte, at int, n uint64) (uint64, int) {
	for ; at+8 <= len(line); at += 8 {
		w := binary.LittleEndian.Uint64(line[at:]) ^ '0'*ones
		if others := (w | (w + 6*ones)) & (0xf0 * ones); others != 0 {
			count := bits.TrailingZeros64(others) / 8
			return n*(powersOfFive[count]<<count) + eightDigits(w<<(64-8*count)), at + count
		}
		n = 1e8*n + eightDigits(w)
	}
	for ; at < len(line) && line[at]-'0' <= 9; at++ {
		n = 10*n + uint64(line[at]-'0')
	}
	return n, at
}

const ones = 0x0101010101010101

// eightDigits takes a digit in each byte, the first in the lowest.
func eightDigits(w uint64) uint64 {
	w = (10*w + w>>8) & 0x00ff00ff00ff00ff
	w = (100*w + w>>16) & 0x0000ffff0000ffff
	return (1e4*w + w>>32) & 0xffffffff
}

// digitsAt returns eight bytes as digits, and how many of them are, from the first on.
func digitsAt(text *[startBytes]byte, at int) (digits uint64, count int) {
	digits = binary.LittleEndian.Uint64(text[at:]) ^ '0'*ones
	return digits, bits.TrailingZeros64((digits|(digits+6*ones))&(0xf0*ones)) / 8
}

// leading returns the number that the first count digits make.
func leading(digits uint64, count int) uint64 {
	return eightDigits(digits << (uint(32-4*count) & 63) << (uint(32-4*count) & 63))
}

// readValue reads the unquoted value at line[start], and returns the place after it. A reason means it is refused.
//
// A fleet's values come in all lengths and in no order, so the usual ones are read with few branches.
func readValue(line []byte, start int) (float64, int, batch.Reason) {
	if len(line)-start < 1 || cap(line)-start < startBytes {
		return readAnyValue(line, start)
	}
	text := (*[startBytes]byte)(line[start : start+startBytes])
	sign := 0
	if text[0] == '-' {
		sign = 1
	}
	digits, whole := digitsAt(text, sign)
	mantissa, at, decimals := leading(digits, whole), sign+whole, 0
	var v float64
	if text[at&15] == '.' {
		digits, decimals = digitsAt(text, at&15+1)
		mantissa = mantissa*wholeTens[decimals&15] + leading(digits, decimals)
		if decimals < 8 {
			v = float64(int64(mantissa)) / powersOfTen[decimals]
		} else {
			digits, more := digitsAt(text, at&15+9)
			mantissa, decimals = mantissa*wholeTens[more&15]+leading(digits, more), 8+more
			v = longQuotient(mantissa, decimals)
		}
		at += 1 + decimals
	} else {
		v = float64(int64(mantissa))
		if text[at&15] == 'i' && (mantissa != 0 || sign == 0) {
			at++
		}
	}
	at += start
	if whole == 0 || whole+decimals > maxDigits || at > len(line) || !endsValue(line, at) {
		return readAnyValue(line, start)
	}
	return math.Float64frombits(math.Float64bits(v) | uint64(sign)<<63), at, ""
}

var wholeTens = [16]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

func readAnyValue(line []byte, start int) (float64, int, batch.Reason) {
	first, sign := start, uint64(0)
	if first < len(line) && line[first] == '-' {
		first, sign = first+1, 1<<63
	}
	mantissa, at := readDigits(line, first, 0)
	digits, decimals := at-first, 0
	if at < len(line) && line[at] == '.' {
		first = at + 1
		mantissa, at = readDigits(line, first, mantissa)
		decimals = at - first
		digits += decimals
	} else if at < len(line) && line[at] == 'i' && mantissa != 0 && mantissa < 1<<53 {
		at++
	}
	plain := digits > 0 && endsValue(line, at)
	if plain && digits <= maxDigits {
		return math.Float64frombits(math.Float64bits(quotient(mantissa, decimals)) | sign), at, ""
	}
	for !endsValue(line, at) {
		at++
	}
	v, reason := parseValue(line[start:at], plain)
	return v, at, reason
}

// typeOf takes the last byte of a sound value.
func typeOf(last byte) (t series.Type) {
	if last == 'i' || last == 'u' {
		t = series.Integer
	}
	return t
}

func endsValue(line []byte, at int) bool {
	return at == len(line) || line[at] == ',' || line[at] == ' '
}

// parseValue reads any unquoted value. If plain is set, it is known to have none of Go's other number forms.
func parseValue(text []byte, plain bool) (float64, batch.Reason) {
	switch string(text) {
	case "":
		return 0, batch.Syntax
	case "t", "T", "true", "True", "TRUE":
		return 1, ""
	case "f", "F", "false", "False", "FALSE":
		return 0, ""
	}
	if suffix := text[len(text)-1]; suffix == 'i' || suffix == 'u' {
		return parseInteger(text[:len(text)-1], suffix == 'i')
	}
	v, err := parseFloat(view(text))
	switch {
	case math.IsNaN(v) || math.IsInf(v, 0):
		return 0, batch.NonFinite
	case err != nil || !plain && (text[0] == '+' || bytes.ContainsAny(text, "xX_")):
		return 0, batch.Syntax
	default:
		return v, ""
	}
}

func parseInteger(text []byte, signed bool) (float64, batch.Reason) {
	negative := signed && len(text) > 0 && text[0] == '-'
	if negative {
		text = text[1:]
	}
	n, err := strconv.ParseUint(view(text), 10, 64)
	switch {
	case errors.Is(err, strconv.ErrSyntax):
		return 0, batch.Syntax
	case err != nil || bits.Len64(n)-bits.TrailingZeros64(n) > 53:
		return 0, batch.InexactInteger
	case negative && n != 0:
		return -float64(n), ""
	default:
		return float64(n), ""
	}
}

// view lends text to strconv, which keeps no reference to its argument.
func view(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

// clock reads timestamps.
type clock struct {
	now, unit, lowest, highest int64
	plainLow, plainHigh        int64
	auto                       bool
}

func (c *clock) reset(precision time.Duration, now int64) {
	c.now, c.auto = now, precision == AutoPrecision
	c.setUnit(max(int64(precision), 1))
}

func (c *clock) setUnit(unit int64) {
	c.unit, c.lowest, c.highest = unit, math.MinInt64/unit, batch.MaxTime/unit
	c.plainLow, c.plainHigh = c.plainRange()
}

// plainRange returns timestamps that need only be multiplied by the present unit.
func (c *clock) plainRange() (low, high int64) {
	if !c.auto {
		return 0, c.highest
	}
	end := autoLimit * (int64(time.Second) / c.unit)
	if c.unit < int64(time.Second) {
		low = end / 1000
	}
	return low, min(end-1, c.highest)
}

const autoLimit = 5e9 // seconds

// unitOf returns the coarsest of s, ms, µs and ns in which t is within five billion seconds of the epoch.
func unitOf(t int64) int64 {
	unit := int64(time.Second)
	for limit := int64(autoLimit); unit > 1 && (t >= limit || t <= -limit); limit *= 1000 {
		unit /= 1000
	}
	return unit
}

// read returns the time in the text that follows the fields.
func (c *clock) read(text []byte) (int64, error) {
	t, ok := usualTime(text)
	if !ok {
		return c.readAny(text)
	}
	return c.scale(t)
}

// usualTime reads a space, and then from 9 to 19 digits that fit in an int64.
func usualTime(text []byte) (int64, bool) {
	n := len(text) - 1
	if n <= 8 || n > maxDigits || text[0] != ' ' {
		return 0, false
	}
	var t, others uint64
	add := func(digits uint64) { t, others = 1e8*t+eightDigits(digits), others|digits|(digits+6*ones) }
	add((binary.LittleEndian.Uint64(text[1:]) ^ '0'*ones) << (-8 * n & 63))
	if n > 16 {
		add(binary.LittleEndian.Uint64(text[len(text)-16:]) ^ '0'*ones)
	}
	add(binary.LittleEndian.Uint64(text[len(text)-8:]) ^ '0'*ones)
	return int64(t), others&(0xf0*ones) == 0 && t <= math.MaxInt64
}

func (c *clock) readAny(text []byte) (int64, error) {
	text = text[skipBlanks(text, 0):]
	for len(text) > 0 && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	if len(text) == 0 {
		return c.now, nil
	}
	t, err := strconv.ParseInt(view(text), 10, 64)
	if errors.Is(err, strconv.ErrRange) {
		return 0, errTimeOverflow
	} else if err != nil || text[0] == '+' {
		return 0, errTimestamp
	}
	return c.scale(t)
}

func (c *clock) scale(t int64) (int64, error) {
	if c.auto && unitOf(t) != c.unit {
		c.setUnit(unitOf(t))
	}
	if t < c.lowest || t > c.highest {
		return 0, errTimeOverflow
	}
	return t * c.unit, nil
}
