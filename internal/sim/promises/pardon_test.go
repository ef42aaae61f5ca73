package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// The override dies with its overseer once a group has an heir, and then the lost node wakes.
func TestRerunOfAnOverrideTakesBackTheNodesThatAnswer(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			lost, survivors := r.stall()
			overseer, other := survivors[0], survivors[1]
			if other.ID < overseer.ID {
				overseer, other = other, overseer
			}
			wait := r.aside(func() { _, _ = r.override(overseer, lost) })
			r.awaitLeap()
			r.Sleep(r.World.Between(0, 10*time.Millisecond))
			for n, end := r.nodes[other.Process], r.World.Now()+5*time.Second; r.World.Now() < end; r.Sleep(100 * time.Microsecond) {
				if slices.ContainsFunc(n.Control.Topology().GroupIDs(), func(g cluster.GroupID) bool { return n.Host.Status(g).Leading }) {
					break
				}
			}
			overseer.Kill()
			overseer.Start()
			wait()
			lost.Process.Resume()
			r.Sleep(3 * time.Second)
			_, _ = r.override(other, lost) // refused, unless it has groups to restart
			if r.nodes[other.Process].Control.Topology().Node(lost.ID).State == cluster.Removed {
				lost.Retire()
			}
			r.stopClients()
			r.Await(30*time.Second, r.settled)
			r.requireService()
		})
	})
}
