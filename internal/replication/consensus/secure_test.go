package consensus_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// secures asks node 1 about its last entry, and again a few seconds later.
func (r *rig) secures(g *group) (atOnce, later bool) {
	host := r.nodes[r.machine(1).Process]
	index := host.Status(g.id).Commit
	atOnce = host.Secure(g.id, index)
	r.Sleep(3 * time.Second)
	return atOnce, host.Secure(g.id, index)
}

func TestAnEntryIsSecureByAPeerOrACheckpoint(t *testing.T) {
	for _, c := range []struct {
		name         string
		voters       []cluster.NodeID
		full, atOnce bool
	}{
		{name: "with a peer", voters: []cluster.NodeID{1, 2}, atOnce: true},
		{name: "alone", voters: []cluster.NodeID{1}},
		{name: "alone, with no space for a checkpoint", voters: []cluster.NodeID{1}, full: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			scenario(t, 2, c.voters, func(r *rig, g *group) {
				m := r.machine(1)
				r.tuning.CheckpointEntries, r.tuning.CheckpointBytes = 0, 0
				m.Kill()
				m.Start()
				r.commit(g)
				r.Sleep(time.Second)
				if c.full {
					m.Disk.Capacity = m.Disk.Used()
				}
				if atOnce, later := r.secures(g); atOnce != c.atOnce || !later {
					r.World.Failf("it is secure at once: %v, and later: %v", atOnce, later)
				}
				m.Disk.Capacity = 0
			})
		})
	}
}
