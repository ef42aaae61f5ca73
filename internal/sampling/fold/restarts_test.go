package fold_test

import (
	"math/rand/v2"
	"testing"
)

// restarting reports each minute, but is silent for three to ten whenever its mode changes.
func restarting(modes int, dwell float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for mode, at := 0, 0.0; at < 1440; at++ {
			if report(mode, at); rng.Float64()*dwell < 1 {
				mode, at = (mode+1+rng.IntN(modes-1))%modes, at+3+7*rng.Float64()
			}
		}
	}
}

// A mode that comes only once has no pause that another could fill.
// A turn that is shorter than the silence around it is still added, as a device that works in another's outage must be.
func TestADeviceThatRestartsToChangeATagCountsNoTimeTwice(t *testing.T) {
	for _, c := range []struct {
		modes, devices int
		dwell          float64
	}{{2, 1, 480}, {4, 1, 300}, {20, 1, 120}, {2, 5, 480}} {
		wrong := 0
		for seed := range 20 * *fleetDays {
			if share, err := restarting(c.modes, c.dwell).integralOf(c.devices, seed); err == nil && share > 1.02 {
				wrong++
			}
		}
		if wrong > 0 {
			t.Errorf("%+v: %d days are too high", c, wrong)
		}
	}
}
