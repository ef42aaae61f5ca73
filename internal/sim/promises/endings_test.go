package promises

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

func (r *rig) join() *sim.Machine {
	op := operator{rig: r, joining: true}
	r.Await(recoveryLimit, op.finish)
	return r.Machines[len(r.Machines)-1]
}

// awaitLayout returns within a millisecond of a topology's being so.
func (r *rig) awaitLayout(so func(*cluster.Topology) bool) {
	for until := r.World.Now() + recoveryLimit; !so(r.topology()); r.Sleep(time.Millisecond) {
		if r.World.Now() > until {
			r.Must(errors.New("the topology never came about"))
		}
	}
}

func moving(t *cluster.Topology) bool {
	return slices.ContainsFunc(t.Groups, func(g cluster.Group) bool { return len(g.Leaving) > 0 })
}

// removeGone removes a machine that never answers again, and requires three copies of everything.
func (r *rig) removeGone(m *sim.Machine) {
	m.Retire()
	r.Await(recoveryLimit, func() error { return errors.Join(r.changeNode(m, admin.Drain), r.changeNode(m, admin.Remove)) })
	r.Await(recoveryLimit, r.settled)
	r.requireService()
}

// A joiner or an old member dies amid the moves, perhaps beside a drain, and is removed at once or when it is dead.
func TestRemovalOfANodeThatDiedInAMoveEnds(t *testing.T) {
	sim.Seeds(t, 24, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3 + int(seed%3), groups: 6, windows: 3} }, func(r *rig) {
			for range 10 {
				r.writeSome()
			}
			w, victim := r.World, r.join()
			r.awaitLayout(moving)
			r.Sleep(w.Between(0, time.Second) * time.Duration(seed%2))
			if w.Chance(0.4) {
				victim = r.Any()
			}
			victim.Retire()
			if other := r.Any(); len(r.InService()) > cluster.Copies && w.Chance(0.5) {
				r.Await(recoveryLimit, func() error { return r.changeNode(other, admin.Drain) })
			}
			if w.Chance(0.3) {
				r.Sleep(2 * r.deadAfter)
			}
			r.removeGone(victim)
		})
	})
}

func TestRemovalOfANodeThatDiedInASplitEnds(t *testing.T) {
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 5, groups: 2, windows: 3} }, func(r *rig) {
			r.writeSome()
			r.Must(r.fixGroups(false))
			r.awaitLayout(func(t *cluster.Topology) bool { return t.Splitting })
			_, child, _ := r.topology().Newborn()
			r.removeGone(r.Machines[r.topology().Groups[child].Replicas[2]-1])
		})
	})
}

// A joiner can call, but cannot be called. Then a member dies.
func TestAWalledJoinerHoldsUpNoRepair(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 4, groups: 12, windows: 3} }, func(r *rig) {
			for range 10 {
				r.writeSome()
			}
			r.Sleep(time.Minute)
			joiner, dead := r.join(), r.Machines[3]
			joiner.Net.Walled = true
			r.Sleep(5 * time.Second)
			dead.Retire()
			r.Await(recoveryLimit, func() error {
				t := r.topology()
				if t.Node(joiner.ID).State != cluster.Dead || t.Node(dead.ID).State != cluster.Dead || moving(t) {
					return fmt.Errorf("the nodes are %+v, and the groups %v", t.Nodes, t.Groups)
				}
				for path, holders := range r.sliceHolders() {
					if len(holders) < cluster.Copies {
						return fmt.Errorf("%s has %d copies", path, len(holders))
					}
				}
				return nil
			})
			joiner.Net.Walled = false
			r.awaitLayout(func(t *cluster.Topology) bool { return t.Node(joiner.ID).State == cluster.Active })
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// A node's disk stalls for good, while it goes on sending heartbeats. First another node is removed, and then that one.
func TestAStalledDiskHoldsUpNoRemoval(t *testing.T) {
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 5, groups: 8, windows: 3} }, func(r *rig) {
			r.every(time.Second, r.writeSome)
			r.Sleep(time.Minute)
			healthy, stalled := r.Machines[2], r.Machines[4]
			stalled.Disk.StallUntil = r.World.Now() + time.Hour
			for _, m := range []*sim.Machine{healthy, stalled} {
				r.Await(r.deadAfter+time.Minute, func() error { return errors.Join(r.changeNode(m, admin.Drain), r.changeNode(m, admin.Remove)) })
				m.Retire()
			}
			r.stopClients()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}
