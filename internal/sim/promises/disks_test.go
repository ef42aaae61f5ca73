package promises

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// Something else takes all but a little of one disk after another.
func TestDisksThatAreNearlyFull(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 5, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			starts := func() int { return r.Machines[0].Starts + r.Machines[1].Starts + r.Machines[2].Starts }
			squeeze := func(m *sim.Machine) {
				m.Disk.Capacity = m.Disk.Used() + 1<<20
				r.Sleep(2 * time.Second)
			}
			r.requireService()
			squeeze(r.Machines[0])
			for range 20 {
				r.requireService()
			}
			squeeze(r.Machines[1])
			for _, m := range r.Machines {
				err := r.write(m, r.newPoints())
				if !cluster.Is(err, cluster.Overloaded) || !strings.Contains(err.Error(), "the disk of node-") {
					r.World.Failf("with two full disks, a write got: %v", err)
				}
				r.Must(r.read(m, r.Any(), 0))
			}
			for _, m := range r.Machines {
				m.Disk.Capacity = 0
			}
			r.Await(recoveryLimit, r.settled)
			r.requireService()
			if starts() != len(r.Machines) {
				r.World.Failf("a node stopped")
			}
		})
	})
}
