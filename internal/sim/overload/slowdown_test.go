package overload

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// Every message comes late, as when nodes are busy with a crowd that joins. Fewer writes would not be any quicker.
func TestASlowClusterRefusesNoneOfItsUsualWrites(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			next := agentWrites(400)
			r.gateways = r.gateways[:1]
			r.offer(15*time.Second, &stream{rate: 20, next: next})
			r.Network.MinDelay, r.Network.MaxDelay = 100*time.Millisecond, 110*time.Millisecond
			during := &stream{rate: 20, next: next}
			r.offer(10*time.Second, during)
			if len(during.refused) > 0 || slowest(during.answered) < 800*time.Millisecond {
				r.World.Failf("%d were refused, and the slowest of %d took %v", len(during.refused), len(during.answered), slowest(during.answered))
			}
		})
	})
}
