package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// timeHeading matches the usual names of a time column.
var timeHeading = regexp.MustCompile(`(?i)time|date|stamp|epoch|dttm|datum|zeit|fecha|yy-?mm|^t$|^t ?[(\[]|(^|[^a-z\d])(ts|dt|utc|unix)([^a-z\d]|$)`)

// rowTimeHeading matches those that can only mean the row's own time.
var rowTimeHeading = headingOf(`time[ _]?stamp|date[ _/]?time|time`)

// timeFinder decides, from a table's headings and sample, which columns say when a row is.
type timeFinder struct {
	*table
	*Options
	times *timeline
}

// findTime sets the table's time. It fails if another column may be the time, or a part of it.
func (j *job) findTime(t *table, times *timeline) error {
	f := timeFinder{t, &j.Options, times}
	named, err := t.find("--time-column", j.TimeColumns)
	switch {
	case err != nil:
		return err
	case len(j.TimeColumns) > 1:
		err = f.joinNamed(named)
	case len(named) > 1: // they share a heading
		err = f.chooseAmong(named)
	case len(named) > 0:
		err = f.complete(named[0])
	default:
		if err = f.choose(); err == nil {
			t.twinTimes = append(t.twinTimes, f.free(f.countsOwnTimes)...)
		}
	}
	if err != nil {
		return err
	}
	if len(t.time) == 1 {
		t.time[0].hours = j.DecimalHours
	}
	t.zoneColumns = f.free(f.holdsZones)
	j.report.note("the time is in %s", quoteAll(t.names(t.time.columns())))
	return f.checkGrid()
}

var (
	clockInHeading = regexp.MustCompile(`(?i)(^|\D)\d\d?([:h]\d\d| ?[ap]m\b)|^[0-2]?\d(\.[0-5][05]|-[0-2]?\dh?|h)$|^[0-2]\d[0134][05]$`)
	slotHeading    = regexp.MustCompile(`(?i)^(h|he|hh|hr|hour|hour ending|period|sp|p|interval|slot|day|d)?[ _]?\d{1,4}(-\d{1,4})?h?$`)
)

// checkGrid refuses a table with a row for each day and a column for each part of it, unless its headings are stated.
func (f timeFinder) checkGrid() error {
	const fewestHours = 23
	if _, anyClock := f.dated(); anyClock || f.HeadingLine > 0 {
		return nil
	}
	values := f.free(func(c int) bool { return f.mostly(c, isNumeric) })
	for _, r := range f.above {
		headed := func(heading *regexp.Regexp) []int {
			return slices.DeleteFunc(slices.Clone(values), func(c int) bool { return !heading.MatchString(r.cell(c)) })
		}
		times := headed(clockInHeading)
		if slots := headed(slotHeading); len(slots) >= fewestHours || divideTheDay(r, slots) {
			times = slots
		}
		if len(times) >= 2 && 2*len(times) >= len(values) {
			return fmt.Errorf("%s %d heads the columns with times, such as %.40q and %.40q, and a value gets only its row's time: give each time a row "+
				"of its own, or pass --heading-line %[2]d to store each column as a daily series", f.times.place, r.line, r.cell(times[0]), r.cell(times[1]))
		}
	}
	return nil
}

// divideTheDay reports whether some headings are the hours at which equal parts of a day begin or end, as 0, 6, 12 and 18 are.
func divideTheDay(r row, columns []int) bool {
	if len(columns) < 3 || 24%len(columns) != 0 {
		return false
	}
	step, first := 24/len(columns), r.cell(columns[0])
	for i, c := range columns {
		hour, err := strconv.Atoi(r.cell(c))
		if err != nil || hour != (i+oneIf(strings.Trim(first, "0") != ""))*step {
			return false
		}
	}
	return true
}

// free returns the columns that pass a test, and that neither a flag nor the time has taken.
func (f timeFinder) free(test func(column int) bool) (columns []int) {
	for c := range f.headings {
		if f.isFree(c, f.Options) && !f.isAmong(c, f.ValueColumns) && test(c) {
			columns = append(columns, c)
		}
	}
	return columns
}

// mostly reports whether at least half of a column's cells, and some, pass a test.
func (f timeFinder) mostly(column int, test func(string) bool) bool {
	n := f.sample.count(column, test)
	return n > 0 && 2*n >= f.sample.count(column, isFilled)
}

// isCount reports whether a column holds numbers under the name of a time.
func (f timeFinder) isCount(column int) bool {
	return timeHeading.MatchString(f.headings[column]) && f.mostly(column, isPlainNumber)
}

// prefer returns the columns that pass a test, or all if none does.
func prefer(columns []int, test func(int) bool) []int {
	if passed := slices.DeleteFunc(slices.Clone(columns), func(c int) bool { return !test(c) }); len(passed) > 0 {
		return passed
	}
	return columns
}

// rivals returns the columns that may be the time as they stand.
func (f timeFinder) rivals() []int {
	dates := f.free(func(c int) bool { return f.mostly(c, f.times.isDate) })
	dates = prefer(dates, func(c int) bool { return !f.isDottedClock(c) })
	clocked := slices.IndexFunc(dates, func(c int) bool { return f.detail(c) > toTheDay })
	counts := f.free(func(c int) bool {
		if !f.isCount(c) || !f.mostly(c, f.times.isLikely) {
			return false
		}
		// Beside full times a count is a value, unless it shows that those are on a local clock.
		return clocked < 0 || f.agrees(dates[clocked], c, withClock) && !f.agrees(dates[clocked], c, withZone)
	})
	return prefer(append(dates, counts...), f.isIndex)
}

// isIndex reports whether the program that wrote the file says that a column is the time.
func (t *table) isIndex(column int) bool {
	return t.headings[column] == fluxTime || slices.Contains(t.index, t.headings[column])
}

func (f timeFinder) choose() error {
	if rivals := f.rivals(); len(rivals) > 0 {
		return f.chooseAmong(rivals)
	}
	// What is left is not a likely time as it stands, and the reading of the whole file says which flag it needs.
	for _, test := range []func(int) bool{
		func(c int) bool { return yearHeading.MatchString(f.headings[c]) },
		f.isCount,
		func(c int) bool {
			return c == 0 && f.mostly(c, isPlainNumber) && (f.Epoch != "" || f.mostly(c, f.times.isLikely))
		},
	} {
		if found := f.free(test); found != nil {
			return f.complete(found[0])
		}
	}
	return fmt.Errorf("found no column of times among %.1000s: pass --time-column, and --time-format or --epoch if need be",
		quoteAll(f.names(f.free(func(int) bool { return true }))))
}

// isDottedClock reports whether a column holds times of day such as 09.05.00, which also read as dates.
func (f timeFinder) isDottedClock(column int) bool {
	return clockHeading.MatchString(f.headings[column]) && f.mostly(column, clockLike.MatchString)
}

// chooseAmong takes the column that says the most, provided that the others say nothing else.
func (f timeFinder) chooseAmong(rivals []int) error {
	best := slices.MaxFunc(rivals, func(a, b int) int { return int(f.detail(a) - f.detail(b)) })
	if f.detail(rivals[0]) == toTheDay && rivals[0] != best && f.datesOneExtreme(best) {
		return f.differentTimes(rivals, best)
	}
	for _, c := range rivals {
		switch {
		case c == best, f.detail(c) > toTheDay && f.isEvent(c, best, nil):
		case f.agrees(c, best, f.likeness(c, best)):
			f.twinTimes = append(f.twinTimes, c)
		default:
			return f.differentTimes(rivals, c)
		}
	}
	return f.complete(best)
}

// detail is how much a column's times say.
type detail int

const (
	toTheDay detail = iota
	withClock
	withZone
)

func (f timeFinder) detail(column int) detail {
	for i := range f.sample {
		if st, ok := f.times.glance(f.sample[i].cell(column)); ok && st.clock > 0 {
			return withClock + detail(oneIf(st.zoned || f.headedZone(column) != nil))
		}
	}
	return toTheDay
}

// likeness returns how closely a column must agree with the best one to say nothing else.
func (f timeFinder) likeness(column, best int) detail {
	if own := f.detail(column); own < f.detail(best) {
		return own
	}
	return withZone
}

// agrees reports whether a column holds the very times of another, or their readings on a local clock, or their dates.
func (f timeFinder) agrees(column, best int, likeness detail) bool {
	return !slices.ContainsFunc(f.sample, func(r row) bool { return !f.agreesIn(&r, column, best, likeness) })
}

func (f timeFinder) agreesIn(r *row, column, best int, likeness detail) bool {
	same := func(a, b stamp) bool {
		switch apart := a.instant().Sub(b.instant()).Abs(); likeness {
		case withZone:
			return apart == 0
		case toTheDay:
			return apart < 48*time.Hour
		default:
			return isZoneApart(apart)
		}
	}
	a, okA := f.times.glance(r.cell(column))
	b, okB := f.times.glance(r.cell(best))
	return !okA || okB && (same(a, b) || a.swappable && same(a.swapped(), b) || b.swappable && same(a, b.swapped()))
}

// The columns that InfluxDB's query CSV and pandas add to a table.
const (
	fluxTime, fluxTable = "_time", "table"
	pandasIndex         = "__index_level_"
)

// isBookkeeping reports whether a column's numbers only count rows or tables, for the program that wrote them.
func (t *table) isBookkeeping(name string) bool {
	return strings.HasPrefix(name, pandasIndex) || t.namesTables(name)
}

// namesTables reports whether a column is the one that numbers InfluxDB's tables. Unlike an index of pandas, it cannot name devices.
func (t *table) namesTables(name string) bool {
	return name == fluxTable && slices.Contains(t.headings, fluxTime)
}
