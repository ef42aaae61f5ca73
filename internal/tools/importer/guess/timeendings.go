package guess

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

var (
	// fractionHeadings match the units of a column that may count the parts of a second.
	fractionHeadings = map[mapping.Kind]*regexp.Regexp{
		mapping.Millis: headingOf(`milliseconds?|millis|millitm|m(illi)?secs?|(?-i:ms)`),
		mapping.Micros: headingOf(`microseconds?|micros|(u|µ|micro)secs?|(?-i:[uµ]s)`),
		mapping.Nanos:  headingOf(`nanoseconds?|nanos|n(ano)?secs?|(?-i:ns)`),
	}
	secondsHeading = headingOf(`s|secs?|seconds?|ss`)
	// spelledOut matches the headings of parts of a time that name nothing else. A minimum is min too, rain is mm, and a torque is Tz.
	spelledOut = regexp.MustCompile(`(?i)minu[tu]|se[ckg]([ou]nd|$)|^ss$|millitm|zone|offset`)
	statistic  = regexp.MustCompile(`(?i)^(max|maximum|mean|avg|average|median|std)\b`)
)

// withMinutes returns the column of a time of day, and those of its minute and second if it holds the hour.
func (g *guesser) withMinutes(hour int) ([]int, error) {
	columns := []int{hour}
	for _, heading := range []*regexp.Regexp{minuteHeading, secondHeading} {
		found := g.free(func(c int) bool { return heading.MatchString(g.headings[c]) })
		if found == nil || !hourHeading.MatchString(g.headings[hour]) || !g.mostly(hour, parse.IsPlain) {
			break
		}
		c := prefer(found, func(c int) bool { return c == hour+len(columns) })[0]
		// A short heading counts right after the hour, unless that has one row and other figures.
		own := strings.ToLower(g.headings[hour] + " " + g.headings[c])
		minutes := c == hour+1 && (own == "hh mm" || g.next(secondHeading) == c+1 ||
			!strings.ContainsAny(own, "([") && !strings.HasSuffix(own, "mm") && g.next(statistic) < 0 && g.isMinute(c, hour))
		if !minutes && !spelledOut.MatchString(g.headings[c]) {
			return nil, g.partOrValue(c, append(g.time.Columns(), columns...))
		}
		columns = append(columns, c)
	}
	return columns, nil
}

// isMinute reports whether a column never falls within an hour, and moves only if hours have several rows.
func (g *guesser) isMinute(column, hour int) bool {
	moves, rises := false, false
	for i := 1; i < len(g.sample); i++ {
		step := parse.Float(g.sample[i].Cell(column)) - parse.Float(g.sample[i-1].Cell(column))
		same := g.sample[i].Cell(hour) == g.sample[i-1].Cell(hour)
		if moves, rises = moves || step != 0 && i > 2, rises || same && step > 0; same && step < 0 {
			return false
		}
	}
	return rises || !moves
}

func (g *guesser) partOrValue(column int, before []int) error {
	return ask.For("--value-column", g.name(column), fmt.Errorf("%q may be a part of the time, or a column of values: pass%s if it is a part, or else --value-column %[1]q",
		g.name(column), g.timeFlags(append(before, column))))
}

func (g *guesser) timeFlags(columns []int) (flags string) {
	for _, name := range g.names(columns) {
		flags += fmt.Sprintf(" --time-column %q", name)
	}
	return flags
}

// unitOf returns a column's heading less the start that it shares with the time's, as tv_usec does with tv_sec.
func (g *guesser) unitOf(column int) string {
	own, time := g.headings[column], g.headings[g.lastPart()]
	if at := strings.LastIndexAny(own, "._ "); at > 0 && strings.HasPrefix(time+own[at:at+1], own[:at+1]) {
		return own[at+1:]
	}
	return own
}

// endingIn returns the kind of part that may follow a time of day and that a column may hold, or "".
func (g *guesser) endingIn(column int) mapping.Kind {
	for kind, heading := range fractionHeadings {
		if heading.MatchString(g.unitOf(column)) {
			return kind
		}
	}
	switch {
	case g.mostly(column, halfOfDay.MatchString):
		return mapping.Written
	case zoneHeading.MatchString(g.headings[column]), g.isAmong(column, g.TimeColumns) && g.mostly(column, isZoneCell):
		return mapping.Offset
	}
	return ""
}

// addEndings adds the columns that hold a fraction of the second, AM or PM, and the zone. The user may have named them.
func (g *guesser) addEndings() error {
	rows, _ := g.dated()
	var endings mapping.Parts
	for _, c := range g.free(func(c int) bool { return g.endingIn(c) != "" && g.sample.count(c, isFilled) > 0 }) {
		part := mapping.PartIn(c, g.endingIn(c))
		may, plainly := g.weighEnding(part, rows)
		if stated := g.isAmong(c, g.TimeColumns); stated || may && plainly {
			endings = append(endings, part)
		} else if may {
			return g.partOrValue(c, g.time.Columns())
		}
	}
	order := func(p mapping.Part) int { return slices.Index([]mapping.Kind{mapping.Written, mapping.Offset}, p.As) }
	slices.SortStableFunc(endings, func(a, b mapping.Part) int { return order(a) - order(b) })
	for _, part := range endings {
		bad := g.misfits(rows, part)
		if part.As.Subsecond() > 0 && slices.ContainsFunc(rows, g.countsOtherUnit) {
			bad = rows
		}
		if len(bad) == 0 {
			g.time = append(g.time, part)
		} else if st, _ := g.times.Glance(g.time.Text(&bad[0])); part.As != mapping.Offset || !st.Zoned && g.Zone == nil {
			return fmt.Errorf("%q seems to hold a part of the time, but import cannot read it (as in %.40q): see --timezone, "+
				"--time-format, --value-column and --skip-column", g.name(part.Column-1), bad[0].Cell(part.Column-1))
		}
	}
	return nil
}

// weighEnding reports whether a column may continue the time, and whether it plainly does. One like ms may be a duration.
func (g *guesser) weighEnding(part mapping.Part, rows sample) (may, plainly bool) {
	c, heading := part.Column-1, g.headings[part.Column-1]
	fits, plainly := 2*len(g.misfits(rows, part)) < len(rows), spelledOut.MatchString(heading)
	switch part.As {
	case mapping.Written:
		return true, true
	case mapping.Offset: // beside a heading that gives the zone, it is the site's
		return g.headedZone(g.time.Columns()...) == nil, plainly || !g.mostly(c, parse.IsPlain) || g.mostly(c, isZoneCell) || !fits
	}
	follows, terse := c == g.lastPart()+1, len([]rune(heading)) <= len("ms")
	fits = fits && g.sample.count(c, func(cell string) bool { return len(strings.TrimSuffix(cell, ".0")) > part.As.Subsecond() }) == 0
	others := g.where(func(other int) bool {
		return other != c && g.isFree(other) && g.sample.count(other, parse.IsNumeric) > 0
	})
	return fits && len(others) > 0 && (follows || !terse) || strings.HasPrefix(strings.ToLower(heading), "milli"),
		fits && (strings.EqualFold(heading, "millitm") || follows && !terse && secondsHeading.MatchString(g.unitOf(g.lastPart())))
}

// countsOtherUnit reports whether a row's time is a count of something else than seconds, whose fraction would not be a second's.
func (g *guesser) countsOtherUnit(r reader.Row) bool {
	text := g.time.Text(&r)
	_, dated := parse.Date(text)
	v := parse.Float(text)
	return !dated && parse.IsPlain(text) && g.TimeLayout == "" && g.Epoch != "s" && (g.Epoch != "" || v < parse.EarliestLikely || v >= parse.LatestLikely)
}
