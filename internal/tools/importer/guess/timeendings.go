package guess

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
)

var (
	// spelledOut matches the headings of parts of a time that name nothing else. A minimum is min too, and rain is mm.
	spelledOut = regexp.MustCompile(`(?i)minu[tu]|se[ckg][ou]nd|millitm|zone|offset`)
	statistic  = regexp.MustCompile(`(?i)^(max|maximum|mean|avg|average|median|std)\b`)
)

// withMinutes returns the column of a time of day, and those of its minute and second if it holds the hour.
func (g *guesser) withMinutes(clock int) ([]int, error) {
	columns := []int{clock}
	for _, heading := range []*regexp.Regexp{minuteHeading, secondHeading} {
		found := g.free(func(c int) bool { return heading.MatchString(g.headings[c]) })
		if found == nil || !hourHeading.MatchString(g.headings[clock]) || !g.mostly(clock, parse.IsPlain) {
			break
		}
		c := prefer(found, func(c int) bool { return c == columns[len(columns)-1]+1 })[0]
		if !spelledOut.MatchString(g.headings[c]) && !g.isPlainlyPart(c, columns) {
			return nil, g.partOrValue(c, append(g.time.Columns(), columns...))
		}
		columns = append(columns, c)
	}
	return columns, nil
}

// isPlainlyPart reports whether a column under a short heading continues a time of day, as its place and its numbers show.
func (g *guesser) isPlainlyPart(column int, clock []int) bool {
	const fewestRows = 4
	heading, before := strings.ToLower(g.headings[column]), append(g.time.Columns(), clock...)
	switch {
	case column != clock[len(clock)-1]+1, strings.ContainsAny(heading, "(["):
		return false
	case len(clock) > 1, g.next(secondHeading) == column+1, g.tellsRowsApart(column, before):
		return true
	case heading == "mm":
		return strings.EqualFold(g.headings[clock[0]], "hh")
	}
	steady := g.sample.count(column, func(cell string) bool { return cell == g.sample[0].Cell(column) }) == len(g.sample)
	return g.next(statistic) < 0 && (steady || len(g.sample) < fewestRows)
}

// tellsRowsApart reports whether a column rises between a device's rows whose time is otherwise the same, or always falls there.
func (g *guesser) tellsRowsApart(column int, time []int) bool {
	key := append(g.Mapping.With(mapping.Naming...), time...)
	last := map[string]float64{}
	rises, falls := 0, 0
	for _, r := range g.sample {
		when, v := string(r.AppendKey(nil, key)), parse.Float(r.Cell(column))
		if before, again := last[when]; again {
			rises, falls = rises+oneIf(v > before), falls+oneIf(v < before)
		}
		last[when] = v
	}
	return max(rises, falls) > 4*min(rises, falls)
}

func (g *guesser) partOrValue(column int, before []int) error {
	parts := ""
	for _, name := range g.names(append(before, column)) {
		parts += fmt.Sprintf(" --time-column %q", name)
	}
	return fmt.Errorf("%q may be a part of the time, or a column of values: pass%s if it is a part, or else --value-column %[1]q", g.name(column), parts)
}

func (g *guesser) holdsZones(column int) bool { return g.mostly(column, isZoneCell) }

// isEnding reports whether a column that is named as a part of the time is one of those that may follow the time of day.
func (g *guesser) isEnding(column int) bool {
	return g.fractionKind(column) != "" || g.mostly(column, halfOfDay.MatchString) || g.holdsZones(column) ||
		zoneHeading.MatchString(g.headings[column])
}

// mayBeReadings reports whether a column headed like Tz, as a torque is too, has numbers that change more than summer time would.
func (g *guesser) mayBeReadings(column int) bool {
	const mostChanges = 3 // in a sample of days
	if spelledOut.MatchString(g.headings[column]) || g.holdsZones(column) || !g.mostly(column, parse.IsPlain) {
		return false
	}
	moved := 0.0
	for i := 1; i < len(g.sample); i++ {
		moved += math.Abs(parse.Float(g.sample[i].Cell(column)) - parse.Float(g.sample[i-1].Cell(column)))
	}
	return moved > mostChanges
}

// addEndings adds the columns that hold a fraction of the second, AM or PM, and the zone. The user has named some of them.
func (g *guesser) addEndings(named []int) error {
	zone := g.next(zoneHeading)
	half := append(g.free(func(c int) bool { return g.mostly(c, halfOfDay.MatchString) }), -1)[0]
	if at := slices.IndexFunc(named, g.holdsZones); at >= 0 {
		zone = named[at]
	}
	if !slices.Contains(named, zone) && g.headedZone(g.time.Columns()...) != nil {
		zone = -1 // it is the site's, or must agree with the heading
	}
	if zone >= 0 && !slices.Contains(named, zone) && g.mayBeReadings(zone) && len(g.misfits(g.sample, mapping.PartIn(zone, mapping.Offset))) < len(g.sample) {
		return g.partOrValue(zone, g.time.Columns())
	}
	fractions, err := g.fractions(named)
	if err != nil {
		return err
	}
	for _, part := range append(fractions, mapping.PartIn(half, mapping.Written), mapping.PartIn(zone, mapping.Offset)) {
		c := part.Column - 1
		if c < 0 || g.sample.count(c, isFilled) == 0 {
			continue
		}
		rows, _ := g.dated()
		bad := g.misfits(rows, part)
		if part.As.Subsecond() > 0 && slices.ContainsFunc(rows, g.countsOtherUnit) {
			bad = rows
		}
		if len(bad) == 0 {
			g.time = append(g.time, part)
			continue
		}
		if st, _ := g.times.Glance(g.time.Text(&bad[0])); c == zone && (st.Zoned || g.Zone != nil) {
			continue
		}
		return fmt.Errorf("%q seems to hold a part of the time, but import cannot read it (as in %.40q): see --timezone, "+
			"--time-format, --value-column and --skip-column", g.name(c), bad[0].Cell(c))
	}
	return nil
}
