package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func (r *rig) prepareStop(m *sim.Machine) {
	r.Must(r.on(m, requestLimit, func(ctx context.Context, n *node.Node) error {
		n.PrepareStop(ctx)
		return nil
	}))
}

// A node may go on for seconds, to finish its requests, and no lead must come back to it meanwhile.
func TestANodeThatIsToldToStopLeadsNothing(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulate(seed, []int{3, 5, 7}, func(r *rig) {
			r.every(100*time.Millisecond, r.writeSome)
			r.every(time.Second, r.readSome)
			for _, m := range r.Machines {
				r.Sleep(10 * time.Second)
				r.prepareStop(m)
				for range 400 {
					for _, group := range r.topology().GroupIDs() {
						if r.nodes[m.Process].Host.Status(group).Leading {
							r.World.Failf("node %d leads group %d", m.ID, group)
						}
					}
					r.Sleep(10 * time.Millisecond)
				}
				m.Kill()
				m.Start()
				r.Await(recoveryLimit, r.ready)
			}
			r.stopClients()
			r.requireService()
		})
	})
}

func TestNodesThatAllStopDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulate(seed, []int{1, 3, 5}, func(r *rig) {
			r.writeFor(2 * time.Second)
			began, left := r.World.Now(), len(r.Machines)
			for _, m := range r.Machines {
				r.World.Main().Go(func() {
					r.prepareStop(m)
					left--
				})
			}
			for ; left > 0; r.Sleep(time.Millisecond) {
				if r.World.Now()-began > time.Second {
					r.World.Failf("%d nodes are still handing over", left)
					return
				}
			}
		})
	})
}
