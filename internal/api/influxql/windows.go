package influxql

import (
	"math"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
)

// maxZonedWindows bounds GROUP BY time() with tz(), where each window's start is sent to the nodes.
const maxZonedWindows = 100_000

// interval is GROUP BY time(every, offset). Its zero value is no such clause.
type interval struct{ every, offset time.Duration }

// takeInterval removes time() from a statement's GROUP BY.
func takeInterval(st *ql.SelectStatement, now time.Time) (in interval, err error) {
	var rest ql.Dimensions
	for _, d := range st.Dimensions {
		call, ok := ql.Reduce(d.Expr, &ql.NowValuer{Now: now, Location: st.Location}).(*ql.Call)
		if !ok || call.Name != "time" {
			rest = append(rest, d)
			continue
		}
		if in.every != 0 || len(call.Args) < 1 || len(call.Args) > 2 {
			return in, refuse("GROUP BY takes one time(), with a duration and optionally an offset")
		}
		every, ok := call.Args[0].(*ql.DurationLiteral)
		if !ok || every.Val <= 0 {
			return in, refuse("GROUP BY time() needs a positive duration, such as 10m")
		}
		in.every = every.Val
		if len(call.Args) == 1 {
			continue
		}
		switch offset := call.Args[1].(type) {
		case *ql.DurationLiteral:
			in.offset = offset.Val % in.every
		case *ql.TimeLiteral:
			in.offset = offset.Val.Sub(offset.Val.Truncate(in.every))
		default:
			return in, refuse("the offset of GROUP BY time() must be a duration or now()")
		}
	}
	st.Dimensions = rest
	return in, nil
}

// windows returns the division of [start, end). With a zone, the windows go by its clocks.
func (in interval) windows(start, end int64, zone *time.Location) (chart.Windows, error) {
	if in.offset < 0 {
		in.offset += in.every
	}
	if in.every == 0 || zone == nil || zone == time.UTC {
		return chart.Windows{Every: int64(in.every), Offset: int64(in.offset)}, nil
	}
	const longest = 3660 * 24 * time.Hour
	if in.every > longest || start < math.MinInt64+5*int64(longest) || end > math.MaxInt64-5*int64(longest) {
		return chart.Windows{}, refuse("with tz(), GROUP BY time() takes windows of up to 10 years, between 1730 and 2210")
	}
	if uint64(end-start)/uint64(in.every) > maxZonedWindows {
		return chart.Windows{}, refuse("with tz(), GROUP BY time() may make %d windows: choose longer ones, or a shorter range", maxZonedWindows)
	}
	var edges []int64
	for at := time.Unix(0, start).In(zone).Add(-3 * in.every); ; {
		at = in.nextEdge(at)
		switch edge := at.UnixNano(); {
		case edge >= end:
			return chart.Windows{Edges: edges}, nil
		case edge <= start:
			edges = append(edges[:0], edge)
		default:
			edges = append(edges, edge)
		}
	}
}

// nextEdge returns when the clocks of t's zone next reach the offset past a multiple of the interval. If they are put
// back by a whole window or more, the windows repeat with them. Otherwise one window grows or shrinks.
func (in interval) nextEdge(t time.Time) time.Time {
	wait := func(t time.Time) time.Duration { // in (0, every]
		past := (time.Duration(t.UnixNano()) + zoneOffset(t) - in.offset) % in.every
		return in.every - (past+in.every)%in.every
	}
	edge := t.Add(wait(t))
	for {
		_, change := t.ZoneBounds()
		if !change.IsZero() && !change.After(t) { // where a zone goes by a yearly rule, Go ends a leap year a day early
			change = t.Add(24 * time.Hour)
		}
		if change.IsZero() || edge.Before(change) {
			return edge
		}
		shift := zoneOffset(change) - zoneOffset(t)
		t, edge = change, edge.Add(-shift)
		if shift.Abs() >= in.every {
			edge = change.Add(wait(change) % in.every)
		} else if edge.Before(change) {
			edge = change
		}
	}
}

func zoneOffset(t time.Time) time.Duration {
	_, seconds := t.Zone()
	return time.Duration(seconds) * time.Second
}
