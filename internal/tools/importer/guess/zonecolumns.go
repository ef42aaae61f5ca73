package guess

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/ask"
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

// checkZoneColumns holds the zone of times that name none against each column of zones, and each of times whose zone is known.
// That needs the date order and the zone, and so a reading of its own.
func (g *guesser) checkZoneColumns(clocks []int) error {
	own, zone := g.headedZone(g.time.Columns()...), cmp.Or(g.times.Zone.Location, time.UTC)
	if own != nil {
		clocks = nil
	}
	if len(clocks)+len(g.zoneColumns) == 0 || own != nil && sameZone(own, time.UTC) && g.Zone == nil {
		return nil
	}
	clock, tags := g.times.NewClock(), g.Mapping.With(mapping.Naming...)
	zones := map[string]*time.Location{} // of cells and headings
	for _, c := range clocks {
		zones[g.name(c)] = g.headedZone(c)
	}
	return g.file.Rows(reader.Surveying, func(r *reader.Row) error {
		at, bad := clock.Instant(g.time.Text(r), r.AppendKey(nil, tags))
		if bad != nil || r.Line < g.Mapping.DataLine || !r.Fits(len(g.headings)) {
			return nil //nolint:nilerr // the loader accounts for the row
		}
		when := time.Unix(0, at)
		for _, c := range g.zoneColumns {
			stated, known := zones[r.Cell(c)]
			if !known {
				if s, ok := parseTitle("time zone " + r.Cell(c)); ok {
					stated = s.zone
				}
				zones[r.Cell(c)] = stated
			}
			if r.Cell(c) != "" && (stated == nil && g.Zone == nil || stated != nil && offsetAt(when, stated) != offsetAt(when, zone)) {
				draft, _ := draftZone([]zoneStatement{{text: r.Cell(c)}})
				return ask.For("--timezone", draft, fmt.Errorf("%s %d: %q has the zone %.40q, but the time would be read in %s: pass --timezone, or%s if it holds each time's offset, "+
					"or --skip-column %[3]q", g.file.Unit, r.Line, g.name(c), r.Cell(c), zone, g.timeFlags(append(g.time.Columns(), c))))
			}
			if stated != nil || !zoneCell.MatchString(r.Cell(c)) {
				continue
			}
			if err := clock.CheckName(when, r.Cell(c)); err != nil {
				return fmt.Errorf("%s %d: %.40q in %q %w, or pass --skip-column %[4]q", g.file.Unit, r.Line, r.Cell(c), g.name(c), err)
			}
		}
		for _, c := range clocks {
			st, ok := g.times.Glance(r.Cell(c))
			if st.Swappable && g.times.DateOrder == mapping.MonthFirst {
				st = st.Swapped()
			}
			if headed := zones[g.name(c)]; !st.Zoned && headed != nil {
				st.Offset, st.Zoned = offsetAt(when, headed), true
			}
			if apart := st.Instant().Sub(when).Abs(); ok && st.Zoned && apart > 0 && isZoneApart(apart) {
				return ask.For("--time-column", g.name(c), fmt.Errorf("%s %d: %q has %.40q, which is not the row's time if that is read in %s: pass the right --timezone, "+
					"or --time-column %[3]q, or --skip-column %[3]q if it says when something else happened", g.file.Unit, r.Line, g.name(c), r.Cell(c), zone))
			}
		}
		return nil
	})
}

func isZoneApart(apart time.Duration) bool {
	return apart <= 14*time.Hour && apart%(15*time.Minute) == 0
}
