package importer

import (
	"regexp"
	"strings"
	"time"
)

// stamp is a date and time as written.
type stamp struct {
	year, month, day int
	// swappable says that the day and month were numbers before the year. They are held day first.
	swappable  bool
	shortYear  bool          // it had two digits, so it may not be the year at all
	clock      time.Duration // since midnight
	hasClock   bool
	dotted     bool // its time of day is like 13.50
	bareDigits int  // how many digits that has, if it has no separators
	zoned      bool
	offset     time.Duration
	span       bool // it starts a span, whose end follows
}

// cursor reads a time from left to right. The time package takes one layout at a time, and cannot say that
// a text fits two; trying a list of layouts on every row would also dominate the import.
type cursor struct {
	s string
	i int
}

func (c *cursor) done() bool { return c.i == len(c.s) }

// take passes one byte, if it is among the given.
func (c *cursor) take(any string) bool {
	for k := 0; k < len(any) && !c.done(); k++ {
		if any[k] == c.s[c.i] {
			c.i++
			return true
		}
	}
	return false
}

func (c *cursor) skipSpace() {
	for !c.done() && !isDigit(c.s[c.i]) && (c.take(" ") || c.takeWord("\u00a0") || c.takeWord("\u202f")) {
	}
}

func (c *cursor) takeWord(word string) bool {
	if len(c.s)-c.i < len(word) || !strings.EqualFold(c.s[c.i:c.i+len(word)], word) {
		return false
	}
	c.i += len(word)
	return true
}

// number reads up to most digits, and returns how many there were.
func (c *cursor) number(most int) (value, digits int) {
	for ; digits < most && !c.done() && isDigit(c.s[c.i]); digits++ {
		value = 10*value + int(c.s[c.i]-'0')
		c.i++
	}
	return value, digits
}

// name reads an English name, in full or in three letters, and returns its number from first on, or -1.
func (c *cursor) name(first, last int, spell func(int) string) int {
	if c.done() || isDigit(c.s[c.i]) {
		return -1
	}
	for n := first; n <= last; n++ {
		if word := spell(n); c.takeWord(word) || word == "September" && c.takeWord("Sept") || c.takeWord(word[:3]) {
			return n
		}
	}
	return -1
}

func (c *cursor) monthName() int {
	return c.name(1, 12, func(n int) string { return time.Month(n).String() })
}

func (c *cursor) dateSeparator() bool {
	if !c.take("-/., ") {
		return false
	}
	c.skipSpace()
	return true
}

// parseStamp reads a date, with or without a time of day and a zone.
func parseStamp(s string) (st stamp, ok bool) {
	c := cursor{s: s}
	if c.name(0, 6, func(n int) string { return time.Weekday(n).String() }) >= 0 {
		c.dateSeparator()
	}
	if !c.date(&st) {
		return st, false
	}
	if c.done() || st.spansTo(c.s[c.i:], "") {
		return st, true
	}
	iso := c.take("Tt")
	_ = iso || c.take("_,:")
	c.skipSpace()
	start := c.i
	if !c.clock(&st) {
		return st, false
	} else if c.done() {
		return st, true
	}
	clock, rest, zoned := s[start:c.i], s[c.i:], st
	if slot := !iso && strings.Count(clock, ":") < 2 && slotLike.MatchString(s[start:]); !slot && c.zone(&zoned) {
		if c.done() || zoned.spansTo(s[c.i:], clock) {
			return zoned, true
		}
	}
	return st, st.spansTo(rest, clock)
}

var (
	// slotLike matches two times of day, of which the second also reads as an offset.
	slotLike = regexp.MustCompile(`^(\d\d?[:.h]\d\d ?(?i:[ap]\.? ?m\.? ?)?-\d\d?[:.h]\d\d|\d{4}-\d{4})`)
	spanEnd  = regexp.MustCompile(`^ *(?:[-–—/~]|(?i:to|until|bis|tot|à) ) *(\d.{3,40})$`)
)

// spansTo marks a stamp as the start of a span, if the text after it is an end that adds no zone or half of the day to it.
func (st *stamp) spansTo(rest, clock string) bool {
	if len(rest) < len("-0900") || isDigit(rest[1]) && (rest[0] == ' ' || rest[0] == 'T') { // most are a time of day
		return false
	}
	match := spanEnd.FindStringSubmatch(rest)
	if match == nil {
		return false
	}
	end, ok := parseStamp(match[1])
	if c := (cursor{s: match[1]}); !ok && clock != "" {
		end = stamp{}
		ok = c.clock(&end) && c.done() && strings.ContainsAny(clock, "Mm") == strings.ContainsAny(c.s, "Mm")
	}
	st.span = ok && !end.span && end.zoned == st.zoned
	return st.span
}

// isClock reports whether s is a time of day alone.
func isClock(s string) bool {
	c := cursor{s: s}
	return strings.Contains(s, ":") && c.clock(&stamp{}) && c.zone(&stamp{}) && c.done()
}

// ordinalDay joins a year and a day of that year.
const ordinalDay = " day "

func (c *cursor) date(st *stamp) bool {
	var value, digits [3]int // a month's name has -1 digits
	start := c.i
	for k := range value {
		if k > 0 && !c.dateSeparator() && digits[k-1] > 0 && (c.done() || isDigit(c.s[c.i])) {
			return false
		}
		value[k], digits[k] = c.monthName(), -1
		if value[k] < 0 {
			value[k], digits[k] = c.number(8)
		}
		if k == 0 && digits[0] == 8 { // 20240131
			st.year, st.month, st.day = value[0]/10000, value[0]/100%100, value[0]%100
			return (st.year >= 1900 && st.year <= 2200 || strings.HasPrefix(c.s[c.i:], "T")) && st.valid()
		}
		if k == 0 && digits[0] == 4 && c.takeWord(ordinalDay) {
			day, _ := c.number(3)
			*st = stampOf(time.Date(value[0], 1, day, 0, 0, 0, 0, time.UTC), false)
			return st.year == value[0]
		}
		if digits[k] == 0 || digits[k] == 3 || digits[k] > 4 {
			return false
		}
	}
	switch {
	case digits[0] == 4:
		st.year, st.month, st.day = value[0], value[1], value[2]
		return digits[2] > 0 && st.valid()
	case digits[2] < 2, digits[0] < 0 && digits[1] < 0:
		return false
	case digits[0] < 0:
		st.month, st.day = value[0], value[1]
	default:
		st.day, st.month, st.swappable = value[0], value[1], digits[1] > 0
	}
	st.year, st.shortYear = value[2], digits[2] == 2
	if st.shortYear {
		// In "May 14 13:00" and "05/14 13" it is the hour.
		afterSpace, rest := c.s[c.i-3] == ' ', c.s[c.i:]
		if strings.HasPrefix(rest, ":") && (afterSpace || strings.Count(rest, ":") < 3) ||
			afterSpace && strings.ContainsAny(c.s[start:c.i], "/-") && strings.Count(strings.Join(strings.Fields(c.s[start:c.i]), " "), " ") == 1 {
			return false
		}
		st.year = 1969 + (st.year+31)%100 // as POSIX has it: 69 is 1969, and 68 is 2068
	}
	return st.valid() || st.swappable && st.swapped().valid()
}

func (st stamp) swapped() stamp {
	st.day, st.month = st.month, st.day
	return st
}

func (st stamp) valid() bool {
	return st.month >= 1 && st.month <= 12 && st.day >= 1 && (st.day <= 28 || st.midnight().Day() == st.day)
}

func (st stamp) midnight() time.Time {
	return time.Date(st.year, time.Month(st.month), st.day, 0, 0, 0, 0, time.UTC)
}

// instant returns the time, as if in UTC unless it is zoned.
func (st stamp) instant() time.Time { return st.midnight().Add(st.clock - st.offset) }

// stampOf takes apart a time in UTC.
func stampOf(t time.Time, zoned bool) stamp {
	st := stamp{year: t.Year(), month: int(t.Month()), day: t.Day(), zoned: zoned}
	st.clock = t.Sub(st.midnight())
	return st
}

func (c *cursor) clock(st *stamp) bool {
	hour, hourDigits := c.number(2)
	separated := c.take(":.h")
	minute, digits := c.number(2)
	if hourDigits == 0 || digits != 2 {
		return false
	}
	second, nanos := 0, 0
	st.hasClock, st.dotted, st.bareDigits = true, c.s[c.i-3] == '.', len("0930")*oneIf(!separated)
	if c.take(":.") == separated && !c.done() && isDigit(c.s[c.i]) {
		// In 12:30.5 the fraction is not a number of seconds.
		if separated && c.s[c.i-1] != c.s[c.i-4] {
			return false
		}
		st.dotted, st.bareDigits = false, len("093000")*oneIf(!separated)
		second, digits = c.number(2)
		if digits != 2 {
			return false
		}
		if c.take(".,") {
			for nanos, digits = c.number(9); digits < 9; digits++ {
				nanos *= 10
			}
			for c.take("0") { // any other digit is finer than a nanosecond, and fails below
			}
		}
	}
	c.skipSpace()
	if pm := c.halfOfDay("Pp"); pm || c.halfOfDay("Aa") {
		if hour > 12 {
			return false
		}
		hour, st.dotted = hour%12, false
		if pm {
			hour += 12
		}
	}
	st.clock = time.Duration(3600*hour+60*minute+second)*time.Second + time.Duration(nanos)
	return minute < 60 && second < 60 && st.clock <= 24*time.Hour // loggers write 24:00 for the end of a day
}

// halfOfDay passes PM, p.m. or p. m., or the same with another first letter.
func (c *cursor) halfOfDay(letter string) bool {
	start := c.i
	if !c.take(letter) {
		return false
	}
	c.take(".")
	c.skipSpace()
	if !c.take("Mm") {
		c.i = start
		return false
	}
	c.take(".")
	return true
}

func (c *cursor) zone(st *stamp) bool {
	c.skipSpace()
	if c.done() {
		return true
	}
	st.zoned = c.take("Zz") || c.takeWord("UTC") || c.takeWord("GMT")
	negative := c.take("-")
	if !negative && !c.take("+") {
		return true
	}
	hours, digits := c.number(2)
	c.take(":")
	minutes, minuteDigits := c.number(2)
	st.zoned, st.offset = true, time.Duration(60*hours+minutes)*time.Minute
	if negative {
		st.offset = -st.offset
	}
	if c.take(" ") { // after an offset, a name such as CET adds nothing
		for c.take("ABCDEFGHIJKLMNOPQRSTUVWXYZ") {
		}
	}
	return digits > 0 && hours <= 18 && minutes < 60 && minuteDigits != 1
}
