package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// Misfit is a time that the mapping leaves open or contradicts. Others may be read wrongly for the same reason, so it stops the import.
type Misfit struct{ error }

// Unwrap returns the cause.
func (m Misfit) Unwrap() error { return m.error }

// ZoneAdvice ends a message about a zone that is not clear.
const ZoneAdvice = "pass --timezone, with an offset such as -07:00 if the clock never changed, or else a name such as America/Denver"

var errNotATime = errors.New("is not a time that import can read (see --time-format)")

// Clock turns the times of one pass over a table into instants.
type Clock struct {
	*Time
	wall    wallClock
	spelled string // an offset that the layout has as mere text
}

// NewClock returns a Clock for a pass from the first row.
func (t *Time) NewClock() *Clock {
	return &Clock{t, wallClock{zone: t.Zone.Location, repeated: t.RepeatedHour, latest: map[string]time.Time{}}, parse.SpelledOffset(t.Format)}
}

// Instant returns a time in Unix nanoseconds. Its errors continue a sentence that starts with the time.
func (c *Clock) Instant(s string, device []byte) (int64, error) {
	if c.Epoch != "" && c.Epoch != parse.Excel && parse.IsPlain(s) {
		count, err := parse.Epoch(s, c.Epoch)
		if c.Origin.IsZero() {
			return count, err
		}
		origin := c.Origin.UnixNano()
		if (count+origin > count) != (origin > 0) {
			return 0, parse.ErrOutOfRange
		}
		return count + origin, err
	}
	t, zoned, name, err := c.reading(s)
	shown := t
	switch {
	case err != nil || zoned:
	case name != "":
		t, err = c.wall.named(t, name)
	default:
		t, err = c.wall.instant(t, device)
	}
	if t.Before(parse.FirstInstant) || t.After(parse.LastInstant) {
		return 0, cmp.Or(err, parse.ErrOutOfRange)
	}
	if err == nil && c.spelled != "" {
		if offset, ok := parse.Offset("UTC" + c.spelled); !ok || offset != shown.Sub(t) {
			err = Misfit{fmt.Errorf("would not be read at the offset %s that its layout may spell out: %s", c.spelled, parse.OffsetAdvice)}
		}
	}
	return t.UnixNano(), err
}

// CheckName fails unless the zone has a name such as EDT at an instant. Its error continues a sentence that starts with that name.
func (c *Clock) CheckName(at time.Time, name string) error {
	own, offset := at.In(c.Zone.Location).Zone()
	if region := strings.TrimSuffix(name, "T"); own == region+"ST" || own == region+"DT" { // as NZT names both seasons
		return nil
	}
	named, err := c.wall.named(at.UTC().Add(time.Duration(offset)*time.Second), name)
	if err == nil && !named.Equal(at) {
		return errors.New("contradicts --repeated-hour: pass another")
	}
	return err
}

// reading returns an instant if the text settles its zone. Otherwise it returns what the local clock showed, and any name such as EDT in the text.
func (t *Time) reading(s string) (at time.Time, zoned bool, name string, err error) {
	if t.Format != "" {
		return t.readFormat(s)
	}
	if len(s) <= len("2006-01-02T15:04:05.999999999Z") && strings.HasSuffix(s, "Z") { // as in an export, which package time reads faster
		if at, err := time.Parse(time.RFC3339, s); err == nil {
			return at, true, "", nil
		}
	}
	if t.Epoch == parse.Excel {
		if days, st, split := parse.CutSerial(s); split || parse.IsPlain(s) {
			at, err = parse.Serial(parse.Float(days))
			return at.Add(st.Clock), false, "", err
		}
	}
	st, ok := parse.Date(s)
	if !ok {
		return at, false, "", errNotATime
	}
	if st.Swappable && t.DateOrder == MonthFirst {
		st = st.Swapped()
	}
	return st.Instant(), st.Zoned, "", t.checkDate(&st, s)
}

// likelyOrder drafts the flag for an ambiguous date. Slashes with AM or PM are mostly American.
func likelyOrder(stamp string) string {
	if strings.Contains(stamp, "/") && (strings.Contains(stamp, "AM") || strings.Contains(stamp, "PM")) {
		return "--month-first"
	}
	return "--day-first"
}

func (t *Time) checkDate(st *parse.Stamp, s string) error {
	switch open := st.Swappable && t.DateOrder == ""; {
	case st.Span && !t.SpanStart:
		offset := ""
		if at := strings.LastIndexByte(s, '-'); at > 0 && len(s)-at <= len("-07:00") {
			offset = "; if the second is an offset from UTC, pass a --time-format such as '2006-01-02 15:04-07:00', and a --time-column for each column"
		}
		return Misfit{ask.For("--span-start", "", fmt.Errorf("holds two times, a start and an end: pass --span-start to store each row at its start%s", offset))}
	case open && st.ShortYear:
		return Misfit{ask.For(likelyOrder(s), "", errors.New("is ambiguous, because any of its numbers may be the year: pass --day-first or --month-first if the year is last, or else --time-format"))}
	case open && st.Day != st.Month:
		return Misfit{ask.For(likelyOrder(s), "", errors.New("has a day/month order that is ambiguous, and nothing settles it: pass --day-first or --month-first"))}
	case !st.Valid() && t.DateOrder == MonthFirst:
		return Misfit{errors.New("does not have the month first: pass --day-first")}
	case !st.Valid():
		return Misfit{errors.New("does not have the day first: pass --month-first")}
	case !st.HasClock && t.NeedsClock:
		return errors.New("has no time of day, unlike the other rows, and may be that of a total")
	}
	return nil
}

// endsInUTC reports whether a layout spells out UTC, which package time passes over as any other text.
func endsInUTC(layout string) bool {
	layout = strings.TrimSuffix(layout, ")")
	rest, zulu := strings.CutSuffix(layout, "Z")
	return zulu && rest != "" && parse.StartsWithDigit(rest[len(rest)-1:]) || strings.HasSuffix(layout, "UTC") || strings.HasSuffix(layout, "GMT")
}

func (t *Time) readsOffset() bool {
	return strings.Contains(t.Format, "-07") || strings.Contains(t.Format, "Z07")
}

// mendsOffset reports whether the format reads an offset where a layout spells one out.
func (t *Time) mendsOffset(layout string) bool {
	local, _, reads := strings.Cut(offsetFields.Replace(t.Format), "-07")
	return reads && (strings.HasPrefix(layout, local+"+") || strings.HasPrefix(layout, local+"-"))
}

// offsetFields spells alike the fields that read an offset.
var offsetFields = strings.NewReplacer("Z07", "-07", "MST", "GMT-07")

func (t *Time) readFormat(s string) (at time.Time, zoned bool, name string, err error) {
	at, err = time.ParseInLocation(t.Format, s, time.UTC) // the names of this machine's zone must mean no more than others
	if misfit, ok := errors.AsType[*time.ParseError](err); ok && strings.Contains(misfit.Message, "month out of range") {
		return at, false, "", Misfit{errors.New("has no month where --time-format has one: are the day and month swapped?")}
	} else if err != nil {
		return at, false, "", errors.New("does not fit --time-format")
	}
	switch {
	case t.readsOffset():
		return at, true, "", nil
	case !strings.Contains(t.Format, "MST"):
		return at, endsInUTC(t.Format), "", nil
	}
	name, _ = at.Zone()
	if offset, ok := parse.Offset(name); ok {
		return at.UTC().Add(-offset), true, "", nil // a name has not moved it
	}
	return at.UTC(), false, name, nil
}

// CheckDeclared fails at a row whose time would be read otherwise than its table declares.
func (t *Time) CheckDeclared(r *reader.Row) error {
	for _, p := range t.Parts {
		cell, declared := r.Cell(p.Column-1), r.Declared(p.Column-1)
		layout, counted := declared.Layout(), t.Epoch != "" && parse.IsPlain(cell)
		if declared.IsCount() && parse.IsPlain(cell) && !counted && t.Format == "" {
			return fmt.Errorf("the file declares %.40q a count since 1970: pass --epoch with its unit", cell)
		}
		if layout == "" || layout == t.Format && !counted {
			continue
		}
		want, _, _, unfit := (&Time{Format: layout}).reading(cell)
		if !counted && t.Format != "" && (unfit != nil || t.mendsOffset(layout) || strings.Contains(t.Format, layout)) { // --time-format mends it, or adds other parts
			continue
		}
		if got, _, _, err := t.reading(cell); counted || unfit != nil || err != nil || !got.Equal(want) {
			return fmt.Errorf("its table declares the layout %.60q for %.40q, but an earlier table, a flag or the mapping says otherwise: "+
				"import each table from a file of its own, as it declares", layout, cell)
		}
	}
	return nil
}

// IsDate reports whether s is a time in words or in the stated format, as opposed to a number.
func (t *Time) IsDate(s string) bool {
	if t.Format != "" {
		_, err := time.Parse(t.Format, s)
		return err == nil
	}
	_, ok := parse.Date(s)
	return ok && !parse.IsPlain(s)
}

// Glance reads a time without all that the mapping may say. Its day and month may be swapped, and its unit is only likely.
func (t *Time) Glance(s string) (parse.Stamp, bool) {
	if t.Format != "" {
		at, zoned, _, err := t.readFormat(s)
		return parse.StampOf(at.UTC(), zoned), err == nil
	}
	if st, ok := parse.Date(s); ok {
		return st, true
	}
	days, st, split := parse.CutSerial(s)
	if !split && !parse.IsPlain(s) {
		return st, false
	}
	v := parse.Float(days)
	if at, err := parse.Serial(v); err == nil && v >= parse.FirstLikelySerial && (t.Epoch == "" || t.Epoch == parse.Excel) {
		return parse.StampOf(at.Add(st.Clock), false), true
	}
	for perSecond := 1.0; perSecond <= 1e9; perSecond *= 1000 {
		if seconds := v / perSecond; seconds >= parse.EarliestLikely && seconds < parse.LatestLikely {
			return parse.StampOf(time.UnixMilli(int64(1000*seconds)).UTC(), true), true
		}
	}
	return st, false
}
