package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// Time says when each row is.
type Time struct {
	Parts        Parts        `json:"parts"`
	Format       string       `json:"time_format,omitempty"` // a layout of package time
	Epoch        string       `json:"epoch,omitempty"`       // the unit of numbers: s, ms, us, ns or excel
	Origin       time.Time    `json:"origin,omitzero"`       // what they count from, if that is not 1970
	DateOrder    DateOrder    `json:"date_order,omitempty"`
	Zone         Zone         `json:"timezone,omitzero"` // of times that name none; UTC by default
	RepeatedHour RepeatedHour `json:"repeated_hour,omitempty"`
	SpanStart    bool         `json:"span_start,omitempty"`  // a time such as 08:00-09:00 is its start
	NeedsClock   bool         `json:"needs_clock,omitempty"` // a date alone is that of a total, and no midnight
}

// DateOrder is how a date such as 01/02/2024 is read.
type DateOrder string

// The zero DateOrder stops the import at such a date.
const (
	DayFirst   DateOrder = "day-first"
	MonthFirst DateOrder = "month-first"
)

// RepeatedHour says which instant a local time means when the clocks go back and show it twice.
type RepeatedHour string

// The zero RepeatedHour stops the import at such a time.
const (
	First   RepeatedHour = "first"
	Second  RepeatedHour = "second"
	InOrder RepeatedHour = "in-order"
)

// Zone is a time zone that JSON spells as --timezone does.
type Zone struct{ *time.Location }

// MarshalText returns the zone's name.
func (z Zone) MarshalText() ([]byte, error) { return []byte(z.String()), nil }

// UnmarshalText reads a name or an offset.
func (z *Zone) UnmarshalText(name []byte) (err error) {
	z.Location, err = parse.Zone(string(name))
	return err
}

func (t *Time) check(columns []int) error {
	if len(columns) == 0 || !slices.Equal(columns, slices.Sorted(slices.Values(t.Parts.Columns()))) {
		return errors.New(`the time's "parts" must list each column with the role "time" once, by its number from 1`)
	}
	for _, p := range t.Parts {
		if err := oneOf("as", p.As, slices.Sorted(maps.Keys(joins))...); err != nil {
			return err
		}
	}
	switch {
	case t.RepeatedHour != "" && t.Zone.Location == nil:
		return errors.New("--repeated-hour needs --timezone")
	case !t.Origin.IsZero() && (t.Origin.Before(parse.FirstInstant) || t.Origin.After(parse.LastInstant)):
		return fmt.Errorf(`the time's "origin" %w`, parse.ErrOutOfRange)
	}
	return cmp.Or(parse.CheckLayout(t.Format), oneOf("epoch", t.Epoch, "", "s", "ms", "us", "ns", parse.Excel), oneOf("date_order", t.DateOrder, "", DayFirst, MonthFirst),
		oneOf("repeated_hour", t.RepeatedHour, "", First, Second, InOrder))
}

// Part is a column that holds a row's time, or a part of it.
type Part struct {
	Column int  `json:"column"` // counted from 1
	As     Kind `json:"as"`
}

// PartIn returns the part in a column that is counted from 0.
func PartIn(column int, as Kind) Part { return Part{column + 1, as} }

// Kind is what a Part holds.
type Kind string

// The kinds of Part.
const (
	Written      Kind = "text" // a whole time, a date, a time of day, or AM and PM
	Date         Kind = "date" // which may end in a midnight that says nothing
	Year         Kind = "year"
	Month        Kind = "month"
	Day          Kind = "day"
	DayOfYear    Kind = "day-of-year"
	Hour         Kind = "hour"
	Minute       Kind = "minute"
	Seconds      Kind = "second"
	HHMM         Kind = "hhmm"
	HHMMSS       Kind = "hhmmss"
	DayFraction  Kind = "day-fraction"
	DecimalHours Kind = "decimal-hours" // alone, or after a date in the same cell
	Millis       Kind = "millisecond"
	Micros       Kind = "microsecond"
	Nanos        Kind = "nanosecond"
	Offset       Kind = "offset"
)

// joins says what stands before each Kind, and to how many digits its number is padded.
var joins = map[Kind]struct {
	before string
	digits int
}{
	Written: {" ", 0}, Date: {" ", 0}, Year: {" ", 0}, Month: {"-", 0}, Day: {"-", 0}, DayOfYear: {parse.OrdinalDay, 0},
	Hour: {" ", 2}, Minute: {":", 2}, Seconds: {":", 2}, HHMM: {" ", 4}, HHMMSS: {" ", 6}, DayFraction: {" ", 0}, DecimalHours: {" ", 0},
	Millis: {".", 3}, Micros: {".", 6}, Nanos: {".", 9}, Offset: {" ", 0},
}

// Subsecond returns how many digits of a second the Kind holds, or 0.
func (k Kind) Subsecond() int {
	if joins[k].before != "." {
		return 0
	}
	return joins[k].digits
}

// Parts spell a time that is spread over columns as if it were in one, so that all times obey the same rules.
type Parts []Part

// Columns returns theirs, counted from 0.
func (parts Parts) Columns() []int {
	columns := make([]int, len(parts))
	for i, p := range parts {
		columns[i] = p.Column - 1
	}
	return columns
}

var midnight = regexp.MustCompile(`(?i)[ T](0?0:00(:00(\.0+)?)?|12:00(:00)? AM)Z?$`)

// Text returns a row's time.
func (parts Parts) Text(r *reader.Row) string {
	if len(parts) == 1 && parts[0].As == Written {
		return r.Cell(parts[0].Column - 1)
	}
	text := make([]byte, 0, 64)
	for i, p := range parts {
		cell, join := p.spell(r.Cell(p.Column-1)), joins[p.As]
		if i > 0 {
			text = append(text, join.before...)
		}
		for n := parse.SkipDigits(cell, 0); n > 0 && n < join.digits; n++ {
			text = append(text, '0')
		}
		text = append(text, cell...)
		if p.As == Hour && (i+1 == len(parts) || parts[i+1].As != Minute) {
			text = append(text, ":00"...)
		}
	}
	return string(text)
}

func (p Part) spell(cell string) string {
	switch p.As {
	case Written:
	case Date:
		if strings.Contains(cell, ":") {
			return midnight.ReplaceAllString(cell, "")
		}
	case DayFraction:
		if parse.IsFraction(cell) {
			return parse.DayClock(parse.Float(cell))
		}
	case DecimalHours:
		last := strings.LastIndexByte(cell, ' ') + 1
		if day := parse.Float(cell[last:]) / 24; parse.IsPlain(cell[last:]) && day >= 0 && day <= 1 {
			return cell[:last] + parse.DayClock(day)
		}
	default: // a number, which may have been saved as a float
		return strings.TrimSuffix(cell, ".0")
	}
	return cell
}

// CheckParts fails at a row whose number shows that a part of the time is not of its Kind.
func (t *Time) CheckParts(r *reader.Row, readable bool) error {
	for i, p := range t.Parts {
		cell, digits := p.spell(r.Cell(p.Column-1)), joins[p.As].digits
		long := digits > 0 && len(cell) > digits
		if i == 0 || readable && !long || !parse.IsPlain(cell) || p.As == Month || p.As == Day || p.As == DayOfYear {
			continue
		}
		_, dated := t.Glance(t.Parts[:i].Text(r))
		if _, ok := t.Glance(t.Parts[:i+1].Text(r)); dated && (!ok || long) {
			return fmt.Errorf("%.40q in %s%d does not fit the time as %q: pass a --time-column for each part with a --time-format such as "+
				"'2006-01-02 150405', or --decimal-hours, or --value-column %[2]s%[3]d if it is no part of the time", cell, Unnamed, p.Column, p.As)
		}
	}
	return nil
}
