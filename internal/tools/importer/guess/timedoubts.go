package guess

import (
	"bytes"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
)

// spellings gathers the evidence on dates and times of day that can be read in two ways, although each parses in one.
type spellings struct {
	named       parse.Example // has a month's name and a year of two digits
	days, years uint32        // the numbers in those, as bits
	yearIsLast  bool          // some year is no day

	noYear parse.Example // such as May 14 0930

	halfHour parse.Example // such as 13.50
	minutes  bool          // some time like that is no quarter of an hour

	fourDigits, sixDigits parse.Example // times of day without separators
}

func (e *spellings) observe(st *parse.Stamp, s string, line int) {
	if st.ShortYear && !st.Swappable {
		e.named.KeepFirst(line, s)
		year := st.Year % 100
		e.days, e.years, e.yearIsLast = e.days|1<<st.Day, e.years|1<<(year%32), e.yearIsLast || year > 31
	}
	if !st.HasClock && (st.Year < parse.FirstInstant.Year() || st.Year > parse.LastInstant.Year()) && strings.ContainsFunc(s, unicode.IsLetter) {
		e.noYear.KeepFirst(line, s)
	}
	switch minute := st.Clock / time.Minute % 60; {
	case st.BareDigits == len("0930"):
		e.fourDigits.KeepFirst(line, s)
	case st.BareDigits > 0:
		e.sixDigits.KeepFirst(line, s)
	case !st.Dotted || minute == 0:
	case minute == 25 || minute == 50:
		e.halfHour.KeepFirst(line, s)
	default:
		e.minutes = true
	}
}

func (e *spellings) check(place string, order mapping.DateOrder) error {
	switch {
	case e.named.Line > 0 && order == "" && !e.yearIsLast && bits.OnesCount32(e.days) <= bits.OnesCount32(e.years):
		return ask.For("--day-first", "", fmt.Errorf("%s %d: the date in %q is ambiguous, because its last number may not be the year: pass --day-first or "+
			"--month-first if it is, or else --time-format", place, e.named.Line, e.named.Text))
	case e.noYear.Line > 0:
		return fmt.Errorf("%s %d: %q seems to end in a time of day and not in a year: give each date its year", place, e.noYear.Line, e.noYear.Text)
	case e.halfHour.Line > 0 && !e.minutes:
		return ask.For("--decimal-hours", "", fmt.Errorf("%s %d: %q may have minutes or a fraction of an hour: pass --decimal-hours if 13.50 is half past one, or else "+
			"a --time-format such as '2006-01-02 15.04', with a --time-column for each column", place, e.halfHour.Line, e.halfHour.Text))
	case e.fourDigits.Line > 0 && e.sixDigits.Line > 0:
		return fmt.Errorf("%s %d: %q may have lost its first zeros, since %s %d has seconds (%q): give all times of day the same digits",
			place, e.fourDigits.Line, e.fourDigits.Text, place, e.sixDigits.Line, e.sixDigits.Text)
	}
	return nil
}

// wholeDays tells dates that stand for a whole day, as that of a total does, from midnights that a spreadsheet wrote without their 00:00.
type wholeDays struct {
	now, last parse.Stamp
	device    []byte
	rising    bool // the last two rows were of one date, oldest first
	closing   bool // the last row was a date alone, after the rows of that date

	anyMidnight, anyClock bool
	anyClosed, anyBeside  bool // some date alone has closed its day, or stands beside a row of that day
}

// observe sees the row whose time is in now.
func (w *wholeDays) observe(device []byte) {
	now, last := &w.now, &w.last
	sameDay := now.Day == last.Day && now.Month == last.Month && now.Year == last.Year && bytes.Equal(device, w.device)
	w.anyClosed = w.anyClosed || w.closing && !sameDay
	w.closing = sameDay && w.rising && !now.HasClock
	w.anyBeside = w.anyBeside || sameDay && now.HasClock != last.HasClock
	w.rising = sameDay && now.Clock > last.Clock
	w.anyMidnight, w.anyClock = w.anyMidnight || now.HasClock && now.Clock == 0, w.anyClock || now.Clock > 0
	w.last, w.device = *now, append(w.device[:0], device...)
}

// found reports whether a date alone is no midnight in this file.
func (w *wholeDays) found() bool {
	return w.anyClock && (w.anyMidnight && w.anyBeside || w.anyClosed || w.closing)
}

// packedLayouts are dates and times that, without separators, also pass for counts since 1970.
var packedLayouts = []string{"2006010215", "0601021504", "0201061504", "0102061504", "2006002150405", withFraction}

const withFraction = "20060102150405" // one may follow

// fitting drops the layouts that do not give a likely date.
func fitting(layouts []string, s string) []string {
	return slices.DeleteFunc(layouts, func(layout string) bool {
		start := s
		if layout == withFraction {
			start = s[:min(len(s), len(layout))]
		}
		t, err := time.Parse(layout, start)
		return err != nil || t.Year() < 1969 || t.Year() > 2100
	})
}

var (
	// originText matches the unit and the start of a count, as in "seconds since 2000-01-01".
	originText = regexp.MustCompile(`(?i)(\pL*)[ _]*(?:since|seit|after|from)[ _]+([^)\]]*)`)
	unixOrigin = regexp.MustCompile(`(?i)^(the )?(unix )?(epoch|1970|(0?1[./ ]+(0?1|jan\w*)|jan\w* 1)[./, ]+1970)( utc)?$`)
	// otherCount matches what says that numbers count something else than Unix time.
	otherCount = regexp.MustCompile(`^(gps|ntp|tai|j|mjd|jd|julian|labview|mac|cocoa|ticks?|elapsed|uptime|runtime|relative|local|(yy|dd|jj|tt)[ymdhsjt]*)$`)
	saysUnix   = regexp.MustCompile(`(?i)unix|epoch|posix|1970`)
	unitWords  = map[string]string{
		"s": "s", "sec": "s", "secs": "s", "seconds": "s", "ms": "ms", "millis": "ms", "milliseconds": "ms", "us": "us", "µs": "us", "microseconds": "us",
		"ns": "ns", "nanoseconds": "ns", "minutes": "minutes", "hours": "hours", "days": "days",
	}
)

// settleOrigin holds numeric times against what their headings say that they count.
func (g *guesser) settleOrigin() error {
	if g.times.Epoch == "" || g.TimeLayout != "" {
		return nil
	}
	for _, heading := range g.timeHeadings() {
		if match := originText.FindStringSubmatch(heading); match != nil && parse.HasDigit(match[2]) && !unixOrigin.MatchString(strings.TrimSpace(match[2])) {
			if err := g.countFrom(heading, unitWords[strings.ToLower(match[1])], strings.TrimSpace(match[2])); err != nil {
				return err
			}
			continue
		}
		unknown := hasUnknownWord(strings.Join(bracketed.FindAllString(heading, -1), " "))
		for _, word := range wordsOf(heading) {
			unknown = unknown || otherCount.MatchString(word) || unitWords[word] != "" && unitWords[word] != g.times.Epoch
		}
		if unknown && g.Epoch == "" {
			return ask.For("--epoch", g.times.Epoch, fmt.Errorf("the times read as %s since 1970, but they are headed %.80q: pass --epoch %[1]s if they are, "+
				"or --time-format if they are dates without separators", g.times.Epoch, heading))
		}
	}
	return nil
}

// countFrom makes numeric times count from the start that their heading gives, if the user has stated the unit.
func (g *guesser) countFrom(heading, unit, start string) error {
	if isYear(start) {
		start += "-01-01"
	}
	st, ok := parse.Date(start)
	origin := st.Instant()
	if !st.Zoned && g.Zone != nil {
		origin = origin.Add(-offsetAt(origin, g.Zone))
	}
	_, known := parse.EpochDigits[unit]
	switch {
	case ok && g.times.Epoch == parse.Excel && (st.Year == 1899 || st.Year == 1900):
		return nil
	case !ok || st.Swappable && st.Day != st.Month || g.times.Epoch == parse.Excel || unit != "" && !known || origin.Before(parse.FirstInstant) || origin.After(parse.LastInstant):
		return fmt.Errorf("the times are headed %.80q, which import cannot count: write them as dates, or as seconds since 1970", heading)
	case unit != "" && unit != g.times.Epoch || g.Epoch == "" && origin.Unix() != 0:
		return fmt.Errorf("the times are headed %.80q, so they are no Unix times in %s: pass --epoch with their unit (s, ms, us or ns) "+
			"to count from that start", heading, g.times.Epoch)
	}
	if origin.UnixNano() != 0 {
		g.times.Origin = origin
		g.note("times count from %s, as their heading says", origin.Format(time.RFC3339Nano))
	}
	return nil
}
