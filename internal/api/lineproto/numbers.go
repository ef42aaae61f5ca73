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

// readValue reads the unquoted value at line[start], and returns the place after it. A reason means it is refused.
func readValue(line []byte, start int) (float64, int, batch.Reason) {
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
	v, err := strconv.ParseFloat(view(text), 64)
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

// clock reads timestamps. It remembers the last, which the next line often repeats.
type clock struct {
	now, unit, lowest, highest int64
	auto                       bool

	lastText []byte
	last     int64
}

func (c *clock) reset(precision time.Duration, now int64) {
	c.now, c.lastText, c.last = now, c.lastText[:0], now
	c.auto = precision == AutoPrecision
	c.setUnit(max(int64(precision), 1))
}

func (c *clock) setUnit(unit int64) {
	c.unit, c.lowest, c.highest = unit, math.MinInt64/unit, batch.MaxTime/unit
}

// unitOf returns the coarsest of s, ms, µs and ns in which t is within five billion seconds of the epoch.
func unitOf(t int64) int64 {
	unit := int64(time.Second)
	for limit := int64(5e9); unit > 1 && (t >= limit || t <= -limit); limit *= 1000 {
		unit /= 1000
	}
	return unit
}

// read returns the time in the text that follows the fields.
func (c *clock) read(text []byte) (int64, error) {
	if string(text) != string(c.lastText) {
		t, err := c.parse(text)
		if err != nil {
			return 0, err
		}
		c.lastText, c.last = append(c.lastText[:0], text...), t
	}
	return c.last, nil
}

func (c *clock) parse(text []byte) (int64, error) {
	text = text[skipBlanks(text, 0):]
	for len(text) > 0 && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	if len(text) == 0 {
		return c.now, nil
	}
	t, ok := parseDigits(text)
	if !ok {
		var err error
		t, err = strconv.ParseInt(view(text), 10, 64)
		if errors.Is(err, strconv.ErrRange) {
			return 0, errTimeOverflow
		} else if err != nil || text[0] == '+' {
			return 0, errTimestamp
		}
	}
	if c.auto {
		c.setUnit(unitOf(t))
	}
	if t < c.lowest || t > c.highest {
		return 0, errTimeOverflow
	}
	return t * c.unit, nil
}

// parseDigits reads a positive int64.
func parseDigits(text []byte) (int64, bool) {
	n, end := readDigits(text, 0, 0)
	return int64(n), end == len(text) && end <= maxDigits && n <= math.MaxInt64
}
