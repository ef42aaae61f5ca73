package consensus_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// Two disks are put back at once, and the third replica is away until they have made a history of their own.
func TestReplicaWithAnotherHistoryStandsAside(t *testing.T) {
	for _, entries := range []int{1, 30} { // the second history is the shorter, or the longer
		scenario(t, 3, three, func(r *rig, g *group) {
			r.commit(g)
			r.Await(time.Second, r.settled)
			var old []*sim.Disk
			for _, m := range r.Machines {
				old = append(old, m.Disk.Copy())
			}
			for range 10 {
				r.commit(g)
			}
			r.Await(time.Second, r.settled)
			r.commit(g) // so that the commit before it is on the disk
			r.Await(time.Second, r.settled)
			r.machine(3).Kill()
			kept := r.machine(3).Disk
			for i, m := range r.Machines {
				m.Kill()
				m.Disk = old[i]
			}
			first := g.history
			g.history, g.newest = map[uint64]uint64{}, 0
			for _, m := range r.Machines {
				m.Start()
			}
			r.Await(5*time.Second, r.settled)
			r.machine(3).Kill()
			for range entries {
				r.commit(g)
			}
			r.Sleep(time.Second)
			g.history = first // node 3 alone applies entries from here on
			r.machine(1).Wedge(everyGroup)
			r.machine(2).Wedge(everyGroup)
			r.restart(3, kept)
			r.Sleep(1500 * time.Millisecond)

			s := r.status(3, g)
			if s.Diverged == "" || s.CaughtUp || s.Refusal(g.id) == nil {
				r.World.Failf("the replica's status is %+v", s)
			}
			if r.on(3, time.Second, func(ctx context.Context, n *node) error { return n.WaitApplied(ctx, g.id, 1) }) == nil {
				r.World.Failf("the replica serves reads")
			}
		})
	}
}

func everyGroup(cluster.GroupID) bool { return true }
