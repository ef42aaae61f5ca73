package parse

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/zones"
)

// Stamp is a date and time as written.
type Stamp struct {
	Year, Month, Day int
	// Swappable says that the day and month were numbers before the year. They are held day first.
	Swappable  bool
	ShortYear  bool          // it had two digits, so it may not be the year at all
	Clock      time.Duration // since midnight
	HasClock   bool
	Dotted     bool // its time of day is like 13.50
	BareDigits int  // how many digits that has, if it has no separators
	Zoned      bool
	Offset     time.Duration
	Span       bool // it starts a span, whose end follows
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

// Date reads a date, with or without a time of day and a zone.
func Date(s string) (st Stamp, ok bool) {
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
func (st *Stamp) spansTo(rest, clock string) bool {
	if len(rest) < len("-0900") || isDigit(rest[1]) && (rest[0] == ' ' || rest[0] == 'T') { // most are a time of day
		return false
	}
	match := spanEnd.FindStringSubmatch(rest)
	if match == nil {
		return false
	}
	end, ok := Date(match[1])
	if c := (cursor{s: match[1]}); !ok && clock != "" {
		end = Stamp{}
		ok = c.clock(&end) && c.done() && strings.ContainsAny(clock, "Mm") == strings.ContainsAny(c.s, "Mm")
	}
	st.Span = ok && !end.Span && end.Zoned == st.Zoned
	return st.Span
}

// Clock reads a time of day alone.
func Clock(s string) (st Stamp, ok bool) {
	c := cursor{s: s}
	ok = strings.Contains(s, ":") && c.clock(&st) && c.zone(&st) && c.done()
	return st, ok
}

// IsClock reports whether s is a time of day alone.
func IsClock(s string) bool {
	_, ok := Clock(s)
	return ok
}

// Offset reads UTC, or an offset from it such as +01:00.
func Offset(s string) (time.Duration, bool) {
	var st Stamp
	c := cursor{s: s}
	ok := c.zone(&st) && st.Zoned && c.done()
	return st.Offset, ok
}

// Zone reads a name such as Europe/Berlin, or a fixed offset such as +01:00.
func Zone(name string) (*time.Location, error) {
	if offset, ok := Offset(name); ok {
		return time.FixedZone(name, int(offset/time.Second)), nil
	}
	zone, err := zones.Parse(name)
	if err != nil {
		zone, err = time.LoadLocation(name) // one that only this machine has, such as Local
	}
	if err != nil {
		return nil, fmt.Errorf("--timezone %q is neither a zone such as Europe/Berlin nor an offset such as +01:00", name)
	}
	return zone, nil
}

// OrdinalDay joins a year and a day of that year.
const OrdinalDay = " day "

func (c *cursor) date(st *Stamp) bool {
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
			st.Year, st.Month, st.Day = value[0]/10000, value[0]/100%100, value[0]%100
			return (st.Year >= 1900 && st.Year <= 2200 || strings.HasPrefix(c.s[c.i:], "T")) && st.Valid()
		}
		if k == 0 && digits[0] == 4 && c.takeWord(OrdinalDay) {
			day, _ := c.number(3)
			*st = StampOf(time.Date(value[0], 1, day, 0, 0, 0, 0, time.UTC), false)
			return st.Year == value[0]
		}
		if digits[k] == 0 || digits[k] == 3 || digits[k] > 4 {
			return false
		}
	}
	switch {
	case digits[0] == 4:
		st.Year, st.Month, st.Day = value[0], value[1], value[2]
		return digits[2] > 0 && st.Valid()
	case digits[2] < 2, digits[0] < 0 && digits[1] < 0:
		return false
	case digits[0] < 0:
		st.Month, st.Day = value[0], value[1]
	default:
		st.Day, st.Month, st.Swappable = value[0], value[1], digits[1] > 0
	}
	st.Year, st.ShortYear = value[2], digits[2] == 2
	if st.ShortYear {
		// In "May 14 13:00" and "05/14 13" it is the hour.
		afterSpace, rest := c.s[c.i-3] == ' ', c.s[c.i:]
		if strings.HasPrefix(rest, ":") && (afterSpace || strings.Count(rest, ":") < 3) ||
			afterSpace && strings.ContainsAny(c.s[start:c.i], "/-") && strings.Count(strings.Join(strings.Fields(c.s[start:c.i]), " "), " ") == 1 {
			return false
		}
		st.Year = 1969 + (st.Year+31)%100 // as POSIX has it: 69 is 1969, and 68 is 2068
	}
	return st.Valid() || st.Swappable && st.Swapped().Valid()
}

// Swapped exchanges the day and the month.
func (st Stamp) Swapped() Stamp {
	st.Day, st.Month = st.Month, st.Day
	return st
}

// Valid reports whether the calendar has the date.
func (st Stamp) Valid() bool {
	return st.Month >= 1 && st.Month <= 12 && st.Day >= 1 && (st.Day <= 28 || st.midnight().Day() == st.Day)
}

func (st Stamp) midnight() time.Time {
	return time.Date(st.Year, time.Month(st.Month), st.Day, 0, 0, 0, 0, time.UTC)
}

// Instant returns the time, as if in UTC unless it is zoned.
func (st Stamp) Instant() time.Time { return st.midnight().Add(st.Clock - st.Offset) }

// StampOf takes apart a time in UTC.
func StampOf(t time.Time, zoned bool) Stamp {
	st := Stamp{Year: t.Year(), Month: int(t.Month()), Day: t.Day(), Zoned: zoned}
	st.Clock = t.Sub(st.midnight())
	return st
}

func (c *cursor) clock(st *Stamp) bool {
	hour, hourDigits := c.number(2)
	separated := c.take(":.h")
	minute, digits := c.number(2)
	if hourDigits == 0 || digits != 2 {
		return false
	}
	second, nanos := 0, 0
	st.HasClock, st.Dotted = true, c.s[c.i-3] == '.'
	if !separated {
		st.BareDigits = len("0930")
	}
	if c.take(":.") == separated && !c.done() && isDigit(c.s[c.i]) {
		// In 12:30.5 the fraction is not a number of seconds.
		if separated && c.s[c.i-1] != c.s[c.i-4] {
			return false
		}
		st.Dotted, st.BareDigits = false, st.BareDigits*3/2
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
		hour, st.Dotted = hour%12, false
		if pm {
			hour += 12
		}
	}
	st.Clock = time.Duration(3600*hour+60*minute+second)*time.Second + time.Duration(nanos)
	return minute < 60 && second < 60 && st.Clock <= 24*time.Hour // loggers write 24:00 for the end of a day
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

func (c *cursor) zone(st *Stamp) bool {
	c.skipSpace()
	if c.done() {
		return true
	}
	st.Zoned = c.take("Zz") || c.takeWord("UTC") || c.takeWord("GMT")
	negative := c.take("-")
	if !negative && !c.take("+") {
		return true
	}
	hours, digits := c.number(2)
	c.take(":")
	minutes, minuteDigits := c.number(2)
	st.Zoned, st.Offset = true, time.Duration(60*hours+minutes)*time.Minute
	if negative {
		st.Offset = -st.Offset
	}
	if c.take(" ") { // after an offset, a name such as CET adds nothing
		for c.take("ABCDEFGHIJKLMNOPQRSTUVWXYZ") {
		}
	}
	return digits > 0 && hours <= 18 && minutes < 60 && minuteDigits != 1
}
