package guess

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// timeHeading matches the usual names of a time column.
var timeHeading = regexp.MustCompile(`(?i)time|date|stamp|epoch|dttm|datum|zeit|fecha|yy-?mm|^t$|^t ?[(\[]|(^|[^a-z\d])(ts|dt|utc|unix)([^a-z\d]|$)`)

// rowTimeHeading matches those that can only mean the row's own time.
var rowTimeHeading = headingOf(`time[ _]?stamp|date[ _/]?time|time`)

// findTime finds the columns that say when a row is. It fails if another may be a part of the time.
func (g *guesser) findTime() error {
	named, err := g.find("--time-column", g.TimeColumns)
	switch {
	case err != nil:
		return err
	case len(g.TimeColumns) > 1:
		err = g.joinNamed(named)
	case len(named) > 0: // several share a heading
		err = g.chooseAmong(named)
	default:
		if err = g.choose(); err == nil {
			g.twinTimes = append(g.twinTimes, g.free(g.countsOwnTimes)...)
		}
	}
	if err != nil {
		return err
	}
	if len(g.time) == 1 && g.DecimalHours {
		g.time[0].As = mapping.DecimalHours
	}
	g.zoneColumns = g.free(func(c int) bool { return g.mostly(c, isZoneCell) })
	g.note("the time is in %s", parse.QuoteAll(g.names(g.time.Columns())))
	return g.checkGrid()
}

var (
	clockInHeading = regexp.MustCompile(`(?i)(^|\D)\d\d?([:h]\d\d| ?[ap]m\b)|^[0-2]?\d(\.[0-5][05]|-[0-2]?\dh?|h)$|^[0-2]\d[0134][05]$`)
	hourOfDay      = regexp.MustCompile(`^([01]?[02468]|0?3|0?9|15|2[0124])$`) // at which an equal part of the day ends
	slotHeading    = regexp.MustCompile(`(?i)^(h|he|hh|hr|hour|hour ending|period|sp|p|interval|slot|day|d)?[ _]?\d{1,4}(-\d{1,4})?h?$`)
)

// checkGrid refuses a table with a row for each day and a column for each part of it, unless its headings are stated.
func (g *guesser) checkGrid() error {
	const fewestHours = 23
	if _, anyClock := g.dated(); anyClock || g.HeadingLine > 0 {
		return nil
	}
	values := g.free(func(c int) bool { return g.mostly(c, parse.IsNumeric) })
	for _, r := range g.above {
		headed := func(heading *regexp.Regexp) []int {
			return slices.DeleteFunc(slices.Clone(values), func(c int) bool { return !heading.MatchString(r.Cell(c)) })
		}
		times := headed(clockInHeading)
		if slots := headed(slotHeading); len(slots) >= fewestHours || len(slots) >= 3 && len(headed(hourOfDay)) == len(values) {
			times = slots
		}
		if len(times) >= 2 && 2*len(times) >= len(values) {
			return fmt.Errorf("%s %d heads the columns with times, such as %.40q and %.40q, and a value gets only its row's time: give each time a row "+
				"of its own, or pass --heading-line %[2]d to store each column as a daily series", g.file.Unit, r.Line, r.Cell(times[0]), r.Cell(times[1]))
		}
	}
	return nil
}

// isCount reports whether a column holds numbers under the name of a time.
func (g *guesser) isCount(column int) bool {
	return timeHeading.MatchString(g.headings[column]) && g.mostly(column, parse.IsPlain)
}

// prefer returns the columns that pass a test, or all if none does.
func prefer(columns []int, test func(int) bool) []int {
	if passed := slices.DeleteFunc(slices.Clone(columns), func(c int) bool { return !test(c) }); len(passed) > 0 {
		return passed
	}
	return columns
}

// rivals returns the columns that may be the time as they stand.
func (g *guesser) rivals() []int {
	dates := g.free(func(c int) bool { return g.mostly(c, g.times.IsDate) })
	dates = prefer(dates, func(c int) bool { return !g.isDottedClock(c) })
	clocked := slices.IndexFunc(dates, func(c int) bool { return g.detail(c) > toTheDay })
	counts := g.free(func(c int) bool {
		if !g.isCount(c) || !g.mostly(c, g.isLikelyTime) {
			return false
		}
		// Beside full times a count is a value, unless it shows that those are on a local clock.
		agrees := func(likeness detail) bool {
			return !slices.ContainsFunc(g.sample, func(r reader.Row) bool { return !g.agree(r.Cell(dates[clocked]), r.Cell(c), likeness) })
		}
		return clocked < 0 || agrees(withClock) && !agrees(withZone)
	})
	return prefer(append(dates, counts...), g.isIndex)
}

// isIndex reports whether the program that wrote the file says that a column is the time.
func (g *guesser) isIndex(column int) bool {
	return g.headings[column] == "_time" || slices.Contains(g.file.Index, g.headings[column])
}

func (g *guesser) choose() error {
	if rivals := g.rivals(); len(rivals) > 0 {
		return g.chooseAmong(rivals)
	}
	// What is left is not a likely time as it stands, and the reading of the whole file says which flag it needs.
	for _, test := range []func(int) bool{
		func(c int) bool { return yearHeading.MatchString(g.headings[c]) },
		g.isCount,
		func(c int) bool {
			return c == 0 && g.mostly(c, parse.IsPlain) && (g.Epoch != "" || g.mostly(c, g.isLikelyTime))
		},
	} {
		if found := g.free(test); found != nil {
			return g.complete(found[0])
		}
	}
	return fmt.Errorf("found no column of times among %.1000s: pass --time-column, and --time-format or --epoch if need be",
		parse.QuoteAll(g.names(g.free(func(int) bool { return true }))))
}

// isDottedClock reports whether a column holds times of day such as 09.05.00, which also read as dates.
func (g *guesser) isDottedClock(column int) bool {
	return clockHeading.MatchString(g.headings[column]) && g.mostly(column, clockLike.MatchString)
}

// chooseAmong takes the column that says the most. The survey holds the others against it.
func (g *guesser) chooseAmong(rivals []int) error {
	best := slices.MaxFunc(rivals, func(a, b int) int { return int(g.detail(a) - g.detail(b)) })
	// Beside a day's values, a time may be that of just one of them, such as the highest.
	values := g.free(func(c int) bool { return g.mostly(c, parse.IsNumeric) })
	if g.detail(rivals[0]) == toTheDay && best > rivals[0] && len(values) > 1 && best > values[0] && !rowTimeHeading.MatchString(g.headings[best]) {
		return g.differentTimes(rivals[0], best)
	}
	g.twinTimes = slices.DeleteFunc(rivals, func(c int) bool { return c == best })
	return g.complete(best)
}

// isLikelyTime reports whether a cell is a time without a flag to say so, or with those given.
func (g *guesser) isLikelyTime(cell string) bool {
	_, ok := g.times.Glance(cell)
	return ok && (g.Epoch == parse.Excel || !parse.IsPlain(cell) || parse.Float(cell) > parse.LastSerial)
}

// detail is how much a column's times say.
type detail int

const (
	toTheDay detail = iota
	withClock
	withZone
)

func (g *guesser) detail(column int) detail {
	for i := range g.sample {
		if st, ok := g.times.Glance(g.sample[i].Cell(column)); ok && st.Clock > 0 {
			return withClock + detail(oneIf(st.Zoned || g.headedZone(column) != nil))
		}
	}
	return toTheDay
}

// agree reports whether a cell, if it is a time, is the very same as another, or its reading on a local clock, or its date.
func (g *guesser) agree(cell, other string, likeness detail) bool {
	same := func(a, b parse.Stamp) bool {
		switch apart := a.Instant().Sub(b.Instant()).Abs(); likeness {
		case withZone:
			return apart == 0
		case toTheDay:
			return apart < 48*time.Hour
		default:
			return isZoneApart(apart)
		}
	}
	a, okA := g.times.Glance(cell)
	b, okB := g.times.Glance(other)
	return !okA || okB && (same(a, b) || a.Swappable && same(a.Swapped(), b) || b.Swappable && same(a, b.Swapped()))
}
