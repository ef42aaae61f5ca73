package fold_test

import (
	"cmp"
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// habit is how one device reports. Its times are minutes, and ascend within each mode.
type habit func(rng *rand.Rand, device int, report func(mode int, at float64))

// integralOf returns that of devices of a constant 1, as a share of the time that their lines span.
func (h habit) integralOf(devices int, seed uint64) (float64, error) {
	rng, all, spanned := rand.New(rand.NewPCG(seed, 77)), []fold.Series(nil), 0.0
	for device := range devices {
		times, first, last := map[int][]int64{}, math.Inf(1), 0.0
		h(rng, device, func(mode int, at float64) {
			if t := int64(at * 60e9); !slices.Contains(times[mode][max(len(times[mode])-1, 0):], t) {
				times[mode], first, last = append(times[mode], t), min(first, at), max(last, at)
			}
		})
		spanned += max(last-first, 0)
		for _, mode := range slices.Sorted(maps.Keys(times)) {
			labels := series.NewDevice(map[string]string{"id": strconv.Itoa(device), "mode": strconv.Itoa(mode)})
			all = append(all, fold.Series{Series: series.Series{Name: "a", Device: labels}, T: times[mode], V: slices.Repeat([]float64{1}, len(times[mode]))})
		}
	}
	plan, _ := fold.NewPlan(&fold.Spec{Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 60e9}}})
	rows, err := fold.Local(plan, all)
	if err != nil {
		return 0, err
	}
	return rows[0].Columns[0][0].V / spanned, nil
}

// changing reports at each mode's pace, changes its mode about every two hours, and then calls changed.
func changing(paces [2]float64, changed func(rng *rand.Rand, mode int, at float64, report func(int, float64))) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for mode, at := 0, 0.0; at < 1440; {
			step := paces[mode]
			if report(mode, at); rng.Float64()*120 < step {
				mode = 1 - mode
				changed(rng, mode, at, report)
			}
			at += step
		}
	}
}

// lossy reports each ten minutes from a time of its own, and loses a share of its points.
func lossy(minutes, lost float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for at := 10 * rng.Float64(); at < minutes; at += 10 {
			if rng.Float64() >= lost {
				report(0, at)
			}
		}
	}
}

func TestUntidyChangesOfATagCountNoTimeTwice(t *testing.T) {
	for name, h := range map[string]habit{
		"both modes have the point at a change": changing([2]float64{1, 1}, func(_ *rand.Rand, mode int, at float64, report func(int, float64)) {
			report(mode, at)
		}),
		"a change is reported at once": changing([2]float64{10, 10}, func(rng *rand.Rand, mode int, at float64, report func(int, float64)) {
			report(mode, at+10*rng.Float64())
		}),
		"it reports seldom while idle": changing([2]float64{1, 30}, func(*rand.Rand, int, float64, func(int, float64)) {}),
	} {
		for _, devices := range []int{1, 5} {
			wrong := 0
			for seed := range 3 * *fleetDays {
				if share, err := h.integralOf(devices, seed); err == nil && math.Abs(share-1) > 0.02 {
					wrong++
				}
			}
			if wrong > 0 {
				t.Errorf("%s, %d devices: %d days are wrong", name, devices, wrong)
			}
		}
	}
}

func TestDevicesThatOftenPauseAddUp(t *testing.T) {
	for name, h := range map[string]habit{
		"an hour with lost points": lossy(60, 0.1),
		"a day with many lost":     lossy(1440, 0.4),
		"a day with most lost":     lossy(1440, 0.7),
		"on change, often":         scanned(0.45),
		"on change, seldom":        scanned(0.15),
		"different paces": func(rng *rand.Rand, device int, report func(int, float64)) {
			pace := []float64{1, 60, 15, 360}[device%4]
			for at := rng.Float64() * pace; at < 1440; at += pace {
				if rng.IntN(20) > 0 {
					report(0, at)
				}
			}
		},
		"on change, and each quarter of an hour": func(rng *rand.Rand, _ int, report func(int, float64)) {
			for at := 15 * rng.Float64(); at < 1440; at += 15 {
				report(0, at)
				for moving := rng.IntN(8) == 0; moving; moving = rng.IntN(30) > 0 {
					at += 0.2
					report(0, at)
				}
			}
		},
		"three points on each waking": func(rng *rand.Rand, _ int, report func(int, float64)) {
			for at := 15 * rng.Float64(); at < 1440; at += 15 {
				for k := range 3 {
					report(0, at+float64(k)/60)
				}
			}
		},
	} {
		for _, devices := range []int{2, 30} {
			var missed uint64 // chance alone draws two that take turns on about one day in a hundred
			for seed := range *fleetDays {
				if share, err := h.integralOf(devices, seed); err != nil || math.Abs(share-1) > 1e-6 {
					missed++
				}
			}
			if missed > *fleetDays/50 {
				t.Errorf("%s, %d devices: %d days are refused or wrong", name, devices, missed)
			}
		}
	}
}

// atRandom reports so many times a day, on average.
func atRandom(times float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for at := 1440 / times * rng.ExpFloat64(); at < 1440; at += 1440 / times * rng.ExpFloat64() {
			report(0, at)
		}
	}
}

func TestDevicesThatReportAtRandomAreNotTakenForOne(t *testing.T) {
	for _, times := range []float64{8, 12, 24, 40} {
		wrong := 0
		for seed := range uint64(5000) {
			if share, err := atRandom(times).integralOf(2, seed); err == nil && math.Abs(share-1) > 1e-6 {
				wrong++
			}
		}
		if wrong > 0 {
			t.Errorf("with %v points a day, %d days are wrong", times, wrong)
		}
	}
}

// A device whose tag changes while it is off looks the same.
func TestDevicesThatReportOnlyInUseAddUp(t *testing.T) {
	charger := habit(func(rng *rand.Rand, _ int, report func(int, float64)) {
		for at := 300 * rng.ExpFloat64(); at < 1440; at += 300 * rng.ExpFloat64() {
			for end := at + 20 + 40*rng.Float64(); at < end; at++ {
				report(0, at)
			}
		}
	})
	var broken error
	for seed := uint64(0); seed < 40 && broken == nil; seed++ {
		_, broken = charger.integralOf(2, seed)
	}
	knownbug.Expect(t, "turns_refused_by_chance", broken)
}

// relayed reports at a steady pace, and each point names the gateway that happened to pass it on.
func relayed(gateways int, pace, jitter float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for at := pace * rng.Float64(); at < 1440; at += pace {
			report(rng.IntN(gateways), at+jitter*pace*rng.Float64())
		}
	}
}

func TestATagThatChangesAtNearlyEveryPointCountsNoTimeTwice(t *testing.T) {
	for _, c := range []struct {
		gateways, devices int
		pace, jitter      float64
		days              uint64
	}{{2, 1, 1, 0, 40}, {3, 1, 1, 0, 40}, {3, 1, 10, 0.05, 40}, {5, 1, 1, 0.05, 40}, {3, 20, 1, 0.05, 10}, {3, 1, 0.002, 0, 1}, {3, 100, 0.1, 0.05, 1}} {
		wrong, refused := 0, 0
		for seed := range c.days {
			if share, err := relayed(c.gateways, c.pace, c.jitter).integralOf(c.devices, seed); err != nil {
				refused++
			} else if math.Abs(share-1) > 0.02 {
				wrong++
			}
		}
		if wrong > 0 || refused > 0 && c.pace >= 1 { // a faster device has too many pauses to join
			t.Errorf("%+v: %d days are wrong, and %d refused", c, wrong, refused)
		}
	}
}

// scanned looks at its value each minute, on the minute, and reports it if it has changed.
func scanned(changes float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for at := range 1440 {
			if rng.Float64() < changes {
				report(0, float64(at))
			}
		}
	}
}

func TestALargeFleetThatReportsOnChangeAddsUp(t *testing.T) {
	for _, devices := range []int{400, 1500} {
		if share, err := scanned(0.15).integralOf(devices, 1); err != nil || math.Abs(share-1) > 1e-6 {
			t.Errorf("%d devices: got %v of their integral, and %v", devices, share, err)
		}
	}
}

// meddled is a few devices on one clock, whose histories are erased and written again in spans of every length.
type meddled struct {
	*rand.Rand
	now    int
	ticks  [][]uint8 // of each device: bit 0 for a point on the tick, and three more for late ones after it
	jitter []bool
}

const meddledTick = 25e6

func (m *meddled) length(least, most int) int {
	return int(float64(least) * math.Pow(float64(most)/float64(least), m.Float64()))
}

func (m *meddled) span() (from, to int) {
	from = []int{m.now - m.length(4, m.now), m.IntN(m.now)}[m.IntN(3)/2]
	return from, min(m.now, from+[]int{1, m.length(1, 400), m.length(1, 1600)}[m.IntN(3)])
}

func (m *meddled) meddle(ticks []uint8) {
	from, to := m.span()
	fill := func(from, to int, late bool) {
		for k := from; k < min(to, m.now); k++ {
			if late {
				ticks[k] |= 2 << m.IntN(3)
			} else {
				ticks[k] |= 1
			}
		}
	}
	switch r := m.IntN(100); {
	case r < 20:
		for range 1 + m.IntN(20) {
			at, _ := m.span()
			at = []int{at, from}[m.IntN(2)]
			fill(at, at+1, m.IntN(4) > 0)
		}
	case r < 24:
		fill(from, from+12000, m.IntN(2) == 0)
	case r < 50:
		clear(ticks[from:to])
	case r < 75:
		clear(ticks[from:to])
		fill(from, to, false)
	case r < 85:
		clear(ticks[from:to])
		fill(from, (from+to)/2, false)
	case r < 88:
		clear(ticks[m.now-m.length(1, 300):])
	}
}

// step lets some time pass, and returns the points of a range.
func (m *meddled) step() (all []fold.Series) {
	const passed = 18
	m.now += passed
	from, to := m.span()
	together, last := m.IntN(6) == 0, []int{m.now, m.now - m.IntN(24000)}[m.IntN(2)]
	first := max(0, last-m.length(10, 4000))
	for d := range m.ticks {
		m.ticks[d] = append(m.ticks[d], slices.Repeat([]uint8{1}, m.now-len(m.ticks[d]))...)
		if m.meddle(m.ticks[d]); together && m.IntN(4) > 0 {
			clear(m.ticks[d][from:to])
		}
		s := fold.Series{Series: series.Series{Name: "a", Device: series.NewDevice(map[string]string{"id": strconv.Itoa(d), "team": "a"})}}
		for k := first; k < last; k++ {
			for bit := range 4 {
				after := int64(bit) * meddledTick / 5
				if bit == 0 && m.jitter[d] {
					after = int64(uint64(k) * uint64(k) * 0x9e3779b97f4a7c15 >> 20 % (meddledTick / 2))
				}
				if m.ticks[d][k]>>bit&1 != 0 {
					s.T = append(s.T, int64(k)*meddledTick+after)
				}
			}
		}
		if slices.Sort(s.T); len(s.T) > 0 {
			s.T = slices.Compact(s.T)
			s.V = slices.Repeat([]float64{1}, len(s.T))
			all = append(all, s)
		}
	}
	return all
}

func TestDevicesWithErasedSpansAndLatePointsAddUp(t *testing.T) {
	plan, _ := fold.NewPlan(&fold.Spec{Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1}}})
	for seed := range *fleetDays / 4 {
		m := &meddled{Rand: rand.New(rand.NewPCG(seed, 9)), now: 24000, ticks: make([][]uint8, 4)}
		for range m.ticks {
			m.jitter = append(m.jitter, m.IntN(3) == 0)
		}
		for step := range 1000 {
			all, want := m.step(), int64(0)
			for _, s := range all {
				want += s.T[len(s.T)-1] - s.T[0]
			}
			if rows, err := fold.Local(plan, all); err != nil || want > 0 && rows[0].Columns[0][0].V != float64(want) {
				t.Errorf("seed %d, step %d: got %v and %.20v, want %d", seed, step, rows, err, want)
			}
		}
	}
}

var fleetDays = flag.Uint64("fleet-days", 10, "how many days of each fleet are drawn")

// fleet is devices of a constant 1, with outages and changes of mode at random. Its times are means, in minutes.
type fleet struct {
	devices, modes    int
	pace, up, down    float64
	dwell             float64
	together, twoTags bool    // all devices change their modes at once; a second tag changes with some modes
	spread            float64 // of the logarithm of the steps
	// unclear lets a day be refused, or lack the line across an outage in which the mode changed. No time may count twice.
	unclear bool
}

// spanned returns the minutes that lie between the first and last point of any of some series.
func spanned(all []fold.Series) (minutes float64) {
	all = slices.DeleteFunc(slices.Clone(all), func(s fold.Series) bool { return len(s.T) == 0 })
	slices.SortFunc(all, func(a, b fold.Series) int { return cmp.Compare(a.T[0], b.T[0]) })
	var reached int64
	for _, s := range all {
		from := max(reached, s.T[0])
		reached = max(from, s.T[len(s.T)-1])
		minutes += float64(reached-from) / 60e9
	}
	return minutes
}

// day returns the series, the minutes that the devices' lines span, and those without the times between series that only follow each other.
func (f fleet) day(seed uint64) (all []fold.Series, minutes, least float64) {
	rng := rand.New(rand.NewPCG(seed, 9))
	for device := range f.devices {
		modes, switches := make([]fold.Series, max(f.modes, 1)), rng
		if f.together {
			switches = rand.New(rand.NewPCG(seed, 10))
		}
		up, mode, first, last := rng.Float64()*(f.up+f.down) >= f.down, 0, math.Inf(1), 0.0
		for at := 0.0; at < 1440; {
			step := f.pace * math.Exp(f.spread*rng.NormFloat64())
			if f.down > 0 && rng.Float64()*map[bool]float64{true: f.up, false: f.down}[up] < step {
				up = !up
			}
			if f.modes > 1 && switches.Float64()*f.dwell < step {
				mode = (mode + 1 + switches.IntN(f.modes-1)) % f.modes
			}
			if s := &modes[mode]; up {
				s.T, s.V = append(s.T, int64(at*60e9)+rng.Int64N(int64(min(step, 1)*1e9)+1)), append(s.V, 1)
				first, last = min(first, at), at
			}
			at += step
		}
		minutes, least = minutes+max(last-first, 0), least+spanned(modes)
		for mode, s := range modes {
			labels := map[string]string{"id": strconv.Itoa(device), "mode": strconv.Itoa(mode)}
			if f.twoTags {
				labels["state"] = strconv.Itoa(mode / 2)
			}
			if s.Series = (series.Series{Name: "a", Device: series.NewDevice(labels)}); len(s.T) > 0 {
				all = append(all, s)
			}
		}
	}
	return all, minutes, least
}

func TestTheIntegralOfAFleetIsThatOfItsDevices(t *testing.T) {
	plan, _ := fold.NewPlan(&fold.Spec{Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 60e9}}})
	for name, f := range map[string]fleet{
		"97% up":                 {devices: 200, pace: 10, up: 5000, down: 150},
		"90% up":                 {devices: 200, pace: 10, up: 6000, down: 600},
		"70% up":                 {devices: 200, pace: 10, up: 1400, down: 600},
		"five, 50% up":           {devices: 5, pace: 1, up: 200, down: 200},
		"two, 70% up":            {devices: 2, pace: 10, up: 1400, down: 600, unclear: true},
		"irregular":              {devices: 20, pace: 2, spread: 1},
		"by exception":           {devices: 20, pace: 0.5, spread: 2},
		"two modes":              {devices: 1, pace: 1, modes: 2, dwell: 120},
		"five modes":             {devices: 1, pace: 1, modes: 5, dwell: 60},
		"five points in a mode":  {devices: 1, pace: 1, modes: 2, dwell: 5},
		"modes and outages":      {devices: 1, pace: 1, modes: 2, dwell: 120, up: 500, down: 50},
		"irregular modes":        {devices: 1, pace: 1, modes: 2, dwell: 120, spread: 0.7, unclear: true},
		"two tags":               {devices: 1, pace: 1, modes: 4, dwell: 120, twoTags: true},
		"a farm's modes":         {devices: 20, pace: 1, modes: 3, dwell: 120},
		"a large farm's modes":   {devices: 300, pace: 10, modes: 2, dwell: 240},
		"sixty, 70% up":          {devices: 60, pace: 10, up: 1400, down: 600},
		"a farm's modes at once": {devices: 20, pace: 1, modes: 2, dwell: 120, together: true},
		"a farm with everything": {devices: 20, pace: 10, modes: 4, dwell: 240, twoTags: true, up: 5000, down: 150, unclear: true},
	} {
		var refused, wrong int
		for seed := range *fleetDays {
			all, want, least := f.day(seed)
			rows, err := fold.Local(plan, all)
			if err != nil {
				refused++
			}
			for _, row := range rows {
				got := row.Columns[0][0].V
				if excess, slack := got-want, want/100+f.pace; excess > slack || -excess > slack && !f.unclear || got < least-1e-6 {
					wrong++
				}
			}
		}
		if wrong > 0 || refused > 0 && !f.unclear || uint64(refused) > *fleetDays/5 {
			t.Errorf("%s: of %d days, %d are refused and %d wrong", name, *fleetDays, refused, wrong)
		}
	}
}
