package function

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// A time is refused unless it lies in the years 1 to 9999. PostgreSQL has more, but counts them in another way.
const (
	firstDay = -719162
	lastDay  = 2932896
)

var errFarTime = value.Unsupported("a time outside the years 1 to 9999")

func newDate(days int64) (value.Value, error) {
	if days < firstDay || days > lastDay {
		return value.Null, errFarTime
	}
	return value.NewInt(days), nil
}

// newMoment takes a timestamp, which is not ok if it overflowed.
func newMoment(micros int64, ok bool) (value.Value, error) {
	if !ok || micros < firstDay*value.MicrosPerDay || micros >= (lastDay+1)*value.MicrosPerDay {
		return value.Null, errFarTime
	}
	return value.NewInt(micros), nil
}

// zoneFor returns the zone whose clocks a value of the type is read on. A timestamp shows what the clocks of UTC would.
func zoneFor(t value.Type, s *value.Settings) *time.Location {
	if t == value.Timestamptz {
		return s.Location()
	}
	return time.UTC
}

func toLocal(instant int64, zone *time.Location) int64 {
	if zone == time.UTC {
		return instant
	}
	return value.ToLocal(instant, zone)
}

func fromLocal(local int64, zone *time.Location) int64 {
	if zone == time.UTC {
		return local
	}
	return value.FromLocal(local, zone)
}

func calendarOf(local int64) time.Time { return time.UnixMicro(local).UTC() }

func midnight(year int, month time.Month, day int) int64 {
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC).UnixMicro()
}

func momentConverter(from, to value.Type) tree.Body {
	return func(s *value.Settings, a []value.Value) (value.Value, error) {
		local := toLocal(a[0].Int(), zoneFor(from, s))
		if from == value.Date {
			if _, err := newDate(local); err != nil {
				return value.Null, err
			}
			local *= value.MicrosPerDay
		}
		days, clock := value.FloorDivide(local, value.MicrosPerDay)
		switch to {
		case value.Date:
			return newDate(days)
		case value.Time:
			return value.NewInt(clock), nil
		}
		return newMoment(fromLocal(local, zoneFor(to, s)), true)
	}
}

// addSpan adds months and then days on the zone's calendar, and then the rest.
func addSpan(instant int64, span value.Span, zone *time.Location) (value.Value, error) {
	const mostMonths, mostDays = 12 * 10_000, lastDay - firstDay
	if span.Months < -mostMonths || span.Months > mostMonths || span.Days < -mostDays || span.Days > mostDays {
		return value.Null, errFarTime
	}
	if span.Months != 0 {
		local := toLocal(instant, zone)
		_, clock := value.FloorDivide(local, value.MicrosPerDay)
		year, month, day := calendarOf(local).Date()
		month += time.Month(span.Months)
		instant = fromLocal(min(midnight(year, month, day), midnight(year, month+1, 0))+clock, zone)
		if _, err := newMoment(instant, true); err != nil {
			return value.Null, err
		}
	}
	if span.Days != 0 {
		instant = fromLocal(toLocal(instant, zone)+int64(span.Days)*value.MicrosPerDay, zone)
	}
	return newMoment(add64(instant, span.Micros))
}

func subtractSpan(instant int64, span value.Span, zone *time.Location) (value.Value, error) {
	if span.Micros == math.MinInt64 {
		return value.Null, errFarTime
	}
	return addSpan(instant, value.Span{Months: -span.Months, Days: -span.Days, Micros: -span.Micros}, zone)
}

// addCommuting adds + with its operands in both orders.
func (t table) addCommuting(result value.Type, body tree.Body, x, y value.Type) {
	t.add("+", result, body, x, y).stable(result == value.Timestamptz)
	t.add("+", result, func(s *value.Settings, a []value.Value) (value.Value, error) {
		return body(s, []value.Value{a[1], a[0]})
	}, y, x).stable(result == value.Timestamptz)
}

func (t table) addTimes() {
	const date, clock, local, instant, span = value.Date, value.Time, value.Timestamp, value.Timestamptz, value.Interval
	for of, result := range map[value.Type]value.Type{date: local, local: local, instant: instant} {
		unit := int64(1)
		if of == date {
			unit = value.MicrosPerDay
		}
		shift := func(by func(int64, value.Span, *time.Location) (value.Value, error)) tree.Body {
			return func(s *value.Settings, a []value.Value) (value.Value, error) {
				return by(a[0].Int()*unit, a[1].Interval(), zoneFor(of, s))
			}
		}
		t.addCommuting(result, shift(addSpan), of, span)
		t.add("-", result, shift(subtractSpan), of, span).stable(of == instant)
		t.add(InRange, value.Bool, momentInRange(of, unit), of, of, span, value.Bool, value.Bool)
	}
	for _, of := range []value.Type{local, instant} {
		t.add("-", span, func(_ *value.Settings, a []value.Value) (value.Value, error) {
			micros := a[0].Int() - a[1].Int()
			return value.NewInterval(value.Span{Days: int32(micros / value.MicrosPerDay), Micros: micros % value.MicrosPerDay}), nil
		}, of, of)
		t.add("date_bin", of, nil, span, of, of).remembering(newBinner)
		t.add("date", date, momentConverter(of, date), of).stable(true)
	}
	t.addCommuting(date, func(_ *value.Settings, a []value.Value) (value.Value, error) { return newDate(a[0].Int() + a[1].Int()) }, date, value.Int4)
	t.add("-", date, func(_ *value.Settings, a []value.Value) (value.Value, error) { return newDate(a[0].Int() - a[1].Int()) }, date, value.Int4)
	t.add("-", value.Int4, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return value.NewInt(a[0].Int() - a[1].Int()), nil
	}, date, date)
	t.addCommuting(local, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return newMoment(a[0].Int()*value.MicrosPerDay+a[1].Int(), true)
	}, date, clock)

	turn := func(sign int64) tree.Body {
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			_, micros := value.FloorDivide(a[0].Int()+sign*(a[1].Interval().Micros%value.MicrosPerDay), value.MicrosPerDay)
			return value.NewInt(micros), nil
		}
	}
	t.addCommuting(clock, turn(1), clock, span)
	t.add("-", clock, turn(-1), clock, span)
	t.add("-", span, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return value.NewInterval(value.Span{Micros: a[0].Int() - a[1].Int()}), nil
	}, clock, clock)

	t.add("timezone", local, nil, value.Text, instant).remembering(inZone(toLocal))
	t.add("timezone", instant, nil, value.Text, local).remembering(inZone(fromLocal))
	t.add("now transaction_timestamp statement_timestamp", instant, func(s *value.Settings, _ []value.Value) (value.Value, error) {
		return value.NewInt(s.Now), nil
	}).stable(true)
	t.add("to_timestamp", instant, fromEpoch, value.Float8)
	t.add("make_date", date, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return makeDate(a[0].Int(), a[1].Int(), a[2].Int())
	}, value.Int4, value.Int4, value.Int4)
}

func makeDate(year, month, day int64) (value.Value, error) {
	if year < 1 || year > 9999 {
		return value.Null, errFarTime
	}
	start := midnight(int(year), time.Month(month), int(day))
	if month < 1 || month > 12 || day > 31 || int64(calendarOf(start).Day()) != day {
		return value.Null, value.Errorf(timeFieldOutOfRange, "date field value out of range: %d-%02d-%02d", year, month, day)
	}
	return newDate(start / value.MicrosPerDay)
}

func inZone(convert func(int64, *time.Location) int64) func() tree.Body {
	return func() tree.Body {
		zoneNamed := lastResult(value.ParseZone)
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			zone, err := zoneNamed(a[0].Text())
			if err != nil {
				return value.Null, err
			}
			return newMoment(convert(a[1].Int(), zone), true)
		}
	}
}

// secondsTo2000 is where PostgreSQL counts time from, which shows in how it rounds.
const secondsTo2000 = 946_684_800

func fromEpoch(_ *value.Settings, a []value.Value) (value.Value, error) {
	micros := math.RoundToEven((a[0].Float() - secondsTo2000) * value.MicrosPerSecond)
	if !(math.Abs(micros) < 0x1p62) {
		return value.Null, errFarTime
	}
	return newMoment(int64(micros)+secondsTo2000*value.MicrosPerSecond, true)
}

// BinWidth returns the width of date_bin's windows in microseconds.
func BinWidth(stride value.Span) (int64, error) {
	days, ok := multiply64(int64(stride.Days), value.MicrosPerDay)
	width, fits := add64(days, stride.Micros)
	switch {
	case stride.Months != 0:
		return 0, value.Errorf(value.FeatureNotSupported, "timestamps cannot be binned into intervals containing months or years")
	case !ok || !fits:
		return 0, errSpanOutOfRange
	case width <= 0:
		return 0, value.Errorf(timeFieldOutOfRange, "stride must be greater than zero")
	}
	return width, nil
}

// newBinner makes date_bin, which remembers its last window.
func newBinner() tree.Body {
	var stride, origin value.Value
	var start, width int64
	return func(_ *value.Settings, a []value.Value) (_ value.Value, err error) {
		if !stride.Same(a[0]) || !origin.Same(a[2]) {
			if width, err = BinWidth(a[0].Interval()); err != nil {
				stride = value.Null
				return value.Null, err
			}
			stride, origin, start = a[0], a[2], a[2].Int()
		}
		if distance := a[1].Int() - start; distance < 0 || distance >= width {
			_, into := value.FloorDivide(a[1].Int()-origin.Int(), width)
			v, err := newMoment(subtract64(a[1].Int(), into))
			if err != nil {
				return v, err
			}
			start = v.Int()
		}
		return value.NewInt(start), nil
	}
}
