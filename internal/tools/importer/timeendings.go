package importer

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
)

var (
	// spelledOut matches the headings of parts of a time that name nothing else. A minimum is min too, and rain is mm.
	spelledOut = regexp.MustCompile(`(?i)minu[tu]|se[ckg][ou]nd|millitm|zone|offset`)
	statistic  = regexp.MustCompile(`(?i)^(max|maximum|mean|avg|average|median|std)\b`)
)

// withMinutes returns the column of a time of day, and those of its minute and second if it holds the hour.
func (f timeFinder) withMinutes(clock int) ([]int, error) {
	columns := []int{clock}
	for _, heading := range []*regexp.Regexp{minuteHeading, secondHeading} {
		found := f.free(func(c int) bool { return heading.MatchString(f.headings[c]) })
		if found == nil || !hourHeading.MatchString(f.headings[clock]) || !f.mostly(clock, isPlainNumber) {
			break
		}
		c := prefer(found, func(c int) bool { return c == columns[len(columns)-1]+1 })[0]
		if !spelledOut.MatchString(f.headings[c]) && !f.isPlainlyPart(c, columns) {
			return nil, f.partOrValue(c, append(f.time.columns(), columns...))
		}
		columns = append(columns, c)
	}
	return columns, nil
}

// isPlainlyPart reports whether a column under a short heading continues a time of day, as its place and its numbers show.
func (f timeFinder) isPlainlyPart(column int, clock []int) bool {
	const fewestRows = 4
	heading, before := strings.ToLower(f.headings[column]), append(f.time.columns(), clock...)
	switch {
	case column != clock[len(clock)-1]+1, strings.ContainsAny(heading, "(["):
		return false
	case len(clock) > 1, f.next(secondHeading) == column+1, f.tellsRowsApart(column, before):
		return true
	case heading == "mm":
		return strings.EqualFold(f.headings[clock[0]], "hh")
	}
	steady := f.sample.count(column, func(cell string) bool { return cell == f.sample[0].cell(column) }) == len(f.sample)
	return f.next(statistic) < 0 && (steady || len(f.sample) < fewestRows)
}

// tellsRowsApart reports whether a column rises between a device's rows whose time is otherwise the same, or always falls there.
func (f timeFinder) tellsRowsApart(column int, time []int) bool {
	key := slices.Clone(time)
	for c := range f.headings {
		if f.isAmong(c, f.TagColumns) {
			key = append(key, c)
		}
	}
	last := map[string]float64{}
	rises, falls := 0, 0
	for _, r := range f.sample {
		when, v := "", plainFloat(r.cell(column))
		for _, c := range key {
			when += r.cell(c) + "\xff"
		}
		if before, again := last[when]; again {
			rises, falls = rises+oneIf(v > before), falls+oneIf(v < before)
		}
		last[when] = v
	}
	return max(rises, falls) > 4*min(rises, falls)
}

func (f timeFinder) partOrValue(column int, before []int) error {
	parts := ""
	for _, name := range f.names(append(before, column)) {
		parts += fmt.Sprintf(" --time-column %q", name)
	}
	return fmt.Errorf("%q may be a part of the time, or a column of values: pass%s if it is a part, or else --value-column %[1]q", f.name(column), parts)
}

func (f timeFinder) holdsZones(column int) bool { return f.mostly(column, isZoneCell) }

// isEnding reports whether a column that is named as a part of the time is one of those that may follow the time of day.
func (f timeFinder) isEnding(column int) bool {
	return f.fractionDigits(column) > 0 || f.mostly(column, halfOfDay.MatchString) || f.holdsZones(column) ||
		zoneHeading.MatchString(f.headings[column])
}

func zonePart(column int) timePart { return timePart{column: column, before: " ", trim: ".0"} }

// mayBeReadings reports whether a column headed like Tz, as a torque is too, has numbers that change more than summer time would.
func (f timeFinder) mayBeReadings(column int) bool {
	const mostChanges = 3 // in a sample of days
	if spelledOut.MatchString(f.headings[column]) || f.holdsZones(column) || !f.mostly(column, isPlainNumber) {
		return false
	}
	moved := 0.0
	for i := 1; i < len(f.sample); i++ {
		moved += math.Abs(plainFloat(f.sample[i].cell(column)) - plainFloat(f.sample[i-1].cell(column)))
	}
	return moved > mostChanges
}

// addEndings adds the columns that hold a fraction of the second, AM or PM, and the zone. The user has named some of them.
func (f timeFinder) addEndings(named []int) error {
	zone := f.next(zoneHeading)
	half := append(f.free(func(c int) bool { return f.mostly(c, halfOfDay.MatchString) }), -1)[0]
	if at := slices.IndexFunc(named, f.holdsZones); at >= 0 {
		zone = named[at]
	}
	if !slices.Contains(named, zone) && f.headedZone(f.time.columns()...) != nil {
		zone = -1 // it is the site's, or must agree with the heading
	}
	if zone >= 0 && !slices.Contains(named, zone) && f.mayBeReadings(zone) && len(f.misfits(f.sample, timeParts{zonePart(zone)})) < len(f.sample) {
		return f.partOrValue(zone, f.time.columns())
	}
	fractions, err := f.fractions(named)
	if err != nil {
		return err
	}
	for _, part := range append(fractions, timePart{column: half, before: " "}, zonePart(zone)) {
		if part.column < 0 || f.sample.count(part.column, isFilled) == 0 {
			continue
		}
		rows, _ := f.dated()
		bad := f.misfits(rows, timeParts{part})
		if part.isSubsecond() && slices.ContainsFunc(rows, f.countsOtherUnit) {
			bad = rows
		}
		if len(bad) == 0 {
			f.time = append(f.time, part)
			continue
		}
		if st, _ := f.times.glance(f.time.text(&bad[0])); part.column == zone && (st.zoned || f.Zone != nil) {
			continue
		}
		return fmt.Errorf("%q seems to hold a part of the time, but import cannot read it (as in %.40q): see --timezone, "+
			"--time-format, --value-column and --skip-column", f.name(part.column), bad[0].cell(part.column))
	}
	return nil
}
