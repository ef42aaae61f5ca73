package overload

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// The charts that clients sent meanwhile wait in the kernel, and all come as the nodes wake. They are 3 s of work.
func TestChartsThatPiledUpInAPauseAreAnswered(t *testing.T) {
	t.Parallel()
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
			r.Must(r.send(time.Second/4, 12*capacity, r.dashboard).failures())
		})
	})
}
