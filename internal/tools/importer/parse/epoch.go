package parse

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Excel is the --epoch of spreadsheets' serial dates: local days since 1899-12-30.
const Excel = "excel"

// EpochDigits holds the power of ten that turns each unit into nanoseconds.
var EpochDigits = map[string]int{"s": 9, "ms": 6, "us": 3, "ns": 0}

// Counts that fall between these dates do so in only one unit, since the units are a thousand times apart.
const (
	EarliestLikely = 631152000  // 1990
	LatestLikely   = 4102444800 // 2100
)

// FirstInstant and LastInstant bound what nanoseconds in an int64 can count.
var FirstInstant, LastInstant = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)

// ErrOutOfRange continues a sentence that starts with a time beyond those.
var ErrOutOfRange = errors.New("lies outside the years 1678 to 2262")

// EpochRange is the evidence for the unit of a file's numeric times.
type EpochRange struct {
	Low, high         float64
	LowLine, highLine int
	Count             int
}

// Add takes in one time.
func (r *EpochRange) Add(v float64, line int) {
	if r.Count == 0 || v < r.Low {
		r.Low, r.LowLine = v, line
	}
	if r.Count == 0 || v > r.high {
		r.high, r.highLine = v, line
	}
	r.Count++
}

// likelyUnit returns the only unit that makes every count from low to high a likely date, or "".
func likelyUnit(low, high float64) string {
	for unit, digits := range EpochDigits {
		perSecond := math.Pow10(9 - digits)
		if low >= EarliestLikely*perSecond && high < LatestLikely*perSecond {
			return unit
		}
	}
	return ""
}

// IsLikelyEpoch reports whether a cell is a likely date in some unit.
func IsLikelyEpoch(cell string) bool {
	return IsPlain(cell) && likelyUnit(Float(cell), Float(cell)) != ""
}

// Unit returns the unit of the times, or asks for it.
func (r *EpochRange) Unit(place, choices string) (string, error) {
	if unit := likelyUnit(r.Low, r.high); unit != "" {
		return unit, nil
	}
	return "", fmt.Errorf("the times are numbers from %s (%s %d) to %s (%s %d), which are not dates between 1990 and 2100 in any one unit: "+
		"pass --epoch %s", strconv.FormatFloat(r.Low, 'f', -1, 64), place, r.LowLine,
		strconv.FormatFloat(r.high, 'f', -1, 64), place, r.highLine, choices)
}

// CheckOrigin fails if the times are those of this century in a well-known count from another year.
func (r *EpochRange) CheckOrigin(unit string) error {
	const ticksAt2100, ntpAt2000 = 662380416e9, 3155673600
	var other string
	switch {
	case unit == "ns" && r.high < ticksAt2100:
		other = ".NET ticks"
	case unit == "s" && r.Low >= ntpAt2000:
		other = "NTP's seconds since 1900"
	default:
		return nil
	}
	return fmt.Errorf("times like %.0f may be %s: convert those to dates, or pass --epoch %s if they count from 1970", r.Low, other, unit)
}

// Epoch turns a plain number into nanoseconds by moving its decimal mark, since a float64 would lose them.
func Epoch(s, unit string) (int64, error) {
	shift := EpochDigits[unit]
	if n, err := strconv.ParseInt(s, 10, 64); err == nil {
		scale := int64(math.Pow10(shift))
		if n > math.MaxInt64/scale || n < math.MinInt64/scale {
			return 0, ErrOutOfRange
		}
		return n * scale, nil
	}
	s, exponent, scientific := strings.Cut(strings.ToLower(strings.Replace(s, ",", ".", 1)), "e")
	integer, fraction, _ := strings.Cut(s, ".")
	if scientific {
		power, err := strconv.Atoi(exponent)
		if err != nil || power < -30 || power > 30 {
			return 0, ErrOutOfRange
		}
		if power > len(fraction) {
			return 0, errors.New("has lost its last digits to scientific notation")
		}
		shift += power
	}
	sign := integer[:skipSign(integer, 0)]
	digits := "0" + integer[len(sign):] + fraction
	shift -= len(fraction)
	if shift >= 0 {
		digits += strings.Repeat("0", shift)
	} else if kept := max(len(digits)+shift, 1); strings.Trim(digits[kept:], "0") == "" {
		digits = digits[:kept]
	} else {
		return 0, errors.New("is finer than a nanosecond")
	}
	n, err := strconv.ParseInt(sign+digits, 10, 64)
	if err != nil {
		return 0, ErrOutOfRange
	}
	return n, nil
}

// Spreadsheets' dates for 1950 and 2261.
const FirstLikelySerial, LastSerial = 18264, 132000

// Float returns the value of a plain number with either mark, or 0.
func Float(s string) float64 {
	if len(s) < len("18446744073709551615") && SkipDigits(s, 0) == len(s) { // as most counts of time are, which ParseFloat is slow at
		var n uint64
		for i := range len(s) {
			n = 10*n + uint64(s[i]-'0')
		}
		return float64(n)
	}
	v, _ := strconv.ParseFloat(strings.Replace(s, ",", ".", 1), 64) // an overflow is infinite, and in no unit's range
	return v
}

// Serial returns the clock's reading for a spreadsheet's date, to the millisecond as spreadsheets keep it.
func Serial(days float64) (time.Time, error) {
	const unixEpochDay = 25569
	if days < 0 || days > LastSerial {
		return time.Time{}, ErrOutOfRange
	}
	return time.UnixMilli(int64(math.Round((days - unixEpochDay) * 86400e3))).UTC(), nil
}

// CutSerial splits a spreadsheet's whole day from a time of day after it.
func CutSerial(s string) (days string, st Stamp, ok bool) {
	days, clock, ok := strings.Cut(s, " ")
	c := cursor{s: clock}
	return days, st, ok && len(days) == len("45400") && SkipDigits(days, 0) == len(days) && c.clock(&st) && c.done()
}

// DayClock spells a fraction of a day as a time of day, to the millisecond as spreadsheets keep it.
func DayClock(fraction float64) string {
	t, _ := Serial(fraction) // it is in range
	if clock := t.Format(time.TimeOnly + ".999"); fraction < 0.5 || !strings.HasPrefix(clock, "00") {
		return clock
	}
	return "24:00:00"
}
