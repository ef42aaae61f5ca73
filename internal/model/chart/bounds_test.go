package chart

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestBoundsThatCouldBeSlipsAreRefused(t *testing.T) {
	for body, want := range map[string]string{
		`{}`:                             "over all time",
		`{"start": 0}`:                   "from 1970-01-01T00:00:00Z on",
		`{"end": "now-1d"}`:              "before 2026-02-28T00:00:00Z",
		`{"start": 100000000000000001}`:  "from 1973-03-03T09:46:40.000000001Z on",
		`{"end": "-100000000000000001"}`: "before 1966-10-31T14:13:19.999999999Z",
		`{"start": "1970-01-01T00:00:00.000000005Z", "end": 1772323200000000000}`: "from 1970-01-01T00:00:00.000000005Z until 2026-03-01T00:00:00Z",

		`{"start": null}`:                "start: it is blank or null",
		`{"end": null}`:                  "end: it is blank or null",
		`{"end": ""}`:                    "end: it is blank or null",
		`{"start": " "}`:                 `start: " " is not a time`,
		`{"start": false}`:               `start: "false" is not a time`,
		`{"start": 1772323200.5}`:        `start: "1772323200.5" is not a time`,
		`{"start": 1772323200}`:          "start: an integer is nanoseconds, so 1772323200 would be 1970-01-01T00:00:01.7723232Z",
		`{"start": "20260301"}`:          "start: an integer is",
		`{"start": "+1772323200000"}`:    "start: an integer is",
		`{"end": 1772323200000000}`:      "end: an integer is",
		`{"start": -1}`:                  "start: an integer is",
		`{"start": 100000000000000000}`:  "start: an integer is",
		`{"start": -100000000000000000}`: "start: an integer is",
		`{"start": "now", "end": "now"}`: "end: it must be after start",
	} {
		var in struct{ Start, End Bound }
		if err := json.Unmarshal([]byte(body), &in); err != nil {
			t.Fatal(err)
		}
		r, err := ParseRange(in.Start, in.End, time.Unix(1772323200, 0))
		if err == nil && r.String() != want || err != nil && !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%s gives %q and %v, want %q", body, r, err, want)
		}
	}
}
