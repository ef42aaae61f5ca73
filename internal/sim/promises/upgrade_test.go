package promises

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The simulated newer release differs only in the version that it claims.
const older, newer = cluster.NewestVersion, cluster.NewestVersion + 1

func (r *rig) restartAs(m *sim.Machine, release cluster.Version) {
	m.Kill()
	r.releases[m.ID] = release
	m.Start()
}

func (r *rig) roll(machines []*sim.Machine, release cluster.Version) {
	for _, m := range machines {
		r.restartAs(m, release)
		r.Await(recoveryLimit, r.ready)
	}
}

func (r *rig) hold(on bool) {
	r.Must(r.on(r.Machines[0], requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.HoldVersion(ctx, admin.VersionChange{Hold: on})
		return err
	}))
}

func (r *rig) requireVersion(want cluster.Version) {
	r.Sleep(8 * time.Second)
	if got := r.nodes[r.Machines[0].Process].Control.Topology().InUse(); got != want {
		r.Must(fmt.Errorf("the cluster is at version %d, want %d", got, want))
	}
}

func TestVersionRisesOnlyWhenAllAreReadyForIt(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3, 5}, func(r *rig) {
			r.every(time.Second, r.writeSome)
			r.every(time.Second, r.readSome)
			last := r.Machines[len(r.Machines)-1]
			r.roll(r.Machines[:len(r.Machines)-1], newer)
			r.requireVersion(older)

			r.hold(true)
			r.roll(r.Machines, newer)
			r.requireVersion(older)

			last.Kill() // on its way back, while the topology says that it is newer
			r.Sleep(3 * time.Second)
			r.hold(false)
			r.requireVersion(older)
			r.roll([]*sim.Machine{last}, older)
			r.requireVersion(older)

			r.roll([]*sim.Machine{last}, newer)
			r.requireVersion(newer)
			r.restartAs(last, older)
			r.Sleep(3 * time.Second)
			if r.nodes[last.Process] != nil {
				r.Must(fmt.Errorf("node %d runs a release that does not know the cluster's version", last.ID))
			}
			r.roll([]*sim.Machine{last}, newer)
			r.stopClients()
			r.requireService()
		})
	})
}

// A node goes back just as the version rises, and cannot hear of that.
func TestNodeThatGoesBackTooLateAppliesNothing(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.hold(true)
			r.roll(r.Machines, newer)
			r.requireVersion(older)
			late := r.Machines[1+r.World.Rand.IntN(2)]
			late.Isolate()
			r.restartAs(late, older)
			r.Sleep(time.Second)
			if r.nodes[late.Process].Host.Status(0).Running {
				r.Must(fmt.Errorf("node %d started a replica before the cluster knew of its older release", late.ID))
			}
			r.Network.Heal()
			r.Await(recoveryLimit, r.ready)
			r.requireService()
		})
	})
}
