package overload

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// Calls to paused nodes hang, as they would in a long queue.
func TestWritesGoOnAtOnceAfterAnOutage(t *testing.T) {
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			w, large := r.World, r.writes()
			next := func() request {
				req := []func() request{large, smallWrite, smallWrite, smallWrite}[w.Rand.IntN(4)]()
				req.client = "agent"
				return req
			}
			r.offer(time.Second, &stream{rate: 30, next: next})
			away := r.Machines[:nodes/2]
			r.gateways = r.gateways[nodes/2:]
			for _, m := range away {
				m.Process.Pause()
			}
			for end := w.Now() + w.Between(2*time.Second, 9*time.Second); w.Now() < end; r.Sleep(w.Between(0, 20*time.Millisecond)) {
				r.start(next(), func(outcome) {})
			}
			for _, m := range away {
				m.Process.Resume()
			}
			r.Await(time.Minute, r.ready)
			after := &stream{rate: 30, next: next}
			r.offer(4*time.Second, after)
			if len(after.refused) > 0 || slowest(after.answered) > time.Second {
				w.Failf("%d were refused, and the slowest of %d took %v", len(after.refused), len(after.answered), slowest(after.answered))
			}
		})
	})
}
