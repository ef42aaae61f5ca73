package fold_test

import (
	"math/rand/v2"
	"testing"
)

// restarting reports each minute, but is silent for three to ten whenever its mode changes. It calls brief for
// a turn that may be shorter than the silences around it.
func restarting(modes int, dwell float64, brief func()) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for mode, at, began := 0, 0.0, 0.0; at < 1440; at++ {
			if report(mode, at); rng.Float64()*dwell < 1 {
				if at-began < 22 {
					brief()
				}
				mode, at = (mode+1+rng.IntN(modes-1))%modes, at+3+7*rng.Float64()
				began = at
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
		var wrong, answered uint64
		for seed := range 20 * *fleetDays {
			most := 1 + 1e-6
			share, err := restarting(c.modes, c.dwell, func() { most = 1.02 }).integralOf(c.devices, seed)
			if err != nil {
				continue
			}
			if answered++; share > most {
				wrong++
			}
		}
		if wrong > 0 || answered == 0 && c.devices == 1 { // most days get the error for turns with silence between them
			t.Errorf("%+v: %d of %d answers are too high", c, wrong, answered)
		}
	}
}
