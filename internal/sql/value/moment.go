package value

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Lengths of time.
const (
	MicrosPerSecond = 1_000_000
	MicrosPerMinute = 60 * MicrosPerSecond
	MicrosPerHour   = 60 * MicrosPerMinute
	MicrosPerDay    = 24 * MicrosPerHour
)

// FloorDivide divides by a positive number, rounding down.
func FloorDivide(n, by int64) (quotient, rest int64) {
	quotient, rest = n/by, n%by
	if rest < 0 {
		return quotient - 1, rest + by
	}
	return quotient, rest
}

func appendMoment(dst []byte, t Type, n int64, zone *time.Location) []byte {
	var offset int64
	switch t {
	case Date:
		return appendEra(appendDate(dst, n), n)
	case Timestamptz:
		offset = offsetAt(n, zone)
	}
	days, micros := FloorDivide(n+offset, MicrosPerDay)
	dst = appendClock(append(appendDate(dst, days), ' '), uint64(micros))
	if t == Timestamptz {
		dst = appendOffset(dst, offset/MicrosPerSecond)
	}
	return appendEra(dst, days)
}

func appendDate(dst []byte, days int64) []byte {
	year, month, day := time.Unix(days*86400, 0).UTC().Date()
	if year <= 0 {
		year = 1 - year
	}
	dst = appendPadded(dst, uint64(year), 4)
	dst = appendPadded(append(dst, '-'), uint64(month), 2)
	return appendPadded(append(dst, '-'), uint64(day), 2)
}

func appendEra(dst []byte, days int64) []byte {
	const yearOne = -719162
	if days < yearOne {
		return append(dst, " BC"...)
	}
	return dst
}

func appendClock(dst []byte, micros uint64) []byte {
	dst = appendPadded(dst, micros/MicrosPerHour, 2)
	dst = appendPadded(append(dst, ':'), micros/MicrosPerMinute%60, 2)
	dst = appendPadded(append(dst, ':'), micros/MicrosPerSecond%60, 2)
	if fraction := micros % MicrosPerSecond; fraction != 0 {
		digits := 6
		for ; fraction%10 == 0; fraction /= 10 {
			digits--
		}
		dst = appendPadded(append(dst, '.'), fraction, digits)
	}
	return dst
}

func appendOffset(dst []byte, seconds int64) []byte {
	sign := byte('+')
	if seconds < 0 {
		sign, seconds = '-', -seconds
	}
	dst = appendPadded(append(dst, sign), uint64(seconds/3600), 2)
	if seconds%3600 != 0 {
		dst = appendPadded(append(dst, ':'), uint64(seconds/60%60), 2)
	}
	if seconds%60 != 0 {
		dst = appendPadded(append(dst, ':'), uint64(seconds%60), 2)
	}
	return dst
}

func appendPadded(dst []byte, n uint64, digits int) []byte {
	for least := uint64(10); digits > 1; digits, least = digits-1, least*10 {
		if n < least {
			dst = append(dst, '0')
		}
	}
	return strconv.AppendUint(dst, n, 10)
}

const clockPattern = `(\d\d?):(\d\d)(?::(\d\d)(\.\d+)?)?`

var (
	clockSyntax  = regexp.MustCompile(`^` + clockPattern + `$`)
	momentSyntax = regexp.MustCompile(`^(\d{4})-(\d\d?)-(\d\d?)(?:(?:[Tt]| +)` + clockPattern + ` *([-+][\d:]+|[A-Za-z][\w/+-]*)?| +([-+][\d:]+))?$`)
	offsetSyntax = regexp.MustCompile(`^([-+])(?:(\d\d?)(?::(\d\d)(?::(\d\d))?)?|(\d\d)(\d\d))$`)
)

// parseMoment reads ISO 8601, with the year first. Of PostgreSQL's many other forms it knows only a few words.
func parseMoment(t Type, text string, s *Settings) (Value, error) {
	zone := s.Location()
	word := strings.ToLower(text)
	days, isDay := map[string]int64{"yesterday": -1, "today": 0, "tomorrow": 1}[word]
	switch {
	case word == "":
		return Null, Errorf(InvalidDatetimeFormat, `invalid input syntax for type %s: ""`, t)
	case word == "epoch":
		return NewInt(0), nil
	case s != nil && word == "now" && t == Timestamptz:
		return NewInt(s.Now), nil
	case s != nil && (isDay || word == "now"):
		today, clock := FloorDivide(ToLocal(s.Now, zone), MicrosPerDay)
		if isDay {
			clock = 0
		}
		return moment(t, today+days, clock, zone), nil
	}
	m := momentSyntax.FindStringSubmatch(text)
	if m == nil {
		return Null, Errorf(FeatureNotSupported, "%q is not a supported form of %s: write it as in 2026-03-01 12:00:00+01", text, t)
	}
	year, month, day := digits(m[1]), digits(m[2]), digits(m[3])
	date := time.Date(int(year), time.Month(month), int(day), 0, 0, 0, 0, time.UTC)
	clock, ok := clockMicros(m[4:8])
	if !ok || year == 0 || int64(date.Month()) != month || int64(date.Day()) != day {
		return Null, fieldOverflow(text)
	}
	if name := m[8] + m[9]; name != "" {
		var err error
		if zone, err = zoneOfMoment(name); err != nil {
			return Null, err
		}
	}
	if fraction := fractionMicros(m[7]); t == Timestamptz { // which may round up to a second at which the offset changes
		return NewInt(FromLocal(date.UnixMicro()+clock-fraction, zone) + fraction), nil
	}
	return moment(t, date.Unix()/86400, clock, zone), nil
}

func moment(t Type, days, clock int64, zone *time.Location) Value {
	switch t {
	case Date:
		return NewInt(days)
	case Timestamp:
		return NewInt(days*MicrosPerDay + clock)
	}
	return NewInt(FromLocal(days*MicrosPerDay+clock, zone))
}

// zoneOfMoment reads the zone that follows a time. There, unlike in ParseZone, +01:00 is east.
func zoneOfMoment(name string) (*time.Location, error) {
	m := offsetSyntax.FindStringSubmatch(name)
	if m == nil {
		if upper := strings.ToUpper(name); upper == "Z" || upper == "UTC" || upper == "GMT" {
			return time.UTC, nil
		}
		if !strings.Contains(name, "/") {
			return nil, Unsupported("the time zone %q", name)
		}
		return ParseZone(name)
	}
	hours, minutes, seconds := digits(m[2]+m[5]), digits(m[3]+m[6]), digits(m[4])
	if hours > 15 || minutes > 59 || seconds > 59 {
		return nil, Errorf("22009", "time zone displacement out of range: %q", name)
	}
	return time.FixedZone(name, int(signOf(m[1])*(hours*3600+minutes*60+seconds))), nil
}

func parseTime(text string) (Value, error) {
	m := clockSyntax.FindStringSubmatch(text)
	if m == nil {
		return Null, Errorf(FeatureNotSupported, "%q is not a supported form of time: write it as in 12:00:00", text)
	}
	clock, ok := clockMicros(m[1:])
	if !ok {
		return Null, fieldOverflow(text)
	}
	return NewInt(clock), nil
}

// clockMicros takes the groups of clockPattern. As in PostgreSQL, 24:00 and a leap second are allowed.
func clockMicros(m []string) (micros int64, ok bool) {
	minutes, seconds := digits(m[1]), digits(m[2])
	micros = digits(m[0])*MicrosPerHour + minutes*MicrosPerMinute + seconds*MicrosPerSecond + fractionMicros(m[3])
	return micros, minutes < 60 && seconds <= 60 && micros <= MicrosPerDay
}

func fractionMicros(text string) int64 {
	fraction, _ := strconv.ParseFloat("0"+text, 64)
	return int64(math.RoundToEven(fraction * MicrosPerSecond))
}

// digits reads what a pattern has matched as a few digits, or as nothing.
func digits(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

func signOf(text string) int64 {
	if strings.HasPrefix(text, "-") {
		return -1
	}
	return 1
}

func fieldOverflow(text string) error {
	return Errorf(DatetimeFieldOverflow, "date/time field value out of range: %q", text)
}
