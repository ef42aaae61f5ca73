package function

import (
	"cmp"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// unitLengths has the units that are shorter than a day, in microseconds.
var unitLengths = map[string]int64{
	"microsecond": 1, "millisecond": 1000, "second": value.MicrosPerSecond, "minute": value.MicrosPerMinute, "hour": value.MicrosPerHour,
}

// Unit returns the usual spelling of a unit of date_trunc or extract: singular and in lower case.
func Unit(spelled string) string {
	spelled = lower(spelled)
	switch singular := strings.TrimSuffix(spelled, "s"); singular {
	case "microsecond", "millisecond", "second", "minute", "hour", "day", "week", "month", "year", "decade":
		return singular
	}
	return spelled
}

func unknownUnit(unit string, of value.Type) error {
	return value.Unsupported("the unit %q for type %s", unit, of)
}

func (t table) addCalendar() {
	for _, of := range []value.Type{value.Timestamp, value.Timestamptz} {
		t.add("date_trunc", of, nil, value.Text, of).remembering(truncator(of)).stable(of == value.Timestamptz)
	}
	t.add("date_trunc", value.Timestamptz, nil, value.Text, value.Timestamptz, value.Text).remembering(truncator(value.Timestamptz))
	t.add("date_trunc", value.Interval, truncateSpan, value.Text, value.Interval)
	for _, of := range []value.Type{value.Date, value.Time, value.Timestamp, value.Timestamptz, value.Interval} {
		t.add("extract", value.Numeric, nil, value.Text, of).remembering(extractor(of, true)).stable(of == value.Timestamptz)
		t.add("date_part", value.Float8, nil, value.Text, of).remembering(extractor(of, false)).stable(of == value.Timestamptz)
	}
}

// Truncate is date_trunc of an instant, by a unit in its usual spelling.
// A unit within a day keeps the instant's own offset from UTC. A longer one begins at a local midnight.
func Truncate(unit string, instant int64, zone *time.Location) (_ int64, known bool) {
	local := toLocal(instant, zone)
	if length, ok := unitLengths[unit]; ok {
		_, into := value.FloorDivide(local, length)
		return instant - into, true
	}
	date := calendarOf(local)
	year, month, day := date.Date()
	switch unit {
	case "day":
	case "week":
		day -= (int(date.Weekday()) + 6) % 7
	case "month":
		day = 1
	case "quarter":
		month, day = month-(month-1)%3, 1
	case "year":
		month, day = 1, 1
	default:
		return 0, false
	}
	return fromLocal(midnight(year, month, day), zone), true
}

// stretch remembers a result for as long as a zone's clocks show the same unit, or day if the unit is longer, at the same offset.
type stretch struct {
	unit       string
	zone       *time.Location
	start, end int64
	result     value.Value
}

func (s *stretch) holds(unit string, instant int64, zone *time.Location) bool {
	return instant >= s.start && instant < s.end && zone == s.zone && unit == s.unit
}

func (s *stretch) set(unit string, instant int64, zone *time.Location, result value.Value) {
	length := cmp.Or(unitLengths[unit], value.MicrosPerDay)
	_, into := value.FloorDivide(toLocal(instant, zone), length)
	*s = stretch{unit, zone, instant - into, instant - into + length, result}
	from, to := time.UnixMicro(instant).In(zone).ZoneBounds()
	if !from.IsZero() {
		s.start = max(s.start, from.UnixMicro())
	}
	if !to.IsZero() {
		s.end = min(s.end, to.UnixMicro())
	}
}

func truncator(of value.Type) func() tree.Body {
	return func() tree.Body {
		var same stretch
		zoneNamed := lastResult(value.ParseZone)
		unitNamed := lastResult(func(s string) (string, error) { return Unit(s), nil })
		return func(s *value.Settings, a []value.Value) (_ value.Value, err error) {
			zone := zoneFor(of, s)
			if len(a) == 3 {
				if zone, err = zoneNamed(a[2].Text()); err != nil {
					return value.Null, err
				}
			}
			unit, _ := unitNamed(a[0].Text())
			if !same.holds(unit, a[1].Int(), zone) {
				start, known := Truncate(unit, a[1].Int(), zone)
				if !known {
					return value.Null, unknownUnit(unit, of)
				}
				v, err := newMoment(start, true)
				if err != nil {
					return v, err
				}
				same.set(unit, a[1].Int(), zone, v)
			}
			return same.result, nil
		}
	}
}

func truncateSpan(_ *value.Settings, a []value.Value) (value.Value, error) {
	unit, s := Unit(a[0].Text()), a[1].Interval()
	if length, ok := unitLengths[unit]; ok {
		s.Micros -= s.Micros % length
	} else if s.Micros = 0; unit != "day" {
		return value.Null, unknownUnit(unit, value.Interval)
	}
	return value.NewInterval(s), nil
}

// field is a part of a time: whole + micros × 10^-scale, where the scale is 0, 3 or 6.
type field struct {
	whole, micros int64
	scale         int32
}

func (f field) divisor() int64 { return [...]int64{0: 1, 3: 1e3, 6: 1e6}[f.scale] }

func extractor(of value.Type, asNumeric bool) func() tree.Body {
	if of == value.Date && !asNumeric {
		return func() tree.Body { // date_part takes a date for its midnight
			ofMidnight := extractor(value.Timestamp, false)()
			return func(s *value.Settings, a []value.Value) (value.Value, error) {
				return ofMidnight(s, []value.Value{a[0], value.NewInt(a[1].Int() * value.MicrosPerDay)})
			}
		}
	}
	return func() tree.Body {
		var same stretch
		unitNamed := lastResult(func(s string) (string, error) { return Unit(s), nil })
		return func(s *value.Settings, a []value.Value) (value.Value, error) {
			unit, _ := unitNamed(a[0].Text())
			zone := zoneFor(of, s)
			if same.holds(unit, a[1].Int(), zone) {
				return same.result, nil
			}
			f, known := extract(unit, of, a[1], zone)
			if !known {
				return value.Null, unknownUnit(unit, of)
			}
			v := value.NewFloat(floatField(unit, of, a[1], f))
			if asNumeric {
				whole, ok := multiply64(f.whole, f.divisor())
				units, fits := add64(whole, f.micros)
				if !ok || !fits {
					return value.Null, value.Unsupported("so long an interval")
				}
				v = scaledInteger(units, f.scale)
			}
			if f.scale == 0 && (of == value.Timestamp || of == value.Timestamptz) {
				same.set(unit, a[1].Int(), zone, v)
			}
			return v, nil
		}
	}
}

// floatField rounds in the same steps as PostgreSQL.
func floatField(unit string, of value.Type, v value.Value, f field) float64 {
	if of == value.Interval && unit == "epoch" {
		s := v.Interval()
		return float64(s.Micros)/1e6 + float64(365.25*secondsPerDay*float64(s.Months/12)) +
			float64(daysPerMonth*secondsPerDay*float64(s.Months%12)) + float64(secondsPerDay*float64(s.Days))
	}
	return float64(f.whole) + float64(f.micros)/float64(f.divisor())
}

func extract(unit string, of value.Type, v value.Value, zone *time.Location) (_ field, known bool) {
	switch {
	case of == value.Interval:
		return spanField(unit, v.Interval())
	case of == value.Date && unit == "epoch":
		return field{whole: v.Int() * secondsPerDay}, true
	case of == value.Date:
		return dateField(unit, calendarOf(v.Int()*value.MicrosPerDay))
	case unit == "epoch":
		return field{micros: v.Int(), scale: 6}, true
	case of == value.Time:
		return clockField(unit, v.Int())
	}
	local := toLocal(v.Int(), zone)
	if unit == "timezone" && of == value.Timestamptz {
		return field{whole: (local - v.Int()) / value.MicrosPerSecond}, true
	}
	_, clock := value.FloorDivide(local, value.MicrosPerDay)
	if f, known := clockField(unit, clock); known {
		return f, true
	}
	return dateField(unit, calendarOf(local))
}

func clockField(unit string, clock int64) (_ field, known bool) {
	seconds, micros := clock%value.MicrosPerMinute/value.MicrosPerSecond, clock%value.MicrosPerSecond
	switch unit {
	case "hour":
		return field{whole: clock / value.MicrosPerHour}, true
	case "minute":
		return field{whole: clock % value.MicrosPerHour / value.MicrosPerMinute}, true
	case "second":
		return field{seconds, micros, 6}, true
	case "millisecond":
		return field{seconds * 1000, micros, 3}, true
	case "microsecond":
		return field{whole: clock % value.MicrosPerMinute}, true
	}
	return field{}, false
}

func dateField(unit string, date time.Time) (_ field, known bool) {
	var n int
	switch unit {
	case "day":
		n = date.Day()
	case "dow":
		n = int(date.Weekday())
	case "isodow":
		n = (int(date.Weekday())+6)%7 + 1
	case "doy":
		n = date.YearDay()
	case "week":
		_, n = date.ISOWeek()
	case "isoyear":
		n, _ = date.ISOWeek()
	case "month":
		n = int(date.Month())
	case "quarter":
		n = (int(date.Month()) + 2) / 3
	case "year":
		n = date.Year()
	default:
		return field{}, false
	}
	return field{whole: int64(n)}, date.Year() > 1
}

func spanField(unit string, s value.Span) (_ field, known bool) {
	switch unit {
	case "day":
		return field{whole: int64(s.Days)}, true
	case "month":
		return field{whole: int64(s.Months % 12)}, true
	case "year":
		return field{whole: int64(s.Months / 12)}, true
	case "epoch":
		const secondsPerYear = 365.25 * secondsPerDay
		return field{secondsPerYear*int64(s.Months/12) + secondsPerDay*(daysPerMonth*int64(s.Months%12)+int64(s.Days)), s.Micros, 6}, true
	}
	return clockField(unit, s.Micros)
}
