package demo

import (
	"context"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

var first, second, end = date(1), date(2), date(3)

func date(day int) time.Time { return time.Date(2026, 3, day, 0, 0, 0, 0, time.UTC) }

// history has points by device and field, as in "T1 power".
type history map[string]client.Points

func simulate(t *testing.T, stops ...time.Time) history {
	var mu sync.Mutex
	all, farms := history{}, New(8, first)
	for _, stop := range stops {
		_, err := farms.Advance(t.Context(), stop, func(_ context.Context, batch []client.Points) (client.WriteResult, error) {
			mu.Lock()
			defer mu.Unlock()
			for _, p := range batch {
				key := p.Labels["turbine"] + p.Labels["mast"] + " " + p.Name
				all[key] = client.Points{T: append(all[key].T, p.T...), V: append(all[key].V, p.V...), Text: append(all[key].Text, p.Text...)}
			}
			return client.WriteResult{}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return all
}

func TestPointsDoNotDependOnTheSteps(t *testing.T) {
	stop := first.Add(time.Hour)
	if !reflect.DeepEqual(simulate(t, stop), simulate(t, first.Add(time.Second), first, first.Add(17*time.Minute+time.Millisecond), stop)) {
		t.Error("an hour in one step differs from an hour in several")
	}
}

// holding returns the index of the last point up to a time, or -1.
func holding(p client.Points, t int64) int {
	after, _ := slices.BinarySearch(p.T, t+1)
	return after - 1
}

func heldValue(p client.Points, t int64) float64 {
	if i := holding(p, t); i >= 0 {
		return p.V[i]
	}
	return math.NaN()
}

func meanWhere(p client.Points, counts func(t int64) bool) float64 {
	sum, count := 0.0, 0.0
	for i, t := range p.T {
		if counts(t) {
			sum, count = sum+p.V[i], count+1
		}
	}
	return sum / count
}

// Another test holds a cluster to the manual's answers. This one holds the manual to plain loops over the points.
func TestTheManualsAnswersAreTrue(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/manual/analyse.md")
	if err != nil {
		t.Fatal(err)
	}
	want := func(format string, args ...any) {
		answer := fmt.Sprintf(format, args...)
		if !slices.ContainsFunc(strings.Split(string(manual), "\n"), func(line string) bool {
			return slices.EqualFunc(cells(line), cells(answer), alike)
		}) {
			t.Errorf("the manual lacks the answer %q", answer)
		}
	}
	h := simulate(t, end)
	h.statesAndEpisodes(want)
	for _, turbine := range []string{"T1", "T2", "T3", "T4"} {
		h.availabilityAndPeaks(turbine, want)
	}
	for _, turbine := range []string{"T5", "T6", "T7", "T8"} {
		mode, wind := h[turbine+" mode"], h[turbine+" wind_speed"]
		want("power,%s,18,%v", turbine, meanWhere(h[turbine+" power"], func(t int64) bool {
			return mode.Text[holding(mode, t)] == "RUN" && heldValue(wind, t) >= 9 && heldValue(wind, t) < 9.5
		}))
	}
	h.totals(want)
	h.medians(want)
}

func cells(line string) []string { return strings.Fields(strings.ReplaceAll(line, ",", " ")) }

// alike allows for the rounding of the plain loops' sums.
func alike(a, b string) bool {
	x, errA := strconv.ParseFloat(a, 64)
	y, errB := strconv.ParseFloat(b, 64)
	return a == b || errA == nil && errB == nil && math.Abs(x-y) <= 1e-10*math.Abs(y)
}

const labelsOfT3 = `{_measurement="scada",site="north",turbine="T3"}`

type answers func(format string, args ...any)

func (h history) statesAndEpisodes(want answers) {
	seconds, modes := map[string]int{}, h["T3 mode"]
	for at := second; at.Before(end); at = at.Add(time.Second) {
		seconds[modes.Text[holding(modes, at.UnixNano())]]++
	}
	for mode, count := range seconds {
		want("mode%s %s %v %q", labelsOfT3, second.Format(time.RFC3339), time.Duration(count)*time.Second, mode)
	}
	var began time.Time
	vibration := h["T3 vibration"]
	for i, v := range vibration.V {
		at := time.Unix(0, vibration.T[i]).UTC()
		if v > 0.3 && began.IsZero() {
			began = at
		} else if v <= 0.3 {
			if began.After(second) && at.Sub(began) >= 10*time.Second {
				want("shaking%s %s %v 1", labelsOfT3, began.Format(time.RFC3339), at.Sub(began))
			}
			began = time.Time{}
		}
	}
}

func (h history) availabilityAndPeaks(turbine string, want answers) {
	flag, power, bearing, air := h[turbine+" running"], h[turbine+" power"], h[turbine+" bearing_temp"], h["M1 air_temp"]
	ran := 0.0
	for at := second; at.Before(end); at = at.Add(time.Second) {
		ran += heldValue(flag, at.UnixNano())
	}
	want("running{turbine=%q} %s %v", turbine, second.Format(time.RFC3339), ran/day)
	hottest, when, rise := 0.0, int64(0), 0.0
	for i, t := range bearing.T {
		if bearing.V[i] > hottest && heldValue(power, t) > 0 {
			hottest, when = bearing.V[i], t
		}
	}
	want("hottest{turbine=%q} %v %s", turbine, hottest, time.Unix(0, when).UTC().Format(time.RFC3339Nano))
	for _, t := range slices.Sorted(slices.Values(slices.Concat(bearing.T, air.T))) {
		if now := heldValue(bearing, t) - heldValue(air, t); now > rise && heldValue(flag, t) == 1 {
			rise, when = now, t
		}
	}
	want("rise{turbine=%q} %v %s", turbine, rise, time.Unix(0, when).UTC().Format(time.RFC3339Nano))
}

func (h history) totals(want answers) {
	for i, site := range sites {
		faults, energy := 0, 0.0
		for number := 4*i + 1; number <= 4*i+4; number++ {
			faults += strings.Count(strings.Join(h[fmt.Sprint("T", number, " mode")].Text, " "), "FAULT")
			counter := h[fmt.Sprint("T", number, " energy")].V
			for k := range counter[1:] {
				energy += max(0, counter[k+1]-counter[k])
			}
		}
		want("faults{site=%q} %d", site, faults)
		want("energy{site=%q} %v", site, energy)
	}
}

func (h history) medians(want answers) {
	for from := second; from.Before(end); from = from.Add(12 * time.Hour) {
		var means []float64
		for number := 1; number <= 8; number++ {
			means = append(means, meanWhere(h[fmt.Sprint("T", number, " bearing_temp")], func(t int64) bool {
				return t >= from.UnixNano() && t < from.Add(12*time.Hour).UnixNano()
			}))
		}
		slices.Sort(means)
		want("bearing_temp %s %v %v %[1]s", from.Format(time.RFC3339), (means[3]+means[4])/2, means[7])
	}
}
