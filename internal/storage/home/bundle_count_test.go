package home

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A bundle ends the wait if as many have come as on the tick before, which may be none.
func TestALeaderWaitsForAsManyBundlesAsOnTheTickBefore(t *testing.T) {
	const every = 6 * time.Millisecond
	rng := rand.New(rand.NewPCG(1, 2))
	var c bundleCount
	for tick, before := 1, 0; tick < 1000; tick++ {
		bundles := rng.IntN(5)
		for come := 1; come <= bundles; come++ {
			due := time.Duration(tick)*every + time.Duration(rng.Int64N(int64(clockError)))
			if first, all := c.add(due, every); first != (come == 1) || all != (come >= before) {
				t.Fatalf("bundle %d of tick %d, after a tick of %d: got %v", come, tick, before, all)
			}
		}
		before = bundles
	}
}
