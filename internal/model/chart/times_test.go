package chart

import (
	"encoding/json"
	"os"
	"strconv"
	"testing"
	"time"
)

// The page's tests read the same cases. A null is an error.
func TestTimesAndDurations(t *testing.T) {
	var cases struct {
		Now              int64 `json:",string"`
		Durations, Times map[string]string
	}
	data, err := os.ReadFile("testdata/times.json")
	if err == nil {
		err = json.Unmarshal(data, &cases)
	}
	if err != nil || len(cases.Durations) == 0 || len(cases.Times) == 0 {
		t.Fatalf("no cases: %v", err)
	}
	check := func(text, want string, got int64, err error) {
		if (err != nil) != (want == "") || err == nil && strconv.FormatInt(got, 10) != want {
			t.Errorf("%q is %d, %v; want %q", text, got, err, want)
		}
	}
	for text, want := range cases.Durations {
		got, err := ParseDuration(text)
		check(text, want, int64(got), err)
	}
	for text, want := range cases.Times {
		got, err := ParseTime(text, time.Unix(0, cases.Now))
		check(text, want, got, err)
	}
}

func FuzzTimesAgreeWithPackageTime(f *testing.F) {
	f.Add("1h2.5m", int64(1582568121499998208))
	f.Fuzz(func(t *testing.T, text string, nanos int64) {
		if want, err := time.ParseDuration(text); err == nil && text[0] != '-' && text != "+0" && len(text) <= maxTimeBytes {
			// That package rounds each fraction through a float64.
			if got, err := ParseDuration(text); err != nil || (got-want).Abs() > maxTimeBytes {
				t.Errorf("%q is %v, %v", text, got, err)
			}
		}
		_, _ = ParseTime(text, time.Time{})
		if got, err := ParseTime(time.Unix(0, nanos).UTC().Format(time.RFC3339Nano), time.Time{}); err != nil || got != nanos {
			t.Errorf("%d is read back as %d, %v", nanos, got, err)
		}
	})
}
