package influxql

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	ql "github.com/influxdata/influxql"
)

// edgesByWatching looks at a zone's clocks every five minutes, and returns the times in (from, to) at which they first reach a new window.
func edgesByWatching(in interval, from, to time.Time) (edges []int64) {
	window := func(t time.Time) int64 { return (t.UnixNano() + int64(zoneOffset(t)-in.offset)) / int64(in.every) }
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
	const day = 24 * time.Hour
	rng := rand.New(rand.NewPCG(1, 2))
	for _, name := range []string{"Europe/Vienna", "Europe/London", "America/Havana", "America/Santiago", "Australia/Lord_Howe", "Asia/Kathmandu"} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, every := range []time.Duration{90 * time.Minute, 2 * time.Hour, 3 * time.Hour, 8 * time.Hour, day, day, 7 * day, 182 * day} {
			for _, year := range []int{2024, 2040} { // from a table, and from a rule
				in := interval{every, (time.Duration(rng.Int64N(int64(2*every))) - every).Truncate(30*time.Minute) % every}
				from := time.Date(year, time.Month(6+rng.IntN(6)), 1, rng.IntN(24), 0, 0, 0, zone)
				to := from.Add(366 * day)
				got, err := in.windows(from.UnixNano(), to.UnixNano(), zone)
				if err != nil || got.Edges[0] > from.UnixNano() || !slices.Equal(got.Edges[1:], edgesByWatching(in, from, to)) {
					t.Errorf("time(%v, %v) from %v in %s has wrong edges: %v", in.every, in.offset, from, name, err)
				}
			}
		}
	}
}

// A fused multiply-add would put half as much in the fourth window.
func TestLinearFillHasTheSameBitsOnEveryProcessor(t *testing.T) {
	v := nulls(11)
	v[0], v[10] = -0.3, 0.7
	filling{ql.LinearFill, math.NaN()}.apply(v, false)
	want := []float64{-0.3, -0.19999999999999998, -0.09999999999999998, 5.551115123125783e-17, 0.10000000000000003, 0.2, 0.3000000000000001, 0.4000000000000001, 0.5, 0.6000000000000001, 0.7}
	if !slices.Equal(v, want) {
		t.Errorf("got %v, want %v", v, want)
	}
}
