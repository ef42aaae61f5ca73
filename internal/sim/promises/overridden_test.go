package promises

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// The two are a majority of the old membership, so they miss no leader and ask nobody.
func TestAnOverriddenMajorityStopsOnceItReachesTheHeir(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.writeFor(time.Second)
			heir := r.Any()
			lost := []*sim.Machine{r.Machines[heir.ID%3], r.Machines[(heir.ID+1)%3]}
			heir.Isolate()
			r.Sleep(5 * time.Second)
			_, err := r.override(heir, lost...)
			r.Must(err)
			r.Sleep(r.World.Between(5*time.Second, time.Minute))
			for _, m := range lost {
				r.Network.Mute(m.ID, heir.ID)
			}
			r.Network.Heal()
			r.Sleep(2 * time.Second)
			for _, m := range lost {
				if n := r.nodes[m.Process]; n != nil && n.Control.Topology().Node(m.ID).State != cluster.Removed {
					r.World.Failf("node %d goes on as a member", m.ID)
				}
				m.Retire()
			}
		})
	})
}
