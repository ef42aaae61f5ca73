package fold_test

import (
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
