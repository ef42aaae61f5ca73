package chart

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// This is the grammar of times and durations for the API and every command. The page has a twin in time.ts, and
// testdata/times.json holds both to the same answers.

// maxTimeBytes is the longest time or duration.
const maxTimeBytes = 64

const day = 24 * time.Hour

var (
	durationUnits = map[string]time.Duration{
		"y": 365 * day, "w": 7 * day, "d": day, "h": time.Hour, "m": time.Minute, "s": time.Second,
		"ms": time.Millisecond, "us": time.Microsecond, "\u00b5s": time.Microsecond, "\u03bcs": time.Microsecond, "ns": time.Nanosecond,
	}
	durationTerm = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)([^\d.]+)`)
	dateTime     = regexp.MustCompile(`(?i)^(\d{4}-\d\d-\d\d)(?:[T ](\d\d?:\d\d)(:\d\d(?:[.,]\d+)?)?)? ?(Z|[+-](?:[01]\d|2[0-3]):[0-5]\d)?$`)
)

// ParseDuration reads 0, or a sum of terms such as 1d12h or 1.5h. A day has 24 hours, and a year 365 days.
func ParseDuration(text string) (time.Duration, error) {
	if text == "0" {
		return 0, nil
	}
	sum := new(big.Int)
	for rest := strings.TrimPrefix(text, "+"); len(text) <= maxTimeBytes; {
		term := durationTerm.FindStringSubmatch(rest)
		if term == nil || durationUnits[term[2]] == 0 {
			break
		}
		length, _ := new(big.Rat).SetString(term[1]) // it is a decimal
		length.Mul(length, big.NewRat(int64(durationUnits[term[2]]), 1))
		sum.Add(sum, new(big.Int).Quo(length.Num(), length.Denom()))
		rest = rest[len(term[0]):]
		if rest == "" && sum.IsInt64() {
			return time.Duration(sum.Int64()), nil
		}
	}
	return 0, fmt.Errorf("%.64q is not a duration such as 90s, 1h30m or 30d, of at most 292 years", text)
}

// ParseTime reads integer Unix nanoseconds, now with an optional offset, or a date with an optional time of day, which is
// in UTC unless it has an offset.
func ParseTime(text string, now time.Time) (int64, error) {
	if nanos, err := strconv.ParseInt(text, 10, 64); err == nil {
		return nanos, nil
	}
	t, ok := parseRelative(text, now)
	if !ok {
		t, ok = parseDateTime(text)
	}
	switch {
	case !ok:
		return 0, fmt.Errorf("%.64q is not a time such as now-1h, 2024-07-01 12:00, RFC 3339, or a 64-bit integer of nanoseconds", text)
	case t.Before(time.Unix(0, math.MinInt64)) || t.After(time.Unix(0, math.MaxInt64)):
		return 0, fmt.Errorf("%.64q is outside 1677 to 2262, which 64 bits of nanoseconds span", text)
	}
	return t.UnixNano(), nil
}

func parseRelative(text string, now time.Time) (time.Time, bool) {
	if offset, ok := strings.CutPrefix(text, "now-"); ok {
		d, err := ParseDuration(offset)
		return now.Add(-d), err == nil
	}
	if offset, ok := strings.CutPrefix(text, "now+"); ok {
		d, err := ParseDuration(offset)
		return now.Add(d), err == nil
	}
	return now, text == "now"
}

func parseDateTime(text string) (time.Time, bool) {
	if len(text) > maxTimeBytes {
		return time.Time{}, false
	}
	parts := dateTime.FindStringSubmatch(text)
	if parts == nil {
		return time.Time{}, false
	}
	t, err := time.Parse(time.RFC3339Nano, parts[1]+"T"+cmp.Or(parts[2], "00:00")+cmp.Or(parts[3], ":00")+cmp.Or(strings.ToUpper(parts[4]), "Z"))
	return t, err == nil
}
