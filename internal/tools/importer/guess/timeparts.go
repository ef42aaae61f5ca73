package guess

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
)

// parts gives the first columns their kinds.
func parts(columns []int, kinds ...mapping.Kind) (all mapping.Parts) {
	for i, kind := range kinds {
		all = append(all, mapping.PartIn(columns[i], kind))
	}
	return all
}

// lastPart returns the column of the time's last part.
func (g *guesser) lastPart() int { return g.time[len(g.time)-1].Column - 1 }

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
	clockLike     = regexp.MustCompile(`^\d\d?([:h]\d\d|\.\d\d\.\d\d($|\D))`)
	halfOfDay     = regexp.MustCompile(`(?i)^[ap]\.? ?m\.?$`)
)

// next returns the first free column under a heading, or -1.
func (g *guesser) next(heading *regexp.Regexp) int {
	return append(g.free(func(c int) bool { return heading.MatchString(g.headings[c]) }), -1)[0]
}

// complete starts the time with a column, and adds the columns that hold the rest of it.
func (g *guesser) complete(first int) error {
	g.time = parts([]int{first}, mapping.Written)
	if yearHeading.MatchString(g.headings[first]) && g.mostly(first, isYear) {
		month, day, dayOfYear := g.next(monthHeading), g.next(dayHeading), g.next(dayOfYearHeading)
		switch {
		case month >= 0 && day >= 0:
			g.time = parts([]int{first, month, day}, mapping.Year, mapping.Month, mapping.Day)
		case dayOfYear >= 0:
			g.time = parts([]int{first, dayOfYear}, mapping.Year, mapping.DayOfYear)
		default:
			return fmt.Errorf("%q holds years, but no headings name a month and a day: pass --time-column for each part, from the year on", g.name(first))
		}
	}
	if err := g.addClock(); err != nil {
		return err
	}
	return g.addEndings()
}

func isPastMonths(cell string) bool { return parse.Float(cell) > 12 }

func isYear(cell string) bool {
	return len(strings.TrimSuffix(cell, ".0")) == len("2024") && parse.SkipDigits(cell, 0) == len("2024")
}

// joinNamed takes a year, month and day, or a year and its day, or a date, and then a time of day, or an hour, minute and second.
func (g *guesser) joinNamed(columns []int) error {
	g.time = parts(columns, mapping.Written)
	rest := columns[1:]
	for len(rest) > 0 && g.TimeLayout == "" && g.endingIn(rest[len(rest)-1]) != "" {
		rest = rest[:len(rest)-1]
	}
	switch {
	case len(rest) == 0:
	case g.TimeLayout != "":
		for _, c := range rest {
			g.time = append(g.time, mapping.PartIn(c, mapping.Written))
		}
		clock := g.TimeLayout[strings.LastIndexByte(g.TimeLayout, ' ')+1:]
		if padded, ok := map[string]mapping.Kind{"1504": mapping.HHMM, "150405": mapping.HHMMSS}[clock]; ok {
			g.time[len(g.time)-1].As = padded // a number loses its first zeros
		}
		return nil
	case g.mostly(columns[0], isYear) && (dayOfYearHeading.MatchString(g.headings[rest[0]]) || g.mostly(rest[0], isPastMonths)):
		g.time, rest = parts(columns, mapping.Year, mapping.DayOfYear), rest[1:]
	case len(rest) >= 2 && g.mostly(columns[0], isYear):
		g.time, rest = parts(columns, mapping.Year, mapping.Month, mapping.Day), rest[2:]
	}
	if len(rest) > 3 {
		return errors.New("--time-column takes a date, or a year, month and day, and then a time of day, or an hour, minute and second")
	}
	if len(rest) > 0 {
		if err := g.joinClock(rest); err != nil {
			return err
		}
	}
	return g.addEndings()
}

// dated returns the rows of the sample whose time, as far as it is known, is a date.
func (g *guesser) dated() (rows sample, anyClock bool) {
	for _, r := range g.sample {
		if st, ok := g.times.Glance(g.time.Text(&r)); ok {
			rows, anyClock = append(rows, r), anyClock || st.Clock > 0
		}
	}
	return rows, anyClock
}

// addClock looks for the time of day of a date that has none.
func (g *guesser) addClock() error {
	rows, anyClock := g.dated()
	if anyClock || len(rows) == 0 {
		return nil
	}
	isClocks := func(c int) bool { return g.mostly(c, clockLike.MatchString) }
	named := g.free(func(c int) bool {
		return clockHeading.MatchString(g.headings[c]) && g.sample.count(c, isFilled) > 0 && (isClocks(c) || !g.mostly(c, g.times.IsDate))
	})
	if len(named) == 0 {
		named = g.free(func(c int) bool { return hourHeading.MatchString(g.headings[c]) })
	}
	beside := g.lastPart() + 1
	others := g.free(func(c int) bool { return isClocks(c) || g.mayBeBareClock(c, rows) })
	// Under any other heading, such as Sunrise, a time of day is the row's only if it tells apart the rows of one date.
	datesRepeat := len(rows) > 1 && g.time.Text(&rows[len(rows)/2]) == g.time.Text(&rows[len(rows)/2-1])
	switch {
	case len(named) == 1:
		columns, err := g.withMinutes(named[0])
		if err != nil {
			return err
		}
		return g.joinClock(columns)
	case len(named) == 0 && slices.Contains(others, beside) && (g.headings[beside] == "" || datesRepeat):
		return g.joinClock([]int{beside})
	case len(named)+len(g.TimeColumns) == 0 && g.Epoch == parse.Excel && g.sample.count(beside, parse.IsFraction) == len(g.sample) && g.isFree(beside):
		others = []int{beside}
	case len(named) == 0 && (len(others) == 0 || len(g.TimeColumns) > 0):
		return nil
	}
	c := append(named, others...)[0]
	return fmt.Errorf("%q may hold the time of day: pass --time-column %q --time-column %[1]q if it does, or else only the first, or --skip-column %[1]q",
		g.name(c), g.name(g.time.Columns()[0]))
}

// mayBeBareClock reports whether a column's numbers are all like 0930, and their zeros or their heading hint at a time.
func (g *guesser) mayBeBareClock(column int, rows sample) bool {
	bare := rows.count(column, func(cell string) bool { return len(cell) >= len("930") && parse.SkipDigits(cell, 0) == len(cell) })
	padded := rows.count(column, func(cell string) bool { return strings.HasPrefix(cell, "0") && len(cell) > 1 })
	hinted := padded > 0 || timeHeading.MatchString(g.headings[column]) && !unitInHeading.MatchString(g.headings[column])
	return 2*bare > len(rows) && hinted && g.misfits(rows, mapping.PartIn(column, mapping.HHMM)) == nil
}

// joinClock adds a time of day in the form that its cells have.
func (g *guesser) joinClock(columns []int) error {
	rows, _ := g.dated()
	c := columns[0]
	longest, marks := 0, ""
	for _, r := range rows {
		if cell := strings.TrimSuffix(r.Cell(c), ".0"); parse.StartsWithDigit(cell) {
			longest, marks = max(longest, len(cell)), max(marks, cell[parse.SkipDigits(cell, 0):])
		}
	}
	if len(g.time) == 1 {
		g.time[0].As = mapping.Date
	}
	isHour, isCount := hourHeading.MatchString(g.headings[c]), unitInHeading.MatchString(g.headings[c])
	fractions := !isHour && !isCount && g.mostly(c, parse.IsFraction) && g.sample.count(c, parse.IsFraction) == g.sample.count(c, parse.IsPlain)
	var kinds []mapping.Kind
	switch {
	case len(columns) > 1:
		kinds = []mapping.Kind{mapping.Hour, mapping.Minute, mapping.Seconds}[:len(columns)]
	case g.DecimalHours:
		kinds = append(kinds, mapping.DecimalHours)
	case fractions && (g.Epoch == parse.Excel || g.file.Sheet != ""):
		kinds = append(kinds, mapping.DayFraction)
	case fractions && marks != "": // 0.50 may be noon, or ten to one
		return fmt.Errorf("%q seems to hold the time of day as a fraction: pass --epoch excel if 0.5 is noon, --decimal-hours if it is 00:30, "+
			"a --time-column for each part with --time-format if it has minutes, or --skip-column %[1]q if the rows are whole days", g.name(c))
	case marks != "" && g.mostly(c, parse.IsPlain) && (isHour || isCount): // 13.50 may be half past
	case marks != "":
		kinds = append(kinds, mapping.Written)
	case withSeconds.MatchString(g.headings[c]) && longest <= len("093000"), longest == len("093000") && !isCount:
		kinds = append(kinds, mapping.HHMMSS)
	case longest <= len("24") && isHour:
		kinds = append(kinds, mapping.Hour)
	case longest >= len("930") && longest <= len("0930") && !isCount:
		kinds = append(kinds, mapping.HHMM)
	}
	// Colons prove the form, and a bad cell among them is only a bad row.
	if bad := g.misfits(rows, parts(columns, kinds...)...); kinds == nil || len(bad) > 0 && (!g.mostly(c, parse.IsClock) && !fractions || 2*len(bad) > len(rows)) {
		return fmt.Errorf("%q seems to hold the time of day, but import cannot read it (as in %.40q): pass --time-column for each "+
			"part with --time-format, or --decimal-hours if 13.50 is half past one, or --skip-column %[1]q if the rows are whole days", g.name(c), append(bad, g.sample...)[0].Cell(c))
	}
	g.time = append(g.time, parts(columns, kinds...)...)
	return nil
}

// misfits returns the rows whose time cannot be read with more parts.
func (g *guesser) misfits(rows sample, more ...mapping.Part) (bad sample) {
	all := slices.Concat(g.time, more)
	for _, r := range rows {
		if _, ok := g.times.Glance(all.Text(&r)); !ok {
			bad = append(bad, r)
		}
	}
	return bad
}
