package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// example is a cell to quote in a message.
type example struct {
	line int
	text string
}

func (e *example) keepFirst(line int, text string) {
	if e.line == 0 {
		*e = example{line, strings.Clone(text)}
	}
}

// timeline reads a table's time column: observe sees every time, settle decides, and then instant converts.
type timeline struct {
	layout      string
	layoutInUTC bool
	epoch       string
	origin      int64 // what numeric times count from
	order       DateOrder
	starts      bool // a span stands for its start
	clock       localClock
	place       string // "line" or "row"

	dates                              int
	dayFirst, monthFirst, either, tiny example // tiny has a two-digit year
	local                              bool    // some time has no zone
	swapped                            example // has no month where the layout has one
	span                               example
	anyClock                           bool // some date has a time of day
	numbers                            epochRange
	numbersAreDates                    int // how many also read as 20240131 or 202401311200
	packed                             packedDates
	spellings                          spellings
	wholeDays                          wholeDays
	zoneName, otherZoneName            example // such as EDT, under a layout
}

func (j *job) newTimeline() *timeline {
	return &timeline{
		layout: j.TimeLayout, layoutInUTC: utcInLayout.MatchString(j.TimeLayout), epoch: j.Epoch, order: j.DateOrder, starts: j.SpanStart, place: j.report.Unit,
		clock: localClock{zone: j.Zone, repeated: j.RepeatedHour},
	}
}

func isPlainNumber(s string) bool {
	_, plain := classify(s)
	return plain
}

// isDate reports whether s is a time in words or in the stated layout, as opposed to a number.
func (tl *timeline) isDate(s string) bool {
	if tl.layout != "" {
		_, err := time.Parse(tl.layout, s)
		return err == nil
	}
	_, ok := parseStamp(s)
	return ok && !isPlainNumber(s)
}

// glance reads a time before the whole file has been seen. Its day and month may be swapped, and its unit is only likely.
func (tl *timeline) glance(s string) (stamp, bool) {
	if tl.layout != "" {
		t, zoned, err := tl.reading(s)
		return stampOf(t.UTC(), zoned), err == nil
	}
	if st, ok := parseStamp(s); ok {
		return st, true
	}
	days, st, split := cutSerial(s)
	if !split && !isPlainNumber(s) {
		return st, false
	}
	v := plainFloat(days)
	if t, err := serialTime(v); err == nil && v >= firstLikelySerial && (tl.epoch == "" || tl.epoch == excel) {
		return stampOf(t.Add(st.clock), false), true
	}
	for _, digits := range epochDigits {
		if seconds := v / math.Pow10(9-digits); seconds >= earliestLikely && seconds < latestLikely {
			return stampOf(time.UnixMilli(int64(1000*seconds)).UTC(), true), true
		}
	}
	return st, false
}

// isLikely reports whether s is a time without a flag to say so, or with those given.
func (tl *timeline) isLikely(s string) bool {
	_, ok := tl.glance(s)
	return ok && (tl.epoch == excel || !isPlainNumber(s) || plainFloat(s) > lastSerial)
}

// observe gathers evidence from one time, and reports whether it is one.
func (tl *timeline) observe(s string, line int) bool {
	if tl.layout != "" {
		return tl.observeLayout(s, line)
	}
	st, ok := parseStamp(s)
	if isPlainNumber(s) {
		v := plainFloat(s)
		tl.numbers.add(v, line)
		tl.anyClock = tl.anyClock || ok && st.clock > 0 || v != math.Floor(v)
		tl.numbersAreDates += oneIf(ok)
		tl.packed.observe(s)
		return true
	}
	if !ok {
		days, _, ok := cutSerial(s)
		if ok {
			tl.numbers.add(plainFloat(days), line)
			tl.anyClock = true
			tl.packed.observe(s)
		}
		return ok
	}
	tl.dates++
	tl.spellings.observe(&st, s, line)
	tl.wholeDays.now = st
	if st.span {
		tl.span.keepFirst(line, s)
	}
	tl.local, tl.anyClock = tl.local || !st.zoned, tl.anyClock || st.clock > 0
	if st.swappable && st.shortYear {
		tl.tiny.keepFirst(line, s)
	}
	switch {
	case !st.swappable:
	case st.day > 12:
		tl.dayFirst.keepFirst(line, s)
	case st.month > 12:
		tl.monthFirst.keepFirst(line, s)
	case st.day != st.month:
		tl.either.keepFirst(line, s)
	}
	return true
}

// settle decides how the times in the named columns are read, and notes each decision that the user did not make.
func (tl *timeline) settle(columns []string, report *Report) error {
	if tl.span.line > 0 && !tl.starts {
		offset := ""
		if at := strings.LastIndexByte(tl.span.text, '-'); at > 0 && len(tl.span.text)-at <= len("-07:00") {
			offset = "; if the second is an offset from UTC, pass a --time-format such as '2006-01-02 15:04-07:00', and a --time-column for each column"
		}
		return fmt.Errorf("%s %d: %q in %s holds two times, a start and an end: pass --span-start to store each row at its start%s",
			tl.place, tl.span.line, tl.span.text, quoteAll(columns), offset)
	}
	if err := tl.settleOrder(report); err != nil {
		return err
	}
	if err := tl.spellings.check(tl.place, tl.order); err != nil {
		return err
	}
	// Among dates, a stray number is a bad time and not a count since 1970.
	if tl.epoch == "" && tl.numbers.count > tl.dates {
		switch layout := tl.packed.layout(); {
		case tl.numbers.count == tl.numbersAreDates:
			tl.local = true
		case layout != "" && !slices.ContainsFunc(columns, saysUnix.MatchString):
			return fmt.Errorf("%s %d: %.0f can be a count since 1970 or a date without separators: pass --epoch with its unit, such as --epoch s, "+
				"or a layout such as --time-format %s", tl.place, tl.numbers.lowLine, tl.numbers.low, layout)
		default:
			var err error
			tl.epoch, err = tl.numbers.unit(tl.place, "s, ms, us, ns or excel, or name another column with --time-column")
			if err != nil {
				return err
			}
			if err := tl.numbers.checkOrigin(tl.epoch); err != nil {
				return err
			}
			report.note("times count %s since 1970, the only unit that gives likely dates", tl.epoch)
		}
	}
	tl.local = tl.local || tl.epoch == excel
	return nil
}

func (tl *timeline) settleOrder(report *Report) error {
	day, month := tl.dayFirst, tl.monthFirst
	switch {
	case tl.swapped.line > 0:
		return fmt.Errorf("%s %d: %q has no month where --time-format has one: are the day and month swapped?", tl.place, tl.swapped.line, tl.swapped.text)
	case tl.order == 0 && tl.tiny.line > 0:
		return fmt.Errorf("%s %d: the date in %q is ambiguous, because any of its numbers may be the year: pass --day-first or "+
			"--month-first if the year is last, or else --time-format", tl.place, tl.tiny.line, tl.tiny.text)
	case day.line > 0 && month.line > 0:
		return fmt.Errorf("%s %d has the day first (%q) and %s %d has the month first (%q): give the file one order",
			tl.place, day.line, day.text, tl.place, month.line, month.text)
	case tl.order == MonthFirst && day.line > 0:
		return fmt.Errorf("%s %d: %q does not have the month first: pass --day-first", tl.place, day.line, day.text)
	case tl.order == DayFirst && month.line > 0:
		return fmt.Errorf("%s %d: %q does not have the day first: pass --month-first", tl.place, month.line, month.text)
	case tl.order != 0:
	case day.line > 0:
		tl.order = DayFirst
		report.note("dates have the day first, as %s %d shows (%s)", tl.place, day.line, day.text)
	case month.line > 0:
		tl.order = MonthFirst
		report.note("dates have the month first, as %s %d shows (%s)", tl.place, month.line, month.text)
	case tl.either.line > 0:
		return fmt.Errorf("%s %d: the day/month order of %q is ambiguous, and no date in the file settles it: pass --day-first or --month-first",
			tl.place, tl.either.line, tl.either.text)
	}
	return nil
}

// rewind prepares for a reading from the first row.
func (tl *timeline) rewind() { tl.clock.latest = map[string]time.Time{} }

var (
	errNotATime    = errors.New("is not a time that import can read (see --time-format)")
	errNoSuchMonth = errors.New("has no month where --time-format has one")

	firstInstant, lastInstant = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)
)

// instant returns a time in Unix nanoseconds. Its errors continue a sentence that starts with the time.
func (tl *timeline) instant(s string, device []byte) (int64, error) {
	if tl.epoch != "" && tl.epoch != excel && isPlainNumber(s) {
		count, err := parseEpoch(s, tl.epoch)
		if (count+tl.origin > count) != (tl.origin > 0) {
			return 0, errOutOfRange
		}
		return count + tl.origin, err
	}
	t, zoned, err := tl.reading(s)
	switch {
	case err != nil || zoned:
	case tl.zoneName.line > 0 && tl.clock.changes():
		_, _, name, _ := tl.readLayout(s) // it has just been read
		t, err = tl.clock.named(t, name)
	default:
		t, err = tl.clock.instant(t, device)
	}
	if t.Before(firstInstant) || t.After(lastInstant) {
		return 0, cmp.Or(err, errOutOfRange)
	}
	return t.UnixNano(), err
}

// reading returns an instant if the text names its zone, and otherwise what the local clock showed.
func (tl *timeline) reading(s string) (t time.Time, zoned bool, err error) {
	if tl.layout != "" {
		t, zoned, _, err = tl.readLayout(s)
		return t, zoned, err
	}
	if tl.epoch == excel && isPlainNumber(s) {
		t, err = serialTime(plainFloat(s))
		return t, false, err
	}
	if tl.epoch == excel {
		if days, st, ok := cutSerial(s); ok {
			t, err = serialTime(plainFloat(days))
			return t.Add(st.clock), false, err
		}
	}
	st, ok := parseStamp(s)
	if st.swappable && tl.order == MonthFirst {
		st = st.swapped()
	}
	if !ok || !st.valid() || st.span && !tl.starts {
		return t, false, errNotATime
	}
	if !st.hasClock && tl.wholeDays.found() {
		return t, false, errors.New("has no time of day, unlike the other rows, and may be that of a total")
	}
	return st.instant(), st.zoned, nil
}
