package guess

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// checkZoneFlag fails if --timezone would overrule the time's heading, in a file that has other clocks for it to describe.
func (g *guesser) checkZoneFlag(clocks []int) error {
	own := g.headedZone(g.time.Columns()...)
	if g.Zone == nil || own == nil || sameZone(own, g.Zone) {
		return nil
	}
	for _, c := range slices.Concat(g.zoneColumns, clocks) {
		if !sameZone(own, cmp.Or(g.headedZone(c), g.Zone)) {
			return fmt.Errorf("%q is headed as being in %s, and --timezone says %s, which may be meant for %q: leave --timezone out, "+
				"or pass --skip-column %[4]q if the heading is wrong", g.name(g.time.Columns()[0]), own, g.Zone, g.name(c))
		}
	}
	return nil
}

// checkZoneColumns holds each row's instant against the columns that show the zone of times that name none.
// That needs the date order and the zone, and so a reading of its own.
func (g *guesser) checkZoneColumns(clocks []int) error {
	var checks []func(r *reader.Row, at int64) error
	own, zone := g.headedZone(g.time.Columns()...), cmp.Or(g.times.Zone.Location, time.UTC)
	for _, c := range g.zoneColumns {
		checks = append(checks, g.offsetCheck(c, zone))
	}
	for _, c := range clocks {
		if own == nil {
			checks = append(checks, g.instantCheck(c, zone))
		}
	}
	if checks == nil || own != nil && sameZone(own, time.UTC) && g.Zone == nil {
		return nil
	}
	clock, tags := g.times.NewClock(), g.Mapping.With(mapping.Naming...)
	return g.file.Rows(reader.Surveying, func(r *reader.Row) error {
		at, bad := clock.Instant(g.time.Text(r), r.AppendKey(nil, tags))
		for i := 0; i < len(checks) && bad == nil && r.Line >= g.Mapping.DataLine && g.fits(r); i++ {
			if err := checks[i](r, at); err != nil {
				return fmt.Errorf("%s %d: %w", g.file.Unit, r.Line, err)
			}
		}
		return nil
	})
}

func (g *guesser) offsetCheck(column int, zone *time.Location) func(*reader.Row, int64) error {
	var last string
	var stated *time.Location
	return func(r *reader.Row, at int64) error {
		cell := r.Cell(column)
		if cell != last {
			s, _ := readZone(cell, inSetting)
			last, stated = cell, s.zone
		}
		when := time.Unix(0, at)
		if cell == "" || stated == nil && g.Zone != nil || stated != nil && offsetAt(when, stated) == offsetAt(when, zone) {
			return nil
		}
		parts := ""
		for _, name := range append(g.names(g.time.Columns()), g.name(column)) {
			parts += fmt.Sprintf(" --time-column %q", name)
		}
		return fmt.Errorf("%q has the zone %.40q, but the time would be read in %s: pass --timezone, or%s if it holds each time's offset, "+
			"or --skip-column %[1]q", g.name(column), cell, zone, parts)
	}
}

// instantCheck fails where a column whose zone is known is off from the row's time by just as much as a zone can be.
func (g *guesser) instantCheck(column int, zone *time.Location) func(*reader.Row, int64) error {
	headed := g.headedZone(column)
	return func(r *reader.Row, at int64) error {
		st, ok := g.times.Glance(r.Cell(column))
		if !ok || !st.Zoned && headed == nil {
			return nil
		}
		if st.Swappable && g.times.DateOrder == mapping.MonthFirst {
			st = st.Swapped()
		}
		when := time.Unix(0, at)
		if !st.Zoned {
			st.Offset = offsetAt(when, headed)
		}
		if apart := st.Instant().Sub(when).Abs(); apart == 0 || !isZoneApart(apart) {
			return nil
		}
		return fmt.Errorf("%q has %.40q, which is not the row's time if that is read in %s: pass the right --timezone, "+
			"or --time-column %[1]q, or --skip-column %[1]q if it says when something else happened", g.name(column), r.Cell(column), zone)
	}
}

func isZoneApart(apart time.Duration) bool {
	return apart <= 14*time.Hour && apart%(15*time.Minute) == 0
}
