package mapping

import (
	"cmp"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/ask"
)

// wallClock turns readings of a local clock into instants.
type wallClock struct {
	zone     *time.Location
	repeated RepeatedHour
	latest   map[string]time.Time // of each device, for InOrder
	name     string               // the first that a time has had
}

// changes reports whether the zone's clocks were ever changed.
func (c *wallClock) changes() bool {
	start, end := time.Unix(0, 0).In(c.zone).ZoneBounds()
	return !start.IsZero() || !end.IsZero()
}

// instants returns the earlier and the later instant at which the zone's clocks showed wall.
// They are usually equal, and zero if the clocks skipped it.
func (c *wallClock) instants(wall time.Time) (early, late time.Time) {
	for _, side := range [...]time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wall.Add(side).In(c.zone).Zone()
		t := wall.Add(-time.Duration(offset) * time.Second)
		if _, actual := t.In(c.zone).Zone(); actual == offset {
			early, late = cmp.Or(early, t), t
		}
	}
	return early, late
}

func (c *wallClock) instant(wall time.Time, device []byte) (time.Time, error) {
	if c.zone == nil {
		return wall, nil
	}
	t, late := c.instants(wall)
	switch {
	case t.IsZero():
		return t, Misfit{fmt.Errorf("does not exist in %s, because the clocks went forward. If the logger keeps "+
			"standard time all year, pass its offset instead, such as --timezone +01:00", c.zone)}
	case c.repeated == InOrder:
		return c.inOrder(t, late, device)
	case c.repeated == Second:
		return late, nil
	case c.repeated == First, t.Equal(late):
		return t, nil
	}
	return t, Misfit{ask.For("--repeated-hour", string(InOrder), fmt.Errorf("is ambiguous in %s, because that hour is repeated when the clocks go back at the end of summer time. "+
		"Pass --repeated-hour in-order if the rows are oldest first and hold both passes, or --repeated-hour first or second", c.zone))}
}

func (c *wallClock) inOrder(t, late time.Time, device []byte) (time.Time, error) {
	latest := c.latest[string(device)]
	if repeated := !t.Equal(late); repeated && late.Equal(latest) {
		return t, Misfit{fmt.Errorf("comes again after the second pass of the repeated hour has reached it, and --repeated-hour %s needs "+
			"each device's rows oldest first: order them so that the whole first pass comes before the second, or give the times their offsets", InOrder)}
	}
	if !t.After(latest) {
		t = late
	}
	if t.Before(latest) {
		return t, Misfit{fmt.Errorf("is earlier than the row before, and --repeated-hour %s needs each device's rows oldest first", InOrder)}
	}
	c.latest[string(device)] = t
	return t, nil
}

// zoneAliases are what the zone database calls otherwise.
var zoneAliases = map[string]string{
	"MEZ": "CET", "MESZ": "CEST", "MET": "CET", "MEST": "CEST", "OEZ": "EET", "OESZ": "EEST", "PHT": "PST",
	"ACT": "-05", "CLT": "-04", "CLST": "-03", "BRT": "-03", "BRST": "-02", "AST": "+03", "TRT": "+03", "IRST": "+0330", "GST": "+04",
	"IRDT": "+0430", "NPT": "+0545", "BST": "+06", "ICT": "+07", "MYT": "+08", "SGT": "+08",
}

// named returns the instant at which the zone's clocks showed wall under a name such as EDT.
func (c *wallClock) named(wall time.Time, name string) (time.Time, error) {
	if c.zone == nil {
		return wall, Misfit{fmt.Errorf("has the zone %q, which import cannot be sure of: %s", name, ZoneAdvice)}
	}
	early, late := c.instants(wall)
	if !c.changes() {
		if c.name = cmp.Or(c.name, name); name != c.name {
			return wall, Misfit{fmt.Errorf("follows times in %q, so no one offset fits: pass --timezone with a name such as America/Denver", c.name)}
		}
		return early, nil
	}
	for _, t := range []time.Time{early, late} {
		if own, _ := t.In(c.zone).Zone(); !t.IsZero() && (own == name || own == zoneAliases[name]) {
			return t, nil
		}
	}
	return early, Misfit{fmt.Errorf("is not how %s calls that time: pass the offset of %s, such as --timezone -05:00", c.zone, name)}
}
