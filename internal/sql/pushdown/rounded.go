package pushdown

import (
	"math"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

const microsPerDay = value.MicrosPerDay

// longestUnits has each unit of date_trunc at its longest, in microseconds, were the clocks never changed.
var longestUnits = map[string]int64{
	"second": value.MicrosPerSecond, "minute": value.MicrosPerMinute, "hour": value.MicrosPerHour,
	"day": microsPerDay, "week": 7 * microsPerDay, "month": 31 * microsPerDay, "quarter": 92 * microsPerDay, "year": 366 * microsPerDay,
}

// reach says how many microseconds a row's time can lie before and after some moment that is worked out from it.
type reach struct{ before, after int64 }

// inAnyZone allows for the offset of a zone, and for any change of it.
func (r reach) inAnyZone() reach { return reach{r.before + 2*microsPerDay, r.after + 2*microsPerDay} }

// reachOf knows the time itself, and what date_trunc, date_bin, AT TIME ZONE and casts make of it.
func (s *selection) reachOf(e tree.Expr) (r reach, ok bool) {
	const longestBin = 10_000 * microsPerDay // so that no sum overflows
	c, isCall := e.(*tree.Call)
	if !isCall {
		return r, s.isTime(e)
	}
	switch c.Func.Name {
	case "date_trunc":
		r, ok = s.reachOf(c.Args[1])
		unit := longestUnits[unitOf(c.Args[0])]
		return reach{r.before, r.after + unit}.inAnyZone(), ok && unit > 0
	case "date_bin":
		r, ok = s.reachOf(c.Args[1])
		if stride, known := constant(c.Args[0], value.Interval); known {
			width, err := function.BinWidth(stride.Interval())
			return reach{r.before, r.after + width}, ok && err == nil && width <= longestBin
		}
	case "timezone":
		r, ok = s.reachOf(c.Args[1])
		return r.inAnyZone(), ok
	case tree.Cast:
		r, ok = s.reachOf(c.Args[0])
		return reach{r.before, r.after + microsPerDay}.inAnyZone(), ok && isMoment(c.Type())
	}
	return r, false
}

func isMoment(t value.Type) bool {
	return t == value.Timestamptz || t == value.Timestamp || t == value.Date
}

// rangeOf returns nanoseconds outside which no row passes a test, such as one on the row's day. Some rows within may fail too.
func (s *selection) rangeOf(t *test) (start, end int64) {
	start, end = math.MinInt64, math.MaxInt64
	if t == nil {
		return start, end
	}
	for i, part := range t.parts {
		if from, until := s.rangeOf(part); t.op == tree.And || i == 0 {
			start, end = max(start, from), min(end, until)
		} else {
			start, end = min(start, from), max(end, until)
		}
	}
	r, ok := s.reachOf(t.left)
	if !ok {
		return start, end
	}
	least, most := int64(math.MaxInt64), int64(math.MinInt64)
	for _, e := range t.right {
		v, ok := constant(e, value.Timestamptz, value.Timestamp, value.Date)
		if !ok {
			return start, end
		}
		micros := v.Int()
		if e.Type() == value.Date {
			micros *= microsPerDay
		}
		least, most = min(least, micros), max(most, micros)
	}
	if t.op == "=" || t.op == in || t.op == ">" || t.op == ">=" {
		start = nanosOf(least - r.before)
	}
	if t.op == "=" || t.op == in || t.op == "<" || t.op == "<=" {
		end = nanosOf(most + r.after + 1)
	}
	return start, end
}
