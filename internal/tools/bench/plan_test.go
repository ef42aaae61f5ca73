package bench

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/selector"
)

func TestClassForms(t *testing.T) {
	for text, want := range map[string]Class{
		"1h":        {Range: Length(time.Hour), Weight: 1},
		"1.5d:40":   {Range: Length(36 * time.Hour), Weight: 40},
		"90dx200:3": {Range: Length(90 * day), Series: 200, Weight: 3},
		"1dx7u":     {Range: Length(day), Series: 7, Weight: 1, Unrelated: true},
		"1du":       {},
		"":          {}, "0s": {}, "-1d": {}, "1hx0": {}, "1h:": {}, "soon": {},
	} {
		var got Class
		if err := got.UnmarshalText([]byte(text)); (err != nil) != (want == Class{}) || err == nil && got != want {
			t.Errorf("%q: got %+v, %v; want %+v", text, got, err, want)
		}
	}
}

func TestPanelsSelectTheBoardOnce(t *testing.T) {
	f := mustFleet(t, "scada", 5)
	for rank := range uint64(20) {
		b := newBoard(f, rank, maxWidth)
		var selected []int
		panels := b.panels(20)
		if rank%2 == 0 {
			panels = b.panelsOf(10)
		}
		for _, panel := range panels {
			if rank%2 == 0 && panel.width() > 10 {
				t.Fatalf("board %d has a panel of %d series", rank, panel.width())
			}
			selector, err := selector.Parse(panel.selector(f))
			if err != nil {
				t.Fatal(err)
			}
			for i := range f.Len() {
				if selector.Matches(f.Series(i)) {
					selected = append(selected, i)
				}
			}
		}
		slices.Sort(selected)
		if want := slices.Sorted(slices.Values(b.series(f))); len(want) != maxWidth || !slices.Equal(selected, want) {
			t.Fatalf("board %d: the panels select %v, want %v", rank, selected, want)
		}
	}
}

func TestLinePlansCoverEveryPointOnce(t *testing.T) {
	for _, order := range []Order{Oldest, Newest, Shuffled, Threaded} {
		for name, devices := range map[string]int{"wide": 400, "thin": 12_000, "walk": 200} {
			o := DefaultOptions()
			o.Fleet, o.Lines = mustFleet(t, name, devices), order
			const end = someTime + int64(4*time.Minute)
			before, measured := planLines(&o, someTime, end)
			covered := make([]int64, devices)
			for _, r := range slices.Concat(before, measured) {
				for device := r.devices.from; device < r.devices.to; device++ {
					covered[device] += r.end - r.start
				}
			}
			if slices.Min(covered) != end-someTime || slices.Max(covered) != end-someTime {
				t.Errorf("%s, %s: devices are covered for %d to %d ns", name, order, slices.Min(covered), slices.Max(covered))
			}
			sender := newLineSender(nil, o.Fleet, false)
			sender.render(measured[0])
			if sender.points != o.BatchPoints {
				t.Errorf("%s, %s: a request has %d points, want %d", name, order, sender.points, o.BatchPoints)
			}
		}
	}
}

func TestJumbledRequestsAreStretchesOfOneDevice(t *testing.T) {
	o := DefaultOptions()
	o.Fleet, o.Lines, o.BatchPoints = mustFleet(t, "uneven", 3), Jumbled, 5000
	const end = someTime + int64(3*day)
	_, requests := planLines(&o, someTime, end)
	covered, most, sender := make([]int64, 3), 0, newLineSender(nil, o.Fleet, false)
	for _, r := range requests {
		covered[r.devices.from] += int64(r.devices.len()) * (r.end - r.start)
		sender.render(r)
		most = max(most, sender.points)
	}
	inOrder := slices.IsSortedFunc(requests, func(a, b lineRequest) int { return int(a.start - b.start) })
	if slices.Min(covered) != end-someTime || slices.Max(covered) != end-someTime || most < 4750 || most > 5250 || inOrder {
		t.Errorf("devices are covered for %v ns, by requests of up to %d points; in order: %v", covered, most, inOrder)
	}
}

func TestAFaultPhaseTakesTheRequestsThatItDelays(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	phases := []phase{{start: at(10), end: at(20)}, {start: at(20), end: at(30), fault: true}, {start: at(30), end: at(40)}}
	var log eventLog
	for _, a := range []attempt{
		{due: at(8), done: at(11)}, // in the warm-up
		{due: at(11), done: at(12)},
		{due: at(19), done: at(23)},
		{due: at(29), done: at(35), err: errors.New("late")},
		{due: at(31), done: at(33)},
	} {
		log.addDashboard(opened{attempt: a})
	}
	for i, want := range []Waits{
		{1, 0, "", 1000, 1000, 1000, 0, 0, 1000}, {2, 1, "late", 6000, 6000, 6000, 0, 0, 4000}, {1, 0, "", 2000, 2000, 2000, 0, 0, 2000},
	} {
		if got := log.summarize(phases, i, nil).Dashboards.Waits; got != want {
			t.Errorf("window %d: got %+v, want %+v", i, got, want)
		}
	}
}
