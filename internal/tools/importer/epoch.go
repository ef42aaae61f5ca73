package importer

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// excel is the --epoch of spreadsheets' serial dates: local days since 1899-12-30.
const excel = "excel"

// epochDigits holds the power of ten that turns each unit into nanoseconds.
var epochDigits = map[string]int{"s": 9, "ms": 6, "us": 3, "ns": 0}

// Counts that fall between these dates do so in only one unit, since the units are a thousand times apart.
const (
	earliestLikely = 631152000  // 1990
	latestLikely   = 4102444800 // 2100
)

var errOutOfRange = errors.New("lies outside the years 1678 to 2262")

// epochRange is the evidence for the unit of a file's numeric times.
type epochRange struct {
	low, high         float64
	lowLine, highLine int
	count             int
}

func (r *epochRange) add(v float64, line int) {
	if r.count == 0 || v < r.low {
		r.low, r.lowLine = v, line
	}
	if r.count == 0 || v > r.high {
		r.high, r.highLine = v, line
	}
	r.count++
}

// likelyUnit returns the only unit that makes every count from low to high a likely date, or "".
func likelyUnit(low, high float64) string {
	for unit, digits := range epochDigits {
		perSecond := math.Pow10(9 - digits)
		if low >= earliestLikely*perSecond && high < latestLikely*perSecond {
			return unit
		}
	}
	return ""
}

func isLikelyEpoch(cell string) bool {
	return isPlainNumber(cell) && likelyUnit(plainFloat(cell), plainFloat(cell)) != ""
}

// unit returns the unit of the times, or asks for it.
func (r *epochRange) unit(place, choices string) (string, error) {
	if unit := likelyUnit(r.low, r.high); unit != "" {
		return unit, nil
	}
	return "", fmt.Errorf("the times are numbers from %s (%s %d) to %s (%s %d), which are not dates between 1990 and 2100 in any one unit: "+
		"pass --epoch %s", strconv.FormatFloat(r.low, 'f', -1, 64), place, r.lowLine,
		strconv.FormatFloat(r.high, 'f', -1, 64), place, r.highLine, choices)
}

// checkOrigin fails if the times are those of this century in a well-known count from another year.
func (r *epochRange) checkOrigin(unit string) error {
	const ticksAt2100, ntpAt2000 = 662380416e9, 3155673600
	var other string
	switch {
	case unit == "ns" && r.high < ticksAt2100:
		other = ".NET ticks"
	case unit == "s" && r.low >= ntpAt2000:
		other = "NTP's seconds since 1900"
	default:
		return nil
	}
	return fmt.Errorf("times like %.0f may be %s: convert those to dates, or pass --epoch %s if they count from 1970", r.low, other, unit)
}

// parseEpoch turns a plain number into nanoseconds by moving its decimal mark, since a float64 would lose them.
func parseEpoch(s, unit string) (int64, error) {
	shift := epochDigits[unit]
	if n, err := strconv.ParseInt(s, 10, 64); err == nil {
		scale := int64(math.Pow10(shift))
		if n > math.MaxInt64/scale || n < math.MinInt64/scale {
			return 0, errOutOfRange
		}
		return n * scale, nil
	}
	s, exponent, scientific := strings.Cut(strings.ToLower(strings.Replace(s, ",", ".", 1)), "e")
	integer, fraction, _ := strings.Cut(s, ".")
	if scientific {
		power, err := strconv.Atoi(exponent)
		if err != nil || power < -30 || power > 30 {
			return 0, errOutOfRange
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
		return 0, errOutOfRange
	}
	return n, nil
}

// Spreadsheets' dates for 1950 and 2261.
const firstLikelySerial, lastSerial = 18264, 132000

func plainFloat(s string) float64 {
	v, _ := strconv.ParseFloat(strings.Replace(s, ",", ".", 1), 64) // an overflow is infinite, and in no unit's range
	return v
}

// serialTime returns the clock's reading for a spreadsheet's date, to the millisecond as spreadsheets keep it.
func serialTime(days float64) (time.Time, error) {
	const unixEpochDay = 25569
	if days < 0 || days > lastSerial {
		return time.Time{}, errOutOfRange
	}
	return time.UnixMilli(int64(math.Round((days - unixEpochDay) * 86400e3))).UTC(), nil
}

// cutSerial splits a spreadsheet's whole day from a time of day after it.
func cutSerial(s string) (days string, st stamp, ok bool) {
	days, clock, ok := strings.Cut(s, " ")
	c := cursor{s: clock}
	return days, st, ok && len(days) == len("45400") && skipDigits(days, 0) == len(days) && c.clock(&st) && c.done()
}
