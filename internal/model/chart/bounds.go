package chart

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"
)

// slipNanos is about three years. Seconds, milliseconds, microseconds and dates such as 20260301 all lie this close to zero.
const slipNanos = 1e17

// Bound is one end of the range of a delete or a restore, as it was written. Those change stored points, so a slip
// must not widen their range. The zero Bound was left out.
type Bound struct {
	Text  string
	Given bool
}

// BoundOf takes an empty text for one that was left out.
func BoundOf(text string) Bound { return Bound{text, text != ""} }

// UnmarshalJSON takes null for a blank, and keeps a number's digits.
func (b *Bound) UnmarshalJSON(data []byte) error {
	*b = Bound{Given: true}
	if data[0] == '"' || data[0] == 'n' {
		return json.Unmarshal(data, &b.Text)
	}
	b.Text = string(data)
	return nil
}

// MarshalJSON writes a string.
func (b Bound) MarshalJSON() ([]byte, error) { return json.Marshal(b.Text) }

func (b Bound) parse(now time.Time, absent int64) (int64, error) {
	n, err := strconv.ParseInt(b.Text, 10, 64)
	switch {
	case !b.Given:
		return absent, nil
	case b.Text == "":
		return 0, errors.New("it is blank or null. Give a time, or leave it out to take all points on that side")
	case err == nil && n != 0 && -slipNanos <= n && n <= slipNanos:
		return 0, fmt.Errorf("an integer is nanoseconds, so %d would be %s. Write the time as a date, such as 2026-03-01 or 2026-03-01T12:00:00Z", n, formatTime(n))
	}
	return ParseTime(b.Text, now)
}

// Range is the times in [Start, End). The ends of int64 stand for no bound, and are both included.
type Range struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// ErrEmptyRange is in the error for two bounds that are each well formed.
var ErrEmptyRange = errors.New("it must be after start")

// ParseRange reads two bounds. Its error begins with the name of the one at fault.
func ParseRange(start, end Bound, now time.Time) (r Range, err error) {
	r.Start, err = start.parse(now, math.MinInt64)
	if err != nil {
		return r, fmt.Errorf("start: %w", err)
	}
	r.End, err = end.parse(now, math.MaxInt64)
	if err != nil {
		return r, fmt.Errorf("end: %w", err)
	}
	if r.End <= r.Start {
		return r, fmt.Errorf("end: %w, but start is %s and end is %s", ErrEmptyRange, formatTime(r.Start), formatTime(r.End))
	}
	return r, nil
}

// Last returns the latest time in the range.
func (r Range) Last() int64 {
	if r.End == math.MaxInt64 {
		return r.End
	}
	return r.End - 1
}

// String can end a sentence.
func (r Range) String() string {
	switch {
	case r.Start == math.MinInt64 && r.End == math.MaxInt64:
		return "over all time"
	case r.Start == math.MinInt64:
		return "before " + formatTime(r.End)
	case r.End == math.MaxInt64:
		return "from " + formatTime(r.Start) + " on"
	}
	return "from " + formatTime(r.Start) + " until " + formatTime(r.End)
}

func formatTime(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

// DryRun is the field of a request that keeps it from erasing.
type DryRun bool

// UnmarshalJSON refuses null, which may be an unset variable.
func (d *DryRun) UnmarshalJSON(data []byte) error {
	if string(data) == "null" {
		return errors.New("dry_run is null: give true or false, or leave it out")
	}
	return json.Unmarshal(data, (*bool)(d))
}
