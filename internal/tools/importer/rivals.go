package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// extremeWord matches a word in the heading of the times at which something was highest or lowest.
var extremeWord = regexp.MustCompile(`^(time|date)?(.{0,4}(tmx|tmn|max)|t?min|(max|min)im(um|al|a)|peaks?|(wind)?gusts?|highest|lowest)(temp|wind|gust)?(time|date)?$`)

// minutes matches an interval, such as "15 min".
var minutes = regexp.MustCompile(`(?i)(^|[^a-z\d])\d+[ _-]?min`)

func namesExtreme(heading string) bool {
	return slices.ContainsFunc(wordsOf(minutes.ReplaceAllString(heading, " ")), extremeWord.MatchString)
}

// isEvent reports whether a column beside a logger's own time, which comes first, says when something else happened, such as the highest gust.
// It must not be the time of the values next to it, as in a file with a pair of time and value for each sensor.
// later is nil until all rows have been read.
func (f timeFinder) isEvent(column, best int, later *strayWatch) bool {
	heading := strings.ToLower(f.headings[column])
	if best != 0 || !rowTimeHeading.MatchString(f.headings[best]) || rowTimeHeading.MatchString(unnumbered(heading)) {
		return false
	}
	words := wordsOf(f.headings[column])
	var next []string
	if column+1 < len(f.headings) {
		next = wordsOf(f.headings[column+1])
	}
	leads := isNamedFor(words, next) // it stands before a column that it may be named for
	if namesExtreme(f.headings[column]) && !later.strays() && f.datesExtreme(column, best, leads, namesAll(words, next)) {
		return true
	}
	if leads {
		return false
	}
	var values []int // with those that have none yet
	for c := range f.headings {
		if c != column && f.isFree(c, f.Options) && f.headings[c] != "" && (f.mostly(c, isNumeric) || f.sample.count(c, isFilled) == 0) {
			values = append(values, c)
		}
	}
	return len(values) == 0 || (column < values[0] || column > values[len(values)-1]) && !slices.ContainsFunc(values, func(c int) bool {
		name := wordsOf(f.headings[c])
		return len(name) > 0 && slices.Contains(words, name[0])
	})
}

// datesExtreme reports whether a column that is headed as the time of an extreme holds that of an earlier column. Its
// cells must bear that out, and where the headings leave doubt they must also be unlike a clock's.
func (f timeFinder) datesExtreme(column, best int, leads, namesNext bool) bool {
	words, earlier := wordsOf(f.headings[column]), f.headings[best+1:column]
	named := func(heading string) bool { return namesAll(words, wordsOf(heading)) }
	cells := f.weighExtreme(column, best)
	switch {
	case cells.strays || namesNext:
		return false
	case leads:
		return named(f.headings[column-1]) && cells.uneven
	case slices.ContainsFunc(earlier, named):
		return true
	default:
		return slices.ContainsFunc(earlier, namesExtreme) && !cells.even
	}
}

// datesOneExtreme reports whether a column is headed as the time of one of several values, and so not of the others.
func (f timeFinder) datesOneExtreme(column int) bool {
	words, values := wordsOf(f.headings[column]), f.free(func(c int) bool { return f.mostly(c, isNumeric) })
	return len(values) > 1 && (namesExtreme(f.headings[column]) || slices.Contains(words, "high") || slices.Contains(words, "low"))
}

// isNamedFor reports whether a time's heading has all of a name, or the name all that the heading says besides "time".
func isNamedFor(words, name []string) bool {
	return namesAll(words, name) || namesAll(name, slices.DeleteFunc(slices.Clone(words), timeHeading.MatchString))
}

func namesAll(words, name []string) bool {
	return len(name) > 0 && !slices.ContainsFunc(name, func(word string) bool { return !slices.Contains(words, word) })
}

// rivalWatch holds every other column of times against the row's own, in every row.
type rivalWatch struct {
	timeFinder
	rivals []*rival
}

type rival struct {
	*column
	counted  bool // it holds times as numbers
	likeness detail
	seen     bool
	clocked  bool // some cell has a time of day
	differs  example
	extreme  *strayWatch // if it is headed as the time of one
}

func newRivalWatch(f timeFinder, columns []*column) *rivalWatch {
	w := &rivalWatch{timeFinder: f}
	for _, c := range columns {
		one := &rival{column: c, counted: slices.Contains(f.twinTimes, c.index)}
		if namesExtreme(c.name) {
			one.extreme = new(strayWatch)
		}
		w.rivals = append(w.rivals, one)
	}
	return w
}

// observe sees a row, after the columns have.
func (w *rivalWatch) observe(r *row) {
	best := w.time[0].column
	for _, c := range w.rivals {
		if c.extreme != nil && c.last == text {
			c.extreme.observe(w.timeFinder, r, c.index, best)
		}
		if (c.last != text || c.times == 0) && !c.counted || c.differs.line > 0 {
			continue
		}
		cell := r.cell(c.index)
		own, ok := w.times.glance(cell)
		if !ok {
			// A time of day alone may be a sensor's own too.
			whole, _ := w.times.glance(w.time.text(r))
			if at := (cursor{s: cell}); isClock(cell) && at.clock(&own) && timeHeading.MatchString(c.name) &&
				whole.clock > 0 && (own.clock-whole.clock).Abs()%(15*time.Minute) >= time.Minute && w.splitsValues(c.index) {
				c.clocked = true
				c.differs.keepFirst(r.line, cell)
			}
			continue
		}
		if !c.seen {
			c.seen, c.likeness = true, w.likeness(c.index, best)
			if w.sample.count(c.index, isFilled) == 0 && (own.hasClock || own.clock > 0) {
				c.likeness = withZone
			}
		}
		c.clocked = c.clocked || own.hasClock || own.clock > 0
		if !w.agreesIn(r, c.index, best, c.likeness) {
			c.differs.keepFirst(r.line, cell)
		}
	}
}

// unnumbered returns a heading without the number that tells it from its twins.
func unnumbered(heading string) string { return strings.TrimRight(heading, "0123456789._ ") }

// headsTimeOf reports whether a column is headed as the time of another, and not of its extreme.
func (f timeFinder) headsTimeOf(column, other int) bool {
	if other < 0 || other >= len(f.headings) || !f.mostly(other, isNumeric) {
		return false
	}
	heading, name := f.headings[column], wordsOf(f.headings[other])
	return timeHeading.MatchString(heading) && !namesExtreme(heading) && len(name) > 0 && slices.Contains(wordsOf(heading), name[0])
}

// countsOwnTimes reports whether a column has Unix times that run on near the rows' own, and may be those of a neighbour.
func (f timeFinder) countsOwnTimes(column int) bool {
	const near = 366 * 24 * time.Hour
	if !f.mostly(column, isLikelyEpoch) || !f.standsAmidValues(column) && !f.headsTimeOf(column, column-1) {
		return false
	}
	moves, last := 0, ""
	for i := range f.sample {
		cell := f.sample[i].cell(column)
		own, isTime := f.times.glance(cell)
		rows, _ := f.times.glance(f.time.text(&f.sample[i]))
		moves, last = moves+oneIf(isTime && cell != last && own.instant().Sub(rows.instant()).Abs() < near), cell
	}
	return 2*moves > f.sample.count(column, isFilled)
}

// splitsValues reports whether a column stands amid values, and is headed as the time of the row or of the next column.
func (f timeFinder) splitsValues(column int) bool {
	return (rowTimeHeading.MatchString(unnumbered(f.headings[column])) || f.headsTimeOf(column, column+1)) && f.standsAmidValues(column)
}

func (f timeFinder) standsAmidValues(column int) bool {
	values := f.free(func(c int) bool { return f.mostly(c, isNumeric) })
	return len(values) > 1 && column > values[0] && column < values[len(values)-1]
}

func (w *rivalWatch) check() error {
	best := w.time[0].column
	if len(w.TimeColumns) > 0 && w.twinTimes == nil || w.isIndex(best) {
		return nil
	}
	for _, c := range w.rivals {
		if c.differs.line > 0 && (c.counted || c.holdsTimes() && len(w.TimeColumns) == 0) && (!c.clocked || !w.isEvent(c.index, best, c.extreme)) {
			return fmt.Errorf("%s %d: %w", w.times.place, c.differs.line, w.differentTimes([]int{best, c.index}, c.index))
		}
	}
	return nil
}

func (f timeFinder) differentTimes(columns []int, other int) error {
	return fmt.Errorf("the columns %s hold different times: pass --time-column with the one that says when a row was measured, "+
		"by its heading or like %s%d, and --skip-column for any values that go with another", quoteAll(f.names(columns)), unnamed, other+1)
}

// checkZoneFlag fails if --timezone would overrule the time's heading, in a file that has another clock for it to describe.
func (w *rivalWatch) checkZoneFlag() error {
	own := w.headedZone(w.time.columns()...)
	if w.Zone == nil || own == nil || !w.times.local || sameZone(own, w.Zone) {
		return nil
	}
	others := slices.Clone(w.zoneColumns)
	for _, c := range w.rivals {
		if c.clocked && c.holdsTimes() && !sameZone(own, cmp.Or(w.headedZone(c.index), w.Zone)) {
			others = append(others, c.index)
		}
	}
	if others == nil {
		return nil
	}
	return fmt.Errorf("%q is headed as being in %s, and --timezone says %s, which may be meant for %q: leave --timezone out, "+
		"or pass --skip-column %[4]q if the heading is wrong", w.name(w.time[0].column), own, w.Zone, w.name(others[0]))
}

// zoneWitnesses returns a check of a row's instant for each column that shows the zone of times that name none.
func (w *rivalWatch) zoneWitnesses() (checks []func(r *row, at int64) error) {
	own := w.headedZone(w.time.columns()...)
	if !w.times.local || own != nil && sameZone(own, time.UTC) && w.Zone == nil {
		return nil
	}
	zone := cmp.Or(w.times.clock.zone, time.UTC)
	for _, c := range w.zoneColumns {
		checks = append(checks, w.offsetWitness(c, zone))
	}
	for _, c := range w.rivals {
		if own == nil && c.clocked && (c.counted || c.holdsTimes()) {
			checks = append(checks, w.instantWitness(c.index, zone))
		}
	}
	return checks
}

func (w *rivalWatch) offsetWitness(column int, zone *time.Location) func(*row, int64) error {
	var last string
	var stated *time.Location
	return func(r *row, at int64) error {
		cell := r.cell(column)
		if cell != last {
			s, _ := readZone(cell, inSetting)
			last, stated = cell, s.zone
		}
		when := time.Unix(0, at)
		if cell == "" || stated == nil && w.Zone != nil || stated != nil && offsetAt(when, stated) == offsetAt(when, zone) {
			return nil
		}
		parts := ""
		for _, name := range append(w.names(w.time.columns()), w.name(column)) {
			parts += fmt.Sprintf(" --time-column %q", name)
		}
		return fmt.Errorf("%q has the zone %.40q, but the time would be read in %s: pass --timezone, or%s if it holds each time's offset, "+
			"or --skip-column %[1]q", w.name(column), cell, zone, parts)
	}
}

// instantWitness fails where a column whose zone is known is off from the row's time by just as much as a zone can be.
func (w *rivalWatch) instantWitness(column int, zone *time.Location) func(*row, int64) error {
	headed := w.headedZone(column)
	return func(r *row, at int64) error {
		st, ok := w.times.glance(r.cell(column))
		if !ok || !st.zoned && headed == nil {
			return nil
		}
		if st.swappable && w.times.order == MonthFirst {
			st = st.swapped()
		}
		when := time.Unix(0, at)
		if !st.zoned {
			st.offset = offsetAt(when, headed)
		}
		if apart := st.instant().Sub(when).Abs(); apart == 0 || !isZoneApart(apart) {
			return nil
		}
		return fmt.Errorf("%q has %.40q, which is not the row's time if that is read in %s: pass the right --timezone, "+
			"or --time-column %[1]q, or --skip-column %[1]q if it says when something else happened", w.name(column), r.cell(column), zone)
	}
}

func isZoneApart(apart time.Duration) bool {
	return apart <= 14*time.Hour && apart%(15*time.Minute) == 0
}
