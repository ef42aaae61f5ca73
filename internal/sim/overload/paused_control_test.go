package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// No majority can answer for the leader while its followers have an entry that it may have committed.
func TestChartsDoNotWaitForThePulsesOfAControlLeaderThatLeftAnEntryUndecided(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateOn(seed, 5, 5, func(r *rig) {
			r.loadHistory()
			r.Sleep(5 * time.Second)
			voters := r.topology.Control.Replicas
			leader, follower := r.Machines[voters[0]-1], r.running[r.Machines[voters[1]-1].Process].Host
			r.gateways = slices.DeleteFunc(r.gateways, func(m *sim.Machine) bool { return m == leader })
			r.Must(r.send(2*time.Second, 50, r.dashboard).failures())
			r.start(smallWrite(), func(outcome) {})
			for undecided := false; !undecided; r.Sleep(20 * time.Microsecond) {
				_, end := follower.LogEnd(cluster.ControlGroup)
				undecided = end > follower.Status(cluster.ControlGroup).Commit
			}
			leader.Process.Pause()
			got := r.send(time.Second, 200, r.dashboard)
			r.Must(got.failures())
			if slowest(got) > 180*time.Millisecond {
				r.Must(fmt.Errorf("a chart took %v", slowest(got)))
			}
		})
	})
}
