package guess

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
)

// timeline is what the survey learns from a table's times.
type timeline struct {
	*mapping.Time
	dates                int
	dayFirst, monthFirst parse.Example
	local                bool            // some time has no zone
	offsets              []zoneStatement // a time for each offset that the others have
	seenOffsets          map[time.Duration]bool
	anyClock             bool // some date has a time of day
	numbers              parse.EpochRange
	numbersAreDates      int      // how many also read as 20240131 or 202401311200
	packed               []string // the layouts that fit every number so far
	spellings            spellings
	wholeDays            wholeDays
}

// observe gathers evidence from one time, and reports whether it is one.
func (tl *timeline) observe(s string, line int) bool {
	if tl.Format != "" {
		st, ok := tl.Glance(s)
		tl.local, tl.anyClock = tl.local || ok && !st.Zoned, tl.anyClock || ok && st.Clock > 0
		return ok
	}
	st, ok := parse.Date(s)
	if plain := parse.IsPlain(s); plain || !ok {
		count, split := s, false
		if !plain {
			if count, _, split = parse.CutSerial(s); !split {
				return false
			}
		}
		v := parse.Float(count)
		tl.numbers.Add(v, line)
		tl.anyClock = tl.anyClock || split || ok && st.Clock > 0 || v != math.Floor(v)
		tl.numbersAreDates += oneIf(ok)
		tl.packed = fitting(tl.packed, s)
		return true
	}
	tl.dates++
	tl.spellings.observe(&st, s, line)
	tl.wholeDays.now = st
	tl.observeOffset(&st, s)
	tl.local, tl.anyClock = tl.local || !st.Zoned, tl.anyClock || st.Clock > 0
	switch {
	case !st.Swappable || st.ShortYear: // the year may be first
	case st.Day > 12:
		tl.dayFirst.KeepFirst(line, s)
	case st.Month > 12:
		tl.monthFirst.KeepFirst(line, s)
	}
	return true
}

// observeOffset keeps what the times with a zone say of those without.
func (tl *timeline) observeOffset(st *parse.Stamp, s string) {
	if st.Zoned && !tl.seenOffsets[st.Offset] {
		tl.seenOffsets[st.Offset] = true
		tl.offsets = append(tl.offsets, zoneStatement{text: strings.Clone(s), kind: ofOtherTime, zone: time.FixedZone("", int(st.Offset.Seconds()))})
	}
}

// settleTimes decides how the times are read. What it leaves open stops the loader at the first row that needs it.
func (g *guesser) settleTimes(tl *timeline) error {
	switch day, month, unit := tl.dayFirst, tl.monthFirst, g.file.Unit; {
	case day.Line > 0 && month.Line > 0:
		return fmt.Errorf("%s %d has the day first (%q) and %s %d has the month first (%q): give the file one order",
			unit, day.Line, day.Text, unit, month.Line, month.Text)
	case tl.DateOrder != "":
	case day.Line > 0:
		tl.DateOrder = mapping.DayFirst
		g.note("dates have the day first, as %s %d shows (%s)", unit, day.Line, day.Text)
	case month.Line > 0:
		tl.DateOrder = mapping.MonthFirst
		g.note("dates have the month first, as %s %d shows (%s)", unit, month.Line, month.Text)
	}
	tl.NeedsClock = tl.wholeDays.found()
	if err := tl.spellings.check(g.file.Unit, tl.DateOrder); err != nil {
		return err
	}
	// Among dates, a stray number is a bad time and not a count since 1970.
	if tl.Epoch == "" && tl.numbers.Count > tl.dates {
		if err := g.settleEpoch(tl); err != nil {
			return err
		}
	}
	tl.local = tl.local || tl.Epoch == parse.Excel
	return g.settleOrigin()
}

func (g *guesser) settleEpoch(tl *timeline) (err error) {
	if tl.numbers.Count == tl.numbersAreDates {
		tl.local = true
		return nil
	}
	if len(tl.packed) > 0 && !slices.ContainsFunc(g.names(g.time.Columns()), saysUnix.MatchString) {
		return fmt.Errorf("%s %d: %.0f can be a count since 1970 or a date without separators: pass --epoch with its unit, such as --epoch s, "+
			"or a layout such as --time-format %s", g.file.Unit, tl.numbers.LowLine, tl.numbers.Low, tl.packed[0])
	}
	if tl.Epoch, err = tl.numbers.Unit(g.file.Unit, "s, ms, us, ns or excel, or name another column with --time-column"); err != nil {
		return err
	}
	g.note("times count %s since 1970, the only unit that gives likely dates", tl.Epoch)
	return tl.numbers.CheckOrigin(tl.Epoch)
}
