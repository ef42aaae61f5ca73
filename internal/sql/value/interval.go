package value

import (
	"math"
	"regexp"
	"strconv"
	"strings"
)

func appendInterval(dst []byte, s Span) []byte {
	start, afterNegative := len(dst), false
	separate := func(n int64) {
		if len(dst) > start {
			dst = append(dst, ' ')
		}
		if afterNegative && n > 0 {
			dst = append(dst, '+')
		}
		afterNegative = n < 0
	}
	for i, n := range [...]int32{s.Months / 12, s.Months % 12, s.Days} {
		if n == 0 {
			continue
		}
		separate(int64(n))
		dst = append(strconv.AppendInt(dst, int64(n), 10), [...]string{" year", " mon", " day"}[i]...)
		if n != 1 {
			dst = append(dst, 's')
		}
	}
	if s.Micros == 0 && len(dst) > start {
		return dst
	}
	separate(s.Micros)
	if s.Micros < 0 {
		return appendClock(append(dst, '-'), -uint64(s.Micros))
	}
	return appendClock(dst, uint64(s.Micros))
}

var (
	oneHour, oneMinute, oneSecond = Span{Micros: MicrosPerHour}, Span{Micros: MicrosPerMinute}, Span{Micros: MicrosPerSecond}
	oneMilli, oneMicro            = Span{Micros: 1000}, Span{Micros: 1}

	intervalUnits = bySpelling(map[string]Span{
		"us usec usecs microsecond microseconds": oneMicro,
		"ms msec msecs millisecond milliseconds": oneMilli,
		"s sec secs second seconds":              oneSecond,
		"m min mins minute minutes":              oneMinute,
		"h hr hrs hour hours":                    oneHour,
		"d day days":                             {Days: 1},
		"w week weeks":                           {Days: 7},
		"mon mons month months":                  {Months: 1},
		"y yr yrs year years":                    {Months: 12},
		"decade decades":                         {Months: 120},
		"century centuries":                      {Months: 1200},
	})

	intervalAmount = regexp.MustCompile(`^([-+]?)(\d{1,18})(\.\d+)? *([a-z]+)( +|$)`)
	intervalClock  = regexp.MustCompile(`^([-+]?)(\d{1,9}):([0-5]?\d)(?::([0-5]?\d)(\.\d+)?)?$`)
	joinedUnits    = regexp.MustCompile(`(\d[hms])(\d)`)
	isoInterval    = regexp.MustCompile(`^P(?:(-?\d+)Y)?(?:(-?\d+)M)?(?:(-?\d+)W)?(?:(-?\d+)D)?(?:T(?:(-?\d+)H)?(?:(-?\d+)M)?(?:(-?\d+(?:\.\d+)?)S)?)?$`)
)

func bySpelling(units map[string]Span) map[string]Span {
	found := map[string]Span{}
	for spellings, unit := range units {
		for spelling := range strings.FieldsSeq(spellings) {
			found[spelling] = unit
		}
	}
	return found
}

// parseInterval reads amounts with their units, which a time such as 02:30:00 and the word "ago" may follow; or ISO 8601.
func parseInterval(text string) (Value, error) {
	unknownForm := Errorf(FeatureNotSupported, "%q is not a supported form of interval: write it as in 1 day 2 hours", text)
	rest, ago := strings.CutSuffix(strings.TrimPrefix(strings.ToLower(withUnits(text)), "@ "), " ago")
	rest = joinedUnits.ReplaceAllString(rest, "$1 $2")
	if rest == "" {
		return Null, unknownForm
	}
	sum := spanSum{used: map[Span]bool{}}
	for rest != "" {
		if m := intervalClock.FindStringSubmatch(rest); m != nil {
			sum.use(oneHour, oneMinute, oneSecond, oneMilli, oneMicro)
			sum.add(&sum.micros, signOf(m[1]), digits(m[2])*MicrosPerHour+digits(m[3])*MicrosPerMinute+digits(m[4])*MicrosPerSecond+fractionMicros(m[5]))
			break
		}
		m := intervalAmount.FindStringSubmatch(rest)
		if m == nil || intervalUnits[m[4]] == (Span{}) {
			return Null, unknownForm
		}
		fraction, _ := strconv.ParseFloat(m[1]+"0"+m[3], 64)
		sum.addAmount(signOf(m[1])*digits(m[2]), fraction, intervalUnits[m[4]])
		rest = rest[len(m[0]):]
	}
	if ago {
		sum.months, sum.days, sum.micros = -sum.months, -sum.days, -sum.micros
	}
	span := Span{int32(sum.months), int32(sum.days), sum.micros}
	switch {
	case sum.repeated:
		return Null, Errorf(InvalidDatetimeFormat, "invalid input syntax for type interval: %q", text)
	case sum.overflowed || int64(span.Months) != sum.months || int64(span.Days) != sum.days:
		return Null, Errorf("22015", "interval field value out of range: %q", text)
	}
	return NewInterval(span), nil
}

// withUnits rewrites ISO 8601, and a bare number of seconds, as amounts with units.
func withUnits(text string) string {
	if decimalSyntax.MatchString(text) {
		return text + " s"
	}
	m := isoInterval.FindStringSubmatch(text)
	if m == nil {
		return text
	}
	var amounts []string
	for i, unit := range [...]string{"y", "mon", "w", "d", "h", "m", "s"} {
		if m[i+1] != "" {
			amounts = append(amounts, m[i+1]+" "+unit)
		}
	}
	return strings.Join(amounts, " ")
}

type spanSum struct {
	months, days, micros int64
	used                 map[Span]bool
	repeated, overflowed bool
}

func (s *spanSum) use(units ...Span) {
	for _, unit := range units {
		s.repeated = s.repeated || s.used[unit]
		s.used[unit] = true
	}
}

func (s *spanSum) add(to *int64, n, scale int64) {
	s.overflowed = s.overflowed || math.Abs(float64(*to))+math.Abs(float64(n)*float64(scale)) >= 1<<63
	*to += n * scale
}

// addAmount passes a fraction of a unit on to the smaller ones, as PostgreSQL does.
func (s *spanSum) addAmount(whole int64, fraction float64, unit Span) {
	s.use(unit)
	if unit == oneSecond && fraction != 0 {
		s.use(oneMilli, oneMicro)
	}
	s.add(&s.months, whole, int64(unit.Months))
	s.add(&s.days, whole, int64(unit.Days))
	s.add(&s.micros, whole, unit.Micros)
	if unit.Months > 1 {
		s.months += int64(math.RoundToEven(fraction * float64(unit.Months)))
		return
	}
	micros := fraction * float64(unit.Micros)
	if unit.Micros == 0 {
		days, rest := math.Modf(fraction * float64(30*unit.Months+unit.Days))
		s.days += int64(days)
		micros = rest * MicrosPerDay
	}
	rounded, rest := math.Modf(micros)
	if math.Abs(rest) > 0.5 {
		rounded += math.Copysign(1, rest)
	}
	s.add(&s.micros, int64(rounded), 1)
}
