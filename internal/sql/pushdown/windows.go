package pushdown

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/zones"
	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// windows are those of a request. The zero value is one window.
type windows struct {
	every            time.Duration
	period, timezone string
}

func (w windows) String() string {
	if w.period != "" {
		return fmt.Sprintf("every %s in %s", w.period, w.timezone)
	}
	return "every " + w.every.String()
}

// truncation is a key that changes only when the clocks of a zone reach a unit's start, or are themselves changed.
type truncation struct {
	unit string
	zone *time.Location
	of   func(micros int64) int64 // equal just where the key is
}

var (
	lengths = map[string]time.Duration{"second": time.Second, "minute": time.Minute, "hour": time.Hour, "day": 24 * time.Hour}
	periods = map[string]string{"minute": "1m", "hour": "1h", "day": "1d", "week": "1w", "month": "1mo", "quarter": "3mo", "year": "1y"}
)

// windowsOf returns windows that part the rows just as a key does. It may narrow the table's range to that of its points.
func (s *selection) windowsOf(ctx context.Context, key tree.Expr, settings *value.Settings) (_ windows, ok bool, err error) {
	if every, ok := s.evenWidth(key); ok {
		return windows{every: every}, true, nil
	}
	t, ok := s.truncationOf(key, settings)
	if !ok {
		return windows{}, false, nil
	}
	if length := lengths[t.unit]; length > 0 && t.zone == time.UTC {
		return windows{every: length}, true, nil
	}
	if err := s.closeRange(ctx); err != nil || s.table.Empty() {
		return windows{every: time.Hour}, err == nil, err
	}
	w, ok := t.windowsIn(s.table.Start, s.table.End)
	return w, ok, nil
}

// evenWidth knows date_bin from a multiple of its width, and floor(extract(epoch FROM time) / n) * n, as Grafana writes it.
func (s *selection) evenWidth(key tree.Expr) (time.Duration, bool) {
	if args, ok := tree.Called(key, "date_bin"); ok && s.isTime(args[1]) {
		stride, hasStride := constant(args[0], value.Interval)
		origin, hasOrigin := constant(args[2], value.Timestamptz)
		if !hasStride || !hasOrigin {
			return 0, false
		}
		micros, err := function.BinWidth(stride.Interval())
		return time.Duration(micros) * time.Microsecond, err == nil && micros > 0 && micros < math.MaxInt64/4000 && origin.Int()%micros == 0
	}
	if args, ok := tree.Called(key, "*"); ok && wholeSeconds(args[1]) > 0 {
		key = args[0]
	}
	floored, ok := tree.Called(key, "floor")
	if !ok {
		return 0, false
	}
	quotient, ok := tree.Called(floored[0], "/")
	if !ok {
		return 0, false
	}
	extracted, ok := tree.Called(quotient[0], "extract")
	if !ok || !s.isTime(extracted[1]) || unitOf(extracted[0]) != "epoch" {
		return 0, false
	}
	return wholeSeconds(quotient[1]), wholeSeconds(quotient[1]) > 0
}

// wholeSeconds returns a numeric constant, or 0. Up to a million, the quotient of any time has the digits to tell its microseconds apart.
func wholeSeconds(e tree.Expr) time.Duration {
	if n, ok := constant(e, value.Numeric); ok {
		if whole, err := n.Numeric().Int64(); err == nil && whole > 0 && whole <= 1e6 {
			return time.Duration(whole) * time.Second
		}
	}
	return 0
}

func (s *selection) isTime(e tree.Expr) bool {
	_, ok := s.column(e, source.Time)
	return ok
}

func unitOf(e tree.Expr) string {
	if text, ok := constant(e, value.Text); ok {
		return function.Unit(text.Text())
	}
	return ""
}

func zoneOf(e tree.Expr) *time.Location {
	if name, ok := constant(e, value.Text); ok {
		if zone, err := value.ParseZone(name.Text()); err == nil {
			return zone
		}
	}
	return nil
}

// truncationOf knows date_trunc and the cast to date, of the time or of the time AT TIME ZONE.
func (s *selection) truncationOf(key tree.Expr, settings *value.Settings) (t truncation, ok bool) {
	var moment tree.Expr
	t.zone = settings.Location()
	if args, ok := tree.Called(key, "date_trunc"); ok {
		if t.unit, moment = unitOf(args[0]), args[1]; len(args) == 3 {
			t.zone = zoneOf(args[2])
		}
	} else if args, ok := tree.Called(key, tree.Cast); ok && key.Type() == value.Date && len(args) == 1 {
		t.unit, moment = "day", args[0]
	}
	local := key.Type() != value.Timestamptz
	if args, ok := tree.Called(moment, "timezone"); ok && local {
		t.zone, moment = zoneOf(args[0]), args[1]
	}
	t.of = func(micros int64) (truncated int64) {
		if local {
			truncated, _ = function.Truncate(t.unit, value.ToLocal(micros, t.zone), time.UTC)
		} else {
			truncated, _ = function.Truncate(t.unit, micros, t.zone)
		}
		return truncated
	}
	return t, s.isTime(moment) && t.zone != nil && (periods[t.unit] != "" || lengths[t.unit] > 0)
}

// windowsIn compares the cluster's rule for a zone with SQL's, window by window, as the two differ at some changes of the clocks.
func (t truncation) windowsIn(start, end int64) (windows, bool) {
	for _, name := range []string{t.zone.String(), time.Unix(0, start).In(t.zone).Format("-07:00")} {
		zone, err := zones.Parse(name)
		if err != nil || periods[t.unit] == "" {
			continue
		}
		calendar, err := chart.ParseCalendar(periods[t.unit], zone)
		if err != nil {
			continue
		}
		if theirs, err := calendar.Windows(start, end); err == nil && t.partsAs(&theirs, start, end) {
			return windows{period: periods[t.unit], timezone: name}, true
		}
	}
	return windows{}, false
}

// partsAs reports whether the key is constant in each window of [start, end), and rises from one to the next.
func (t truncation) partsAs(w *chart.Windows, start, end int64) bool {
	if w.Touched(start, end-1, chart.MaxZonedWindows+2) > chart.MaxZonedWindows+1 {
		return false
	}
	keyAt := func(nanos int64) int64 { return t.of(source.TimeValue(nanos).Int()) }
	for first, before := start, int64(math.MinInt64); first < end; {
		_, last := w.Of(first)
		key := keyAt(first)
		if last = min(last, end-1); key <= before || keyAt(last) != key {
			return false
		}
		for at := time.Unix(0, first).In(t.zone); ; {
			if _, at = at.ZoneBounds(); at.IsZero() || at.After(time.Unix(0, last)) {
				break
			}
			if keyAt(at.UnixNano()-1) != key || keyAt(at.UnixNano()) != key {
				return false
			}
		}
		first, before = last+1, key
	}
	return true
}

// closeRange narrows an open range to the table's points.
func (s *selection) closeRange(ctx context.Context) error {
	if s.table.Empty() || s.table.Start > math.MinInt64 && s.table.End < math.MaxInt64 {
		return nil
	}
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	req := &client.AggregateRequest{Scope: s.table.Scope(s.table.Fields()), By: []string{}, Functions: []client.Function{client.First, client.Last}}
	for page, err := range s.table.Snapshot.Client.AggregatePages(ctx, req) {
		if err != nil {
			return err
		}
		for _, found := range page.Series {
			for i := range found.T {
				first, last = min(first, found.FirstT[i]), max(last, found.LastT[i])
			}
		}
	}
	s.table = s.table.Between(first, after(last))
	return nil
}
