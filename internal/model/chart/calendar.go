package chart

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"
)

// MaxZonedWindows bounds the windows of a Calendar, since each one's start is sent to the nodes.
const MaxZonedWindows = 100_000

// Calendar is windows by the clocks of a zone.
type Calendar struct {
	// A window begins when the clocks reach Offset past a multiple of Every, or else on the first day of every so many Months.
	// Both count from 1970.
	Every, Offset time.Duration
	Months        int
	Zone          *time.Location
}

var calendarTerm = regexp.MustCompile(`^([1-9]\d{0,3})(w|mo|y)$`)

// ParseCalendar reads whole weeks, which begin on Monday, whole months or years, or any other positive duration.
func ParseCalendar(every string, zone *time.Location) (Calendar, error) {
	c, term := Calendar{Zone: zone}, calendarTerm.FindStringSubmatch(every)
	if term != nil && term[2] != "w" {
		c.Months, _ = strconv.Atoi(term[1])
		if term[2] == "y" {
			c.Months *= 12
		}
		return c, nil
	}
	if term != nil {
		c.Offset = 4 * day // 1970 began on a Thursday
	}
	var err error
	if c.Every, err = ParseDuration(every); err != nil || c.Every <= 0 {
		return c, fmt.Errorf("%.32q is not a positive duration such as 10m or 1d, or whole months or years such as 1mo", every)
	}
	return c, nil
}

// Even reports whether all windows have one length, so that they do not depend on a range.
func (c Calendar) Even() bool {
	return c.Months == 0 && (c.Every == 0 || c.Zone == nil || c.Zone == time.UTC)
}

// length returns about that of each window.
func (c Calendar) length() time.Duration {
	const month = 31 * day
	return max(c.Every, time.Duration(min(c.Months, 1000))*month)
}

// Bytes returns about how much memory a request needs to list the windows of [start, end) and to send them.
func (c Calendar) Bytes(start, end int64) int64 {
	const edgeBytes, monthBytes = 32, 512 // a month is found day by day, so it is priced as the time that it takes
	if c.Even() {
		return 0
	}
	windows := int64(min(uint64(end-start)/uint64(c.length()), MaxZonedWindows))
	if c.Months > 0 {
		return windows * int64(c.Months) * monthBytes
	}
	return windows * edgeBytes
}

// Windows returns the division of [start, end).
func (c Calendar) Windows(start, end int64) (Windows, error) {
	if c.Offset < 0 {
		c.Offset += c.Every
	}
	if c.Even() {
		return Windows{Every: int64(c.Every), Offset: int64(c.Offset)}, nil
	}
	const longest = 3720 * day
	length := c.length()
	if length > longest || start < math.MinInt64+5*int64(longest) || end > math.MaxInt64-5*int64(longest) {
		return Windows{}, fmt.Errorf("windows by a calendar may last up to 10 years, and lie between 1730 and 2210")
	}
	if uint64(end-start)/uint64(length) > MaxZonedWindows {
		return Windows{}, fmt.Errorf("a time zone may have %d windows: choose longer ones, or a shorter range", MaxZonedWindows)
	}
	var edges []int64
	for at := time.Unix(0, start).In(c.Zone).Add(-3 * length); ; {
		at = c.nextEdge(at)
		switch edge := at.UnixNano(); {
		case edge >= end:
			return Windows{Edges: edges}, nil
		case edge <= start:
			edges = append(edges[:0], edge)
		default:
			edges = append(edges, edge)
		}
	}
}

func (c Calendar) nextEdge(t time.Time) time.Time {
	if c.Months == 0 {
		return c.nextOnClock(t)
	}
	for days := (Calendar{Every: day}); ; { // not every day has a midnight
		t = days.nextOnClock(t)
		if year, month, date := t.Date(); date == 1 && (12*(year-1970)+int(month)-1)%c.Months == 0 {
			return t
		}
	}
}

// nextOnClock returns when the clocks of t's zone next reach the offset past a multiple of Every. If they are put
// back by a whole window or more, the windows repeat with them. Otherwise one window grows or shrinks.
func (c Calendar) nextOnClock(t time.Time) time.Time {
	wait := func(t time.Time) time.Duration { // in (0, every]
		past := (time.Duration(t.UnixNano()) + zoneOffset(t) - c.Offset) % c.Every
		return c.Every - (past+c.Every)%c.Every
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
		if shift.Abs() >= c.Every {
			edge = change.Add(wait(change) % c.Every)
		} else if edge.Before(change) {
			edge = change
		}
	}
}

func zoneOffset(t time.Time) time.Duration {
	_, seconds := t.Zone()
	return time.Duration(seconds) * time.Second
}
