package fold_test

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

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
