package chart

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/zones"
)

// edgesByWatching looks at a zone's clocks every five minutes, and returns the times in (from, to) at which they first reach a new window.
func edgesByWatching(in Calendar, from, to time.Time) (edges []int64) {
	window := func(t time.Time) int64 { return (t.UnixNano() + int64(zoneOffset(t)-in.Offset)) / int64(in.Every) }
	const step = 5 * time.Minute
	reached := int64(math.MinInt64)
	for t := from.Add(-24 * time.Hour); t.Before(to); t = t.Add(step) {
		if window(t) > reached && t.After(from) {
			edges = append(edges, t.UnixNano())
		}
		reached = max(reached, window(t))
	}
	return edges
}

func TestWindowsBeginWhenTheClocksFirstReachThem(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, name := range []string{"Europe/Vienna", "Europe/London", "America/Havana", "America/Santiago", "Australia/Lord_Howe", "Asia/Kathmandu"} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, every := range []time.Duration{90 * time.Minute, 2 * time.Hour, 3 * time.Hour, 8 * time.Hour, day, day, 7 * day, 182 * day} {
			for _, year := range []int{2024, 2040} { // from a table, and from a rule
				in := Calendar{Every: every, Offset: (time.Duration(rng.Int64N(int64(2*every))) - every).Truncate(30*time.Minute) % every, Zone: zone}
				from := time.Date(year, time.Month(6+rng.IntN(6)), 1, rng.IntN(24), 0, 0, 0, zone)
				to := from.Add(366 * day)
				got, err := in.Windows(from.UnixNano(), to.UnixNano())
				if err != nil || got.Edges[0] > from.UnixNano() || !slices.Equal(got.Edges[1:], edgesByWatching(in, from, to)) {
					t.Errorf("time(%v, %v) from %v in %s has wrong edges: %v", in.Every, in.Offset, from, name, err)
				}
			}
		}
	}
}

func TestWeeksMonthsAndYears(t *testing.T) {
	for ask, want := range map[string]string{
		"1w Europe/Vienna 2025-03-26":     "2025-03-24T00:00:00+01:00 2025-03-31T00:00:00+02:00",
		"1mo Europe/Vienna 2024-10-31":    "2024-10-01T00:00:00+02:00 2024-11-01T00:00:00+01:00",
		"1mo UTC 2024-02-29":              "2024-02-01T00:00:00Z 2024-03-01T00:00:00Z",
		"3mo -03:30 1969-08-15":           "1969-07-01T00:00:00-03:30 1969-10-01T00:00:00-03:30",
		"1y Australia/Sydney 2040-12-30":  "2040-01-01T00:00:00+11:00 2041-01-01T00:00:00+11:00",
		"10y UTC 2025-06-01":              "2020-01-01T00:00:00Z 2030-01-01T00:00:00Z",
		"1mo America/Asuncion 2023-10-15": "2023-10-01T01:00:00-03:00 2023-11-01T00:00:00-03:00", // that day had no midnight
		"1mo America/Havana 2020-11-15":   "2020-11-01T00:00:00-04:00 2020-12-01T00:00:00-05:00", // and that one had two
	} {
		words := strings.Fields(ask)
		zone, err := zones.Parse(words[1])
		if err != nil {
			t.Fatal(err)
		}
		c, _ := ParseCalendar(words[0], zone)
		at, _ := ParseTime(words[2], time.Time{})
		w, err := c.Windows(at, at+int64(4000*day))
		first, last := w.Of(at)
		if got := time.Unix(0, first).In(zone).Format(time.RFC3339) + " " + time.Unix(0, last+1).In(zone).Format(time.RFC3339); err != nil || got != want {
			t.Errorf("%s gave %s, %v", ask, got, err)
		}
	}
}

// Where the clocks change by a whole window or more, waiting for a later time than they have shown would make one long window.
func TestShortWindowsBeginWheneverTheClocksShowAMultiple(t *testing.T) {
	zone, err := zones.Parse("Europe/Vienna")
	if err != nil {
		t.Fatal(err)
	}
	for _, change := range []time.Time{time.Date(2025, 3, 30, 1, 0, 0, 0, time.UTC), time.Date(2025, 10, 26, 1, 0, 0, 0, time.UTC)} {
		for _, minutes := range []int{10, 15, 25, 30, 40, 45, 60} {
			every, from, to := time.Duration(minutes)*time.Minute, change.Add(-12*time.Hour).In(zone), change.Add(12*time.Hour)
			var want []int64
			for at := from.Add(time.Minute); at.Before(to); at = at.Add(time.Minute) {
				if (time.Duration(at.UnixNano())+zoneOffset(at))%every == 0 {
					want = append(want, at.UnixNano())
				}
			}
			if got, err := (Calendar{Every: every, Zone: zone}).Windows(from.UnixNano(), to.UnixNano()); err != nil || !slices.Equal(got.Edges[1:], want) {
				t.Errorf("%v around %v has wrong edges: %v", every, change, err)
			}
		}
	}
}
