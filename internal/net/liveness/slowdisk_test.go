package liveness

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestADiskIsSlowOnlyIfMostOfItsSyncsAreSlowerThanAnothers(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		disk, other time.Duration
		percent     int // of the time; otherwise it is as quick as the other
		slow        bool
	}{
		"60 ms":              {60 * ms, 2 * ms, 100, true},
		"mostly":             {60 * ms, 2 * ms, 80, true},
		"hiccups":            {900 * ms, 2 * ms, 20, false},
		"both slow":          {600 * ms, 300 * ms, 100, false},
		"both quick":         {20 * ms, 1, 100, false},
		"the other one idle": {600 * ms, 0, 100, false},
	} {
		rng, s, ever := rand.New(rand.NewPCG(1, 2)), slowness{}, false
		for range 1000 {
			disk := c.other
			if rng.IntN(100) < c.percent {
				disk = c.disk
			}
			s.add(disk, c.other, 0, PulseInterval)
			ever = ever || s.slow
		}
		if s.slow != c.slow || ever != c.slow {
			t.Errorf("%s: slow at the end %v, and ever %v", name, s.slow, ever)
		}
		if s.add(ms, ms, 0, 2*slowAfter); s.slow {
			t.Errorf("%s: it is still slow once mended", name)
		}
	}
}
