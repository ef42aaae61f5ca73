package fold_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

var fleetDays = flag.Int("fleet-days", 20, "how many days of each fleet are drawn")

// day returns the series of devices of a constant 1, and the time that the devices' lines span.
func (h habit) day(devices int, seed uint64) (all []fold.Series, spanned int64) {
	rng := rand.New(rand.NewPCG(seed, 77))
	for device := range devices {
		times, first, last := map[int][]int64{}, int64(math.MaxInt64), int64(0)
		h(rng, device, func(mode int, at float64) {
			if t := int64(at * 60e9); !slices.Contains(times[mode][max(len(times[mode])-1, 0):], t) {
				times[mode], first, last = append(times[mode], t), min(first, t), max(last, t)
			}
		})
		spanned += max(last-first, 0)
		for _, mode := range slices.Sorted(maps.Keys(times)) {
			labels := series.NewDevice(map[string]string{"id": strconv.Itoa(device), "mode": strconv.Itoa(mode), "state": strconv.Itoa(mode / 2)})
			all = append(all, fold.Series{Series: series.Series{Name: "a", Device: labels}, T: times[mode], V: slices.Repeat([]float64{1}, len(times[mode]))})
		}
	}
	return all, spanned
}

const anyShare = 100 // percent

// tally counts the integrals of fleets.
type tally struct{ all, refused, wrong int }

func (n *tally) add(fleet []fold.Series, want int64) {
	n.addRange(fleet, math.MinInt64, math.MaxInt64, want)
}

// addPart is for a range that begins after zero.
func (n *tally) addPart(fleet []fold.Series, start, end int64) {
	first, last, want := map[string]int64{}, map[string]int64{}, int64(0)
	for _, s := range fleet {
		if t, _ := reference.Clip(s.T, s.V, start, end); len(t) > 0 {
			id := series.Value(s.Device, "id")
			first[id], last[id] = min(cmp.Or(first[id], t[0]), t[0]), max(last[id], t[len(t)-1])
		}
	}
	for id := range first {
		want += last[id] - first[id]
	}
	n.addRange(fleet, start, end, want)
}

// refusedAlone reports whether the points of a range leave its total in doubt.
func refusedAlone(fleet []fold.Series, start, end int64) bool {
	var n tally
	part := slices.Clone(fleet)
	for i, s := range fleet {
		part[i].T, part[i].V = reference.Clip(s.T, s.V, start, end)
	}
	n.add(part, 0)
	return n.refused > 0
}

// integralOf settles a doubt as a gateway does.
func integralOf(fleet []fold.Series, start, end int64) ([]fold.Row, error) {
	spec := fold.Spec{Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1}}}
	rows, err := awkward.FoldClipped(spec, fleet, start, end)
	doubt, doubted := errors.AsType[*fold.Doubt](err)
	if !doubted {
		return rows, err
	}
	err = doubt.Settle(start, end, func(start, end int64) error {
		_, err := awkward.FoldClipped(spec.Judging(), fleet, start, end)
		return err
	})
	if err != nil {
		return nil, err
	}
	spec.Separate = true
	return awkward.FoldClipped(spec, fleet, start, end)
}

func (n *tally) addRange(fleet []fold.Series, start, end, want int64) {
	n.all++
	if rows, err := integralOf(fleet, start, end); err != nil {
		n.refused++
	} else if len(rows) > 0 && rows[0].Columns[0][0].V != float64(want) {
		n.wrong++
	}
}

func (n *tally) check(t *testing.T, percentRefused int) {
	t.Helper()
	t.Logf("%s: of %d, %d are refused and %d wrong", t.Name(), n.all, n.refused, n.wrong)
	if n.wrong > 0 || 100*n.refused > percentRefused*n.all {
		t.Errorf("none may be wrong, and %d%% refused", percentRefused)
	}
}

func TestTheIntegralOfAFleetIsRightOrRefused(t *testing.T) {
	type report = func(int, float64)
	for _, c := range []struct {
		name    string
		habit   habit
		refused map[int]int // by the number of devices, the most percent of days
	}{
		{"97% up", plant{pace: 10, up: 5000, down: 150}.habit, map[int]int{2: 0, 200: 0}},
		{"70% up", plant{pace: 10, up: 1400, down: 600}.habit, map[int]int{2: 15, 60: 0}},
		{"50% up", plant{pace: 1, up: 200, down: 200}.habit, map[int]int{2: 15, 5: 0}},
		{"outages and late starts", plant{pace: 10, up: 1000, down: 100, late: 0.5, phased: true}.habit, map[int]int{2: 15, 5: 0, 50: 0}},
		{"uneven steps", plant{pace: 2, spread: 0.3}.habit, map[int]int{2: 0, 20: 0}},
		{"irregular", plant{pace: 2, spread: 1}.habit, map[int]int{20: anyShare}},
		{"by exception", plant{pace: 0.5, spread: 2}.habit, map[int]int{20: anyShare}},
		{"an hour, a tenth lost", lossy(60, 0.1), map[int]int{2: anyShare, 30: 0}},
		{"a day, a fifth lost", lossy(1440, 0.2), map[int]int{2: 0, 30: 0}},
		{"a day, 40% lost", lossy(1440, 0.4), map[int]int{2: anyShare, 30: anyShare}},
		{"a day, most lost", lossy(1440, 0.7), map[int]int{2: anyShare, 30: anyShare}},
		{"on change, often", scanned(0.45), map[int]int{2: anyShare, 30: 0}},
		{"on change, on one clock", scanned(0.15), map[int]int{2: anyShare, 30: 0}},
		{"different paces", differentPaces, map[int]int{2: anyShare, 30: 0}},
		{"on change, and each quarter", onChangeAndEachQuarter, map[int]int{2: anyShare, 30: 0}},
		{"three points on waking", threeOnWaking, map[int]int{30: anyShare}},
		{"at random", atRandom(24), map[int]int{2: anyShare, 30: anyShare}},
		{"polled together at random", polled, map[int]int{2: 0, 48: 0}},
		{"polled in a ring, with an outage", inARing, map[int]int{10: 0}},
		{"only in use", inUse(1, 300), map[int]int{2: anyShare, 30: 0}},

		{"two modes", plant{pace: 1, modes: 2, dwell: 120}.habit, map[int]int{1: anyShare, 20: anyShare}},
		{"a rare change of mode", plant{pace: 10, modes: 2, dwell: 50_000}.habit, map[int]int{50: anyShare}},
		{"five points in a mode", plant{pace: 1, modes: 5, dwell: 5}.habit, map[int]int{1: anyShare}},
		{"modes, uneven steps", plant{pace: 1, modes: 2, dwell: 5, spread: 0.3}.habit, map[int]int{1: anyShare}},
		{"modes, random steps", plant{pace: 1, modes: 3, dwell: 2, spread: 0.7}.habit, map[int]int{1: anyShare}},
		{"irregular modes", plant{pace: 1, modes: 2, dwell: 120, spread: 0.7}.habit, map[int]int{1: anyShare}},
		{"modes at once", plant{pace: 10, modes: 2, dwell: 120, together: true}.habit, map[int]int{20: anyShare}},
		{"modes and outages", plant{pace: 10, modes: 4, dwell: 240, up: 5000, down: 150}.habit, map[int]int{1: anyShare, 300: anyShare}},
		{"modes, only in use", inUse(2, 160), map[int]int{1: anyShare, 5: anyShare}},
		{"restarts", restarting(4, 300), map[int]int{1: anyShare, 5: anyShare}},
		{"modes for single points", blipping, map[int]int{1: anyShare, 5: anyShare}},
		{"a tag that rotates", rotating(2, 0), map[int]int{1: anyShare, 20: anyShare}},
		{"three values in rotation", rotating(3, 0), map[int]int{1: anyShare}},
		{"rotation and outages", rotating(2, 0.01), map[int]int{1: anyShare, 20: anyShare}},
		{"closing points", closing, map[int]int{1: anyShare, 20: anyShare}},
		{"two gateways", relayed(2, 10, 0.05), map[int]int{1: anyShare, 20: anyShare}},
		{"three gateways", relayed(3, 1, 0.3), map[int]int{1: anyShare}},
		{"three punctual gateways", relayed(3, 1, 0.05), map[int]int{1: anyShare, 20: anyShare}},
		{"five gateways", relayed(5, 1, 0.05), map[int]int{1: anyShare}},
		{"thirty gateways", relayed(30, 10, 0), map[int]int{1: anyShare}},
		{"three gateways, 24 points", relayed(3, 60, 0), map[int]int{1: anyShare}},
		{"both modes at a change", changing([2]float64{1, 1}, func(_ *rand.Rand, mode int, at float64, r report) { r(mode, at) }), map[int]int{1: anyShare, 5: anyShare}},
		{"a change is sent at once", changing([2]float64{10, 10}, func(rng *rand.Rand, mode int, at float64, r report) {
			r(mode, at+10*rng.Float64())
		}), map[int]int{1: anyShare, 5: anyShare}},
		{"slow while idle", changing([2]float64{1, 30}, func(*rand.Rand, int, float64, report) {}), map[int]int{1: anyShare, 5: anyShare}},
	} {
		for _, devices := range slices.Sorted(maps.Keys(c.refused)) {
			t.Run(c.name+", "+strconv.Itoa(devices), func(t *testing.T) {
				t.Parallel()
				var n, widened tally
				for seed := range uint64(*fleetDays) {
					fleet, want := c.habit.day(devices, seed)
					n.add(fleet, want)
					if start, end := 700*minute, int64(700+10<<(seed%4))*minute; refusedAlone(fleet, start, end) {
						widened.addPart(fleet, start, end)
					}
				}
				n.check(t, c.refused[devices])
				widened.check(t, min(c.refused[devices], 1)*anyShare)
			})
		}
	}
}

func TestAFleetWithTooManyPausesToCutAddsUp(t *testing.T) {
	var n tally
	n.add(scanned(0.15).day(400, 1))
	n.add(scanned(0.15).day(1500, 1))
	n.add(habit(plant{pace: 0.1, up: 2, down: 0.3, late: 0.5, phased: true}.habit).day(400, 1))
	n.add(lossy(14400, 0.08).day(1500, 1))
	n.check(t, 0)
}

func TestTagsThatChangeTooOftenToCutCountNoTimeTwice(t *testing.T) {
	for name, c := range map[string]struct {
		habit   habit
		devices int
	}{
		"nights":                 {nightly, 200},
		"a fast relay":           {relayed(3, 0.002, 0), 1},
		"many relays":            {relayed(3, 0.1, 0.05), 100},
		"short turns":            {turns{points: [][2]int{{3, 5}, {20, 30}}, pace: 0.01}.habit, 20},
		"two-point turns":        {turns{points: [][2]int{{2, 2}, {3, 5}}, pace: 0.05}.habit, 20},
		"turns of any length":    {plant{pace: 0.02, modes: 2, dwell: 0.16}.habit, 20},
		"three modes":            {plant{pace: 0.02, modes: 3, dwell: 0.16}.habit, 20},
		"both modes at a change": {turns{points: [][2]int{{5, 5}, {5, 5}}, pace: 0.125, both: true}.habit, 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var n tally
			n.add(c.habit.day(c.devices, 1))
			n.check(t, anyShare)
		})
	}
}

func TestShortTurnsCountNoTimeTwice(t *testing.T) {
	lengths := [][2]int{{1, 2}, {1, 3}, {2, 2}, {2, 3}, {3, 3}, {3, 5}, {2, 8}, {10, 14}}
	for i, a := range lengths {
		for _, b := range lengths[i:] {
			for _, points := range [][][2]int{{a, b}, {a, b, b}} {
				for _, jitter := range []float64{0, 0.02, 0.3} {
					t.Run(fmt.Sprint(points, jitter), func(t *testing.T) {
						t.Parallel()
						var n tally
						for seed := range uint64(*fleetDays) {
							u := turns{points: points, pace: []float64{10, 7, 3, 1}[seed%4], jitter: jitter}
							n.add(habit(u.habit).day([]int{1, 1, 1, 1, 20}[seed%5], seed))
						}
						n.check(t, anyShare)
					})
				}
			}
		}
	}
}

func TestAModeOfSinglePointsAtASteadyPaceIsNotCountedTwice(t *testing.T) {
	var n tally
	n.add(habit(turns{points: [][2]int{{1, 1}, {1, 2}}, pace: 10}.habit).day(1, 1))
	n.check(t, anyShare)
}

func TestDevicesWithErasedSpansAndLatePointsAddUp(t *testing.T) {
	var n tally
	for seed := range uint64(*fleetDays / 10) {
		m := &meddled{Rand: rand.New(rand.NewPCG(seed, 9)), now: 24000, ticks: make([][]uint8, 4)}
		for range m.ticks {
			m.jitter = append(m.jitter, m.IntN(3) == 0)
		}
		for range 1000 {
			first, last := m.step()
			start, end := int64(first)*meddledTick+1, int64(last)*meddledTick+2
			fleet := m.points(first, last)
			if refusedAlone(fleet, start, end) { // the whole history takes long to make
				fleet = m.points(0, m.now)
			}
			n.addPart(fleet, start, end)
		}
	}
	n.check(t, 1)
}

// Late points have left no series a pace, and there are too many steps to cut at each.
func TestDevicesWithManyLatePointsOnOneClockAddUp(t *testing.T) {
	var n tally
	for seed := range uint64(*fleetDays / 10) {
		m := &meddled{Rand: rand.New(rand.NewPCG(seed, 10)), now: 24000, ticks: make([][]uint8, 4)}
		for range m.ticks {
			m.jitter = append(m.jitter, m.IntN(3) == 0)
		}
		for step := range 1000 {
			if m.step(); step%100 < 99 {
				continue
			}
			fleet := m.points(m.now-m.length(8000, 24000), m.now)
			for _, s := range fleet {
				s.Name = "b"
				fleet = append(fleet, s)
				s.Name = "c"
				fleet = append(fleet, s)
			}
			n.addPart(fleet, 1, math.MaxInt64)
		}
	}
	var broken error
	if n.check(t, 75); 20*n.refused > n.all {
		broken = fmt.Errorf("%d ranges are refused", n.refused)
	}
	knownbug.Expect(t, "late_points_refuse_long_total", broken, `\d+ ranges are refused`)
}

func TestALongRangeCountsNoHandOverTwice(t *testing.T) {
	var n tally
	n.add(habit(func(rng *rand.Rand, _ int, report func(int, float64)) {
		mode, left, at := 0, 20, 0.0
		for range 600_000 {
			at += 0.001 + rng.ExpFloat64()/10
			report(mode, at)
			if left--; left == 0 {
				mode, left = 1-mode, 10+rng.IntN(21)
				report(mode, at)
			}
		}
	}).day(1, 1))
	n.check(t, anyShare)
}
