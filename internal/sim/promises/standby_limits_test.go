package promises

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

// following gives main a standby that shows the first of a source's backups.
func following(t *testing.T, nodes int, source func(*storeHistory, *rig), main func(*secondSite)) {
	size := func(*sim.World) shape { return shape{nodes: nodes, groups: 3, windows: 1} }
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		var past storeHistory
		if made := simulateShape(seed, size, func(r *rig) { source(&past, r) }); made.Err != nil {
			return made
		}
		return simulateShape(seed+1<<20, size, func(r *rig) {
			s := &secondSite{rig: r, past: past}
			r.putStore(past[0].files)
			s.order(admin.StandbyChange{From: backupPlace.URL})
			r.Await(recoveryLimit, s.read)
			main(s)
		})
	})
}

// Of nine nodes, the control group is left.
func TestAStandbyRegainsWhatAnOverrideLost(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 9} {
		following(t, nodes, (*storeHistory).addTwice, func(s *secondSite) {
			s.leaveAnHeirThatMissed(func() {
				s.playBack()
				s.awaitNewest()
				s.Await(recoveryLimit, s.read)
				s.every(300*time.Millisecond, func() { _ = s.read() })
			})
			s.every(300*time.Millisecond, func() { _ = s.read() }) // the first client may still be waiting
			s.join()
			s.Await(recoveryLimit, s.read)
			s.stopClients()
			s.finish()
		})
	}
}

func TestAnHeirThatMissedThePromotionCanBePromoted(t *testing.T) {
	t.Parallel()
	following(t, 3, (*storeHistory).addTwice, func(s *secondSite) {
		s.promoting = true
		s.leaveAnHeirThatMissed(func() {
			s.order(admin.StandbyChange{Promote: admin.PromoteShown})
			s.Await(recoveryLimit, s.writeOwn)
			s.Sleep(time.Second) // for the topology, which changes after the groups
		})
		s.join()
		s.order(admin.StandbyChange{Promote: admin.PromoteShown})
		s.finish()
	})
}

// leaveAnHeirThatMissed overrides a group whose heir was down for a while, and has heard only of the topology since.
func (r *rig) leaveAnHeirThatMissed(meanwhile func()) {
	r.deadAfter = time.Hour // or the heir would lose its replicas
	r.cutPower(nil)
	r.Sleep(10 * time.Second) // for all copies of the slices
	heir, lost := r.leastInControl()
	heir.Retire()
	meanwhile()
	r.Must(control.SaveTopology(heir.Disk.Mount(r.World.Main()), "/data/"+control.TopologyFile, heir.ID, r.topology()))
	for _, m := range lost {
		m.Retire()
	}
	heir.Reinstate()
	heir.Start()
	r.Await(recoveryLimit, func() error { _, err := r.override(heir, lost...); return err })
}

// leastInControl divides a group's replicas so that the two have the fewest of the control group's.
func (r *rig) leastInControl() (one *sim.Machine, two []*sim.Machine) {
	top, most := r.topology(), -1
	for _, g := range top.Groups {
		for i, id := range g.Replicas {
			others := slices.Delete(slices.Clone(g.Replicas), i, i+1)
			pair := []*sim.Machine{r.Machines[others[0]-1], r.Machines[others[1]-1]}
			if free := len(slices.DeleteFunc(others, func(id cluster.NodeID) bool { return slices.Contains(top.Control.Replicas, id) })); free > most {
				one, two, most = r.Machines[id-1], pair, free
			}
		}
	}
	return one, two
}

func (h *storeHistory) addTwice(r *rig) {
	for at := range int64(2) {
		var b batch.Builder
		for d := range 12 {
			b.AddColumn(device(d), "power", []int64{sim.Epoch.UnixNano() + at}, []float64{1}, 0)
		}
		r.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
			return err
		})
		h.backUp(r, false)
	}
}

func TestNoPromotionSpoilsAWholeBackupBeforeItHasTriedToKeepIt(t *testing.T) {
	t.Parallel()
	following(t, 3, (*storeHistory).addAndTakeBack, func(s *secondSite) {
		s.playBack()
		s.Sleep(30 * time.Second)
		err := s.on(s.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			_, err := n.ChangeStandby(ctx, admin.StandbyChange{Promote: admin.PromoteAsIs})
			return err
		})
		if s.Must(s.read()); !cluster.Is(err, cluster.BadRequest) {
			s.World.Failf("a promotion of half a round: %v", err)
		}
	})
}

func TestAStandbySettlesOnlyOnceRevokedTokensWorkNowhere(t *testing.T) {
	t.Parallel()
	following(t, 3, (*storeHistory).addTwice, func(s *secondSite) {
		s.awaitNewest()
		began := s.World.Now()
		s.order(admin.StandbyChange{From: backupPlace.URL, Tokens: true})
		for ; s.World.Now()-began < registry.Lease; s.Sleep(10 * time.Millisecond) {
			if top := s.topology(); top.Standby.Settled {
				s.World.Failf("the standby has settled, and leases from before its tokens still last")
			} else if top.Revocations == 0 && s.World.Now() < recoveryLimit {
				began = s.World.Now()
			}
		}
		s.awaitNewest()
	})
}
