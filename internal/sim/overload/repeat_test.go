package overload

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// Some seeds of the floods here miss their limits narrowly, so a verdict must depend on the seed alone, and not on the host.
func TestFloodSeedsRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.loadHistory()
			r.slowDisks()
			for _, c := range r.cores {
				c.Slowness = 25
			}
			r.World.Main().Go(func() { r.send(time.Second, 300, r.dashboard) })
			r.send(2*time.Second, 300, r.writes())
		})
	})
}
