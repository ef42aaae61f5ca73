package overload

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// The charts that clients sent meanwhile wait in the kernel, and all come as the nodes wake.
func TestChartsThatPiledUpInAPauseAreAnswered(t *testing.T) {
	t.Parallel()
	pileUp(t, 3, outcomes.failures)
	pileUp(t, 4.5, outcomes.failures)
	pileUp(t, 5.3, func(all outcomes) error { // may be more than their timeouts allow
		return all.wantNone("failed with time left", func(o outcome) bool { return o.overloaded() || o.failed() && o.took < 4500*time.Millisecond })
	})
}

// pileUp offers so many seconds of work as a pause ends.
func pileUp(t *testing.T, seconds float64, judge func(outcomes) error) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.loadHistory()
			for _, c := range r.cores {
				c.Slowness = 2000
			}
			capacity := r.capacity(30, r.dashboard)
			for _, m := range r.Machines {
				m.Process.Pause()
			}
			r.Sleep(10 * time.Second)
			for _, m := range r.Machines {
				m.Process.Resume()
			}
			r.Must(judge(r.send(time.Second/4, 4*seconds*capacity, r.dashboard)))
		})
	})
}
