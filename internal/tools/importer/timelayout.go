package importer

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
)

// utcInLayout matches a layout that spells out UTC, which package time passes over as any other text.
var utcInLayout = regexp.MustCompile(`(\dZ|UTC|GMT)\)?$`)

// readLayout reads a time by --time-format. It returns an instant if the text settles its zone. Otherwise it returns what the local
// clock showed, and any name such as EDT that stands in the text.
func (tl *timeline) readLayout(s string) (t time.Time, zoned bool, name string, err error) {
	t, err = time.ParseInLocation(tl.layout, s, time.UTC) // the names of this machine's zone must mean no more than others
	if misfit, ok := errors.AsType[*time.ParseError](err); ok && strings.Contains(misfit.Message, "month out of range") {
		return t, false, "", errNoSuchMonth
	} else if err != nil {
		return t, false, "", errors.New("does not fit --time-format")
	}
	switch {
	case strings.Contains(tl.layout, "-07"), strings.Contains(tl.layout, "Z07"):
		return t, true, "", nil
	case !strings.Contains(tl.layout, "MST"):
		return t, tl.layoutInUTC, "", nil
	}
	name, _ = t.Zone()
	var st stamp
	if c := (cursor{s: name}); c.zone(&st) && st.zoned && c.done() {
		return t.UTC().Add(-st.offset), true, "", nil // a name has not moved it
	}
	return t.UTC(), false, name, nil
}

func (tl *timeline) observeLayout(s string, line int) bool {
	t, zoned, name, err := tl.readLayout(s)
	if errors.Is(err, errNoSuchMonth) {
		tl.swapped.keepFirst(line, s)
	}
	if err != nil {
		return false
	}
	tl.local, tl.anyClock = tl.local || !zoned, tl.anyClock || stampOf(t, zoned).clock > 0
	if name != "" {
		tl.zoneName.keepFirst(line, name)
		if name != tl.zoneName.text {
			tl.otherZoneName.keepFirst(line, name)
		}
	}
	return true
}

// checkZoneNames makes sure that --timezone can stand for the names in the times.
func (tl *timeline) checkZoneNames() error {
	switch name, other := tl.zoneName, tl.otherZoneName; {
	case name.line > 0 && tl.clock.zone == nil:
		return fmt.Errorf("%s %d has the zone %q, which import cannot be sure of: %s", tl.place, name.line, name.text, zoneAdvice)
	case other.line > 0 && !tl.clock.changes():
		return fmt.Errorf("%s %d has the zone %q and %s %d has %q, so no one offset fits: pass --timezone with a name such as America/Denver",
			tl.place, name.line, name.text, tl.place, other.line, other.text)
	}
	return nil
}

// germanZoneNames are what the zone database calls otherwise.
var germanZoneNames = map[string]string{"MEZ": "CET", "MESZ": "CEST"}

// named returns the instant at which the zone's clocks showed wall under a name such as EDT.
func (c *localClock) named(wall time.Time, name string) (time.Time, error) {
	early, late := c.instants(wall)
	for _, t := range []time.Time{early, late} {
		if own, _ := t.In(c.zone).Zone(); !t.IsZero() && (own == name || own == germanZoneNames[name]) {
			return t, nil
		}
	}
	return early, clockChangeError{fmt.Errorf("is not how %s calls that time: pass the offset of %s, such as --timezone -05:00", c.zone, name)}
}
