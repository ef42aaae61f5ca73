package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// Seeds 706 and 1308: a founder's empty disk knew only nodes that had since been removed.
func TestNodeThatKnowsNoMemberIsFound(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{2}, func(r *rig) {
			op := operator{rig: r}
			r.requireService()
			for range 3 {
				op.joining = true
				r.Await(recoveryLimit, op.finish)
			}
			op.draining = r.Machines[1]
			r.Await(recoveryLimit, op.finish)
			r.Await(recoveryLimit, r.settled)

			founder := r.Machines[0]
			founder.Kill()
			founder.Disk = r.World.NewDisk()
			founder.Start()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// The same for the first node to join, while the control group waits for it because another replica has restarted.
func TestReplicaThatKnowsNoMemberIsFoundWithoutALeader(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 10, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			op := operator{rig: r}
			for _, founder := range r.InService() {
				op.joining, op.draining = true, founder
				r.Await(recoveryLimit, op.finish)
			}
			r.Await(recoveryLimit, r.settled)
			r.requireService()

			first, second := r.Machines[3], r.Machines[4]
			first.Kill()
			second.Kill()
			first.Disk = r.World.NewDisk()
			first.Start()
			second.Start()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// overrideTwoLost destroys two nodes, and has the others go on without them.
func (r *rig) overrideTwoLost() {
	var lost []string
	for range 2 {
		m := r.Any()
		m.Retire()
		lost = append(lost, member(m.ID).Name)
	}
	r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
		_, err := n.Override(ctx, admin.Override{Lost: lost})
		return err
	}))
}
