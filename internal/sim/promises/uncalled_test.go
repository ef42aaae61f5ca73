package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// Its heartbeats still arrive, as behind a new rule of a firewall.
func TestAMemberThatCanNoLongerBeCalledIsGivenUp(t *testing.T) {
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			member := r.join()
			r.Sleep(time.Minute)
			r.Await(recoveryLimit, r.settled)
			member.Net.Handle("control.Gossip", func(context.Context, cluster.NodeID, []byte) ([]byte, error) { return nil, errNoAnswer })
			r.Sleep(r.deadAfter / 2)
			if state := r.topology().Node(member.ID).State; state != cluster.Active {
				r.World.Failf("the member is %v too soon", state)
			}
			r.Sleep(r.deadAfter + 10*time.Second)
			if state := r.topology().Node(member.ID).State; state != cluster.Dead {
				r.World.Failf("the member is still %v", state)
			}
			member.Kill()
			member.Start()
			r.Await(recoveryLimit, r.settled)
			if state := r.topology().Node(member.ID).State; state != cluster.Active {
				r.World.Failf("the member is %v, though it can be called again", state)
			}
		})
	})
}
