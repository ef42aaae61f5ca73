package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// timePart is a column that holds a row's time, or a part of it.
type timePart struct {
	column        int
	before, after string // what joins it to the other parts
	digits        int    // its number is padded with zeros to this many
	trim          string // an ending that says nothing
	fraction      bool   // its number is a fraction of a day
	hours         bool   // it ends in a number of hours, with any fraction
	guessed       bool   // the sample chose how its number is read, so every row must bear that out
}

// timeParts spells a time that is spread over columns as if it were in one, so that all times obey the same rules.
type timeParts []timePart

func (parts timeParts) columns() []int {
	columns := make([]int, len(parts))
	for i, p := range parts {
		columns[i] = p.column
	}
	return columns
}

func (parts timeParts) text(r *row) string {
	if len(parts) == 1 && !parts[0].hours {
		return r.cell(parts[0].column)
	}
	text := make([]byte, 0, 64)
	for _, p := range parts {
		cell := strings.TrimSuffix(r.cell(p.column), p.trim)
		if p.fraction && isFraction(cell) {
			cell = dayClock(plainFloat(cell))
		}
		if last := strings.LastIndexByte(cell, ' ') + 1; p.hours && isPlainNumber(cell[last:]) {
			if day := plainFloat(cell[last:]) / 24; day >= 0 && day <= 1 {
				cell = cell[:last] + dayClock(day)
			}
		}
		text = append(text, p.before...)
		for n := skipDigits(cell, 0); n > 0 && n < p.digits; n++ {
			text = append(text, '0')
		}
		text = append(append(text, cell...), p.after...)
	}
	return string(text)
}

// checkNumbers fails at a row whose number shows that a part of the time is not what the first rows suggested.
func (parts timeParts) checkNumbers(r *row, times *timeline) error {
	for i, p := range parts {
		cell := strings.TrimSuffix(r.cell(p.column), p.trim)
		if !p.guessed || !isPlainNumber(cell) {
			continue
		}
		_, dated := times.glance(parts[:i].text(r))
		if _, ok := times.glance(parts[:i+1].text(r)); dated && (!ok || p.digits > 0 && len(cell) > p.digits) {
			return fmt.Errorf("%s %d: %.40q in %s%d does not fit the time as the first rows have it: pass a --time-column for each part "+
				"with a --time-format such as '2006-01-02 150405', or --decimal-hours, or --value-column %[4]s%[5]d if it is no part of the time",
				times.place, r.line, cell, unnamed, p.column+1)
		}
	}
	return nil
}

func guessed(p timePart) timePart {
	p.guessed = true
	return p
}

// numberPart is a part that may have been saved as a float.
func numberPart(column int, before string, digits int) timePart {
	return timePart{column: column, before: before, digits: digits, trim: ".0"}
}

// headingOf matches the names, with any remark on the format or the zone after them.
func headingOf(names string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)^#? ?((local|utc)[ _])?(` + names + `)([ _]?[(\[].*|[ _,]+(utc|gmt|local|lst).*|[ _,]+(?-i:` + zoneWords + `))?$`)
}

var (
	yearHeading      = headingOf(`year|yyyy|yy|yr|jahr|année|annee|año|ano|anno|jaar`)
	monthHeading     = headingOf(`month|mm|mo|mon|monat|mois|mes|mese|maand`)
	dayHeading       = headingOf(`day|dd|dy|da|tag|jour|día|dia|giorno|dag`)
	dayOfYearHeading = headingOf(`doy|jday|day[ _]?of[ _]?year|julian[ _]?day`)
	hourHeading      = headingOf(`hour|hh|hr|hour[ _]?ending|stunde|heure|hora|ora|uur`)
	minuteHeading    = headingOf(`minute|min|mm|mi|mn|minuto|minuut`)
	secondHeading    = headingOf(`second|sec|ss|sekunde|seconde|segundo`)
	clockHeading     = headingOf(`time|time[ _]?of[ _]?day|clock|hh:?mm(:?ss)?|hrmn|utc|gmt|zeit|uhrzeit|tid|tijd|czas|` +
		`day[ _]?frac(tion)?|frac(tion)?[ _]of[ _]day|(?-i:` + zoneWords + `)`)
	zoneHeading = regexp.MustCompile(`(?i)time[ _]?zone|zeitzone|(^|[^a-z])tz([^a-z]|$)|(utc|gmt)[ _]?offset`)

	// A count of seconds or minutes must not pass for 1430.
	unitInHeading = regexp.MustCompile(`(?i)[(\[](m?s|secs?|seconds|mins?|minutes|h|hours)[)\]]`)
	withSeconds   = regexp.MustCompile(`(?i)hhmmss`)
	midnight      = regexp.MustCompile(`(?i)[ T](0?0:00(:00(\.0+)?)?|12:00(:00)? AM)Z?$`)
	clockLike     = regexp.MustCompile(`^\d\d?([:h]\d\d|\.\d\d\.\d\d($|\D))`)
	halfOfDay     = regexp.MustCompile(`(?i)^[ap]\.? ?m\.?$`)
)

// next returns the first free column under a heading, or -1.
func (f timeFinder) next(heading *regexp.Regexp) int {
	return append(f.free(func(c int) bool { return heading.MatchString(f.headings[c]) }), -1)[0]
}

// complete starts the time with a column, and adds the columns that hold the rest of it.
func (f timeFinder) complete(first int) error {
	f.time = timeParts{{column: first}}
	if yearHeading.MatchString(f.headings[first]) && f.mostly(first, isYear) {
		month, day, dayOfYear := f.next(monthHeading), f.next(dayHeading), f.next(dayOfYearHeading)
		switch {
		case month >= 0 && day >= 0:
			f.time = timeParts{numberPart(first, "", 0), numberPart(month, "-", 0), numberPart(day, "-", 0)}
		case dayOfYear >= 0:
			f.time = timeParts{numberPart(first, "", 0), numberPart(dayOfYear, ordinalDay, 0)}
		default:
			return fmt.Errorf("%q holds years, but no headings name a month and a day: pass --time-column for each part, from the year on", f.name(first))
		}
	}
	if err := f.addClock(); err != nil {
		return err
	}
	return f.addEndings(nil)
}

func isFraction(cell string) bool {
	v := plainFloat(cell)
	return isPlainNumber(cell) && v >= 0 && v <= 1
}

func isPastMonths(cell string) bool { return plainFloat(cell) > 12 }

func isYear(cell string) bool {
	return len(strings.TrimSuffix(cell, ".0")) == len("2024") && skipDigits(cell, 0) == len("2024")
}

// joinNamed takes a year, month and day, or a year and its day, or a date, and then a time of day, or an hour, minute and second.
func (f timeFinder) joinNamed(columns []int) error {
	f.time = timeParts{{column: columns[0]}}
	rest := columns[1:]
	var endings []int
	for len(rest) > 0 && f.TimeLayout == "" && f.isEnding(rest[len(rest)-1]) {
		rest, endings = rest[:len(rest)-1], append(endings, rest[len(rest)-1])
	}
	switch {
	case len(rest) == 0:
	case f.TimeLayout != "":
		for _, c := range rest {
			f.time = append(f.time, timePart{column: c, before: " "})
		}
		if clock := f.TimeLayout[strings.LastIndexByte(f.TimeLayout, ' ')+1:]; clock == "1504" || clock == "150405" {
			f.time[len(f.time)-1].digits = len(clock) // a number loses its first zeros
		}
		return nil
	case f.mostly(columns[0], isYear) && (dayOfYearHeading.MatchString(f.headings[rest[0]]) || f.mostly(rest[0], isPastMonths)):
		f.time, rest = timeParts{numberPart(columns[0], "", 0), numberPart(rest[0], ordinalDay, 0)}, rest[1:]
	case len(rest) >= 2 && f.mostly(columns[0], isYear):
		f.time, rest = timeParts{numberPart(columns[0], "", 0), numberPart(rest[0], "-", 0), numberPart(rest[1], "-", 0)}, rest[2:]
	}
	if len(rest) > 3 {
		return errors.New("--time-column takes a date, or a year, month and day, and then a time of day, or an hour, minute and second")
	}
	if len(rest) > 0 {
		if err := f.joinClock(rest); err != nil {
			return err
		}
	}
	return f.addEndings(endings)
}

// dated returns the rows of the sample whose time, as far as it is known, is a date.
func (f timeFinder) dated() (rows sample, anyClock bool) {
	for _, r := range f.sample {
		if st, ok := f.times.glance(f.time.text(&r)); ok {
			rows, anyClock = append(rows, r), anyClock || st.clock > 0
		}
	}
	return rows, anyClock
}

// addClock looks for the time of day of a date that has none.
func (f timeFinder) addClock() error {
	rows, anyClock := f.dated()
	if anyClock || len(rows) == 0 {
		return nil
	}
	isClocks := func(c int) bool { return f.mostly(c, clockLike.MatchString) }
	named := f.free(func(c int) bool {
		return clockHeading.MatchString(f.headings[c]) && f.sample.count(c, isFilled) > 0 && (isClocks(c) || !f.mostly(c, f.times.isDate))
	})
	if len(named) == 0 {
		named = f.free(func(c int) bool { return hourHeading.MatchString(f.headings[c]) })
	}
	beside := f.time[len(f.time)-1].column + 1
	others := f.free(func(c int) bool { return isClocks(c) || f.mayBeBareClock(c, rows) })
	// Under any other heading, such as Sunrise, a time of day is the row's only if it tells apart the rows of one date.
	datesRepeat := len(rows) > 1 && f.time.text(&rows[len(rows)/2]) == f.time.text(&rows[len(rows)/2-1])
	switch {
	case len(named) == 1:
		columns, err := f.withMinutes(named[0])
		if err != nil {
			return err
		}
		return f.joinClock(columns)
	case len(named) == 0 && slices.Contains(others, beside) && (f.headings[beside] == "" || datesRepeat):
		return f.joinClock([]int{beside})
	case len(named)+len(f.TimeColumns) == 0 && f.Epoch == excel && f.sample.count(beside, isFraction) == len(f.sample) && f.isFree(beside, f.Options):
		others = []int{beside}
	case len(named) == 0 && (len(others) == 0 || len(f.TimeColumns) > 0):
		return nil
	}
	c := append(named, others...)[0]
	return fmt.Errorf("%q may hold the time of day: pass --time-column %q --time-column %[1]q if it does, or else only the first, or --skip-column %[1]q",
		f.name(c), f.name(f.time[0].column))
}

// mayBeBareClock reports whether a column's numbers are all like 0930, and their zeros or their heading hint at a time.
func (f timeFinder) mayBeBareClock(column int, rows sample) bool {
	bare := rows.count(column, func(cell string) bool { return len(cell) >= len("930") && skipDigits(cell, 0) == len(cell) })
	padded := rows.count(column, func(cell string) bool { return strings.HasPrefix(cell, "0") && len(cell) > 1 })
	hinted := padded > 0 || timeHeading.MatchString(f.headings[column]) && !unitInHeading.MatchString(f.headings[column])
	return 2*bare > len(rows) && hinted && f.misfits(rows, timeParts{numberPart(column, " ", len("0930"))}) == nil
}

// joinClock adds a time of day in the form that its cells have.
func (f timeFinder) joinClock(columns []int) error {
	rows, _ := f.dated()
	c := columns[0]
	longest, marks := 0, ""
	for _, r := range rows {
		if cell := strings.TrimSuffix(r.cell(c), ".0"); startsWithDigit(cell) {
			longest, marks = max(longest, len(cell)), max(marks, cell[skipDigits(cell, 0):])
		}
	}
	if len(rows) > 0 && len(f.time) == 1 {
		f.time[0].trim = midnight.FindString(rows[0].cell(f.time[0].column))
	}
	isHour, isCount := hourHeading.MatchString(f.headings[c]), unitInHeading.MatchString(f.headings[c])
	fractions := !isHour && !isCount && f.mostly(c, isFraction) && f.sample.count(c, isFraction) == f.sample.count(c, isPlainNumber)
	var parts timeParts
	switch {
	case len(columns) > 1:
		parts = timeParts{numberPart(c, " ", 2)}
		for _, c := range columns[1:] {
			parts = append(parts, guessed(numberPart(c, ":", 2)))
		}
	case f.DecimalHours:
		parts = timeParts{{column: c, before: " ", hours: true}}
	case fractions && (f.Epoch == excel || f.Format == Workbook):
		parts = timeParts{{column: c, before: " ", fraction: true}}
	case fractions && marks != "": // 0.50 may be noon, or ten to one
		return fmt.Errorf("%q seems to hold the time of day as a fraction: pass --epoch excel if 0.5 is noon, --decimal-hours if it is 00:30, "+
			"a --time-column for each part with --time-format if it has minutes, or --skip-column %[1]q if the rows are whole days", f.name(c))
	case marks != "" && f.mostly(c, isPlainNumber) && (isHour || isCount): // 13.50 may be half past
	case marks != "":
		parts = timeParts{{column: c, before: " ", guessed: f.mostly(c, isPlainNumber)}}
	case withSeconds.MatchString(f.headings[c]) && longest <= len("093000"):
		parts = timeParts{numberPart(c, " ", len("093000"))}
	case longest <= len("24") && isHour:
		parts = timeParts{{column: c, before: " ", after: ":00", trim: ".0"}}
	case longest >= len("930") && longest != len("86400") && !isCount:
		parts = timeParts{guessed(numberPart(c, " ", max(longest, len("0930"))))}
	}
	// Colons prove the form, and a bad cell among them is only a bad row.
	if bad := f.misfits(rows, parts); parts == nil || len(bad) > 0 && (!f.mostly(c, isClock) && !fractions || 2*len(bad) > len(rows)) {
		return fmt.Errorf("%q seems to hold the time of day, but import cannot read it (as in %.40q): pass --time-column for each "+
			"part with --time-format, or --decimal-hours if 13.50 is half past one, or --skip-column %[1]q if the rows are whole days", f.name(c), append(bad, f.sample...)[0].cell(c))
	}
	f.time = append(f.time, parts...)
	return nil
}

// misfits returns the rows whose time cannot be read with more parts.
func (f timeFinder) misfits(rows sample, more timeParts) (bad sample) {
	parts := slices.Concat(f.time, more)
	for _, r := range rows {
		if _, ok := f.times.glance(parts.text(&r)); !ok {
			bad = append(bad, r)
		}
	}
	return bad
}
