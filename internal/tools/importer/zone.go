package importer

import (
	"cmp"
	"fmt"
	"time"
	_ "time/tzdata" // --timezone must work on machines without a zone database
)

// ParseZone reads a name such as Europe/Berlin, or a fixed offset such as +01:00.
func ParseZone(name string) (*time.Location, error) {
	var st stamp
	if c := (cursor{s: name}); c.zone(&st) && st.zoned && c.done() {
		return time.FixedZone(name, int(st.offset/time.Second)), nil
	}
	zone, err := time.LoadLocation(name)
	if err != nil {
		return nil, fmt.Errorf("--timezone %q is neither a zone such as Europe/Berlin nor an offset such as +01:00", name)
	}
	return zone, nil
}

// clockChangeError is a local time that a change of the clocks leaves without one meaning. It stops the import.
type clockChangeError struct{ error }

// localClock turns readings of a local clock into instants.
type localClock struct {
	zone     *time.Location
	repeated RepeatedHour
	latest   map[string]time.Time // of each device, for InOrder
}

// changes reports whether the zone's clocks were ever changed.
func (c *localClock) changes() bool {
	if c.zone == nil {
		return false
	}
	start, end := time.Unix(0, 0).In(c.zone).ZoneBounds()
	return !start.IsZero() || !end.IsZero()
}

// instants returns the earlier and the later instant at which the zone's clocks showed wall.
// They are usually equal, and zero if the clocks skipped it.
func (c *localClock) instants(wall time.Time) (early, late time.Time) {
	for _, side := range [...]time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wall.Add(side).In(c.zone).Zone()
		t := wall.Add(-time.Duration(offset) * time.Second)
		if _, actual := t.In(c.zone).Zone(); actual == offset {
			early, late = cmp.Or(early, t), t
		}
	}
	return early, late
}

func (c *localClock) instant(wall time.Time, device []byte) (time.Time, error) {
	if c.zone == nil {
		return wall, nil
	}
	t, late := c.instants(wall)
	switch {
	case t.IsZero():
		return t, clockChangeError{fmt.Errorf("does not exist in %s, because the clocks went forward. If the logger keeps "+
			"standard time all year, pass its offset instead, such as --timezone +01:00", c.zone)}
	case c.repeated == InOrder:
		return c.inOrder(t, late, device)
	case c.repeated == Second:
		return late, nil
	case c.repeated == First, t.Equal(late):
		return t, nil
	}
	return t, clockChangeError{fmt.Errorf("is ambiguous in %s, because that hour is repeated when the clocks go back at the end of summer time. "+
		"Pass --repeated-hour in-order if the rows are oldest first and hold both passes, or --repeated-hour first or second", c.zone)}
}

func (c *localClock) inOrder(t, late time.Time, device []byte) (time.Time, error) {
	latest := c.latest[string(device)]
	if repeated := !t.Equal(late); repeated && late.Equal(latest) {
		return t, clockChangeError{fmt.Errorf("comes again after the second pass of the repeated hour has reached it, and --repeated-hour %s needs "+
			"each device's rows oldest first: order them so that the whole first pass comes before the second, or give the times their offsets", InOrder)}
	}
	if !t.After(latest) {
		t = late
	}
	if t.Before(latest) {
		return t, clockChangeError{fmt.Errorf("is earlier than the row before, and --repeated-hour %s needs each device's rows oldest first", InOrder)}
	}
	c.latest[string(device)] = t
	return t, nil
}
