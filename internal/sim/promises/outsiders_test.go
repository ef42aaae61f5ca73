package promises

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

// The first node is dead and has no replicas. Only a node outside the control group can reach it when it comes back.
func TestFirstNodeGetsBackItsLoneDiskWithTheControlGroupAway(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			first, old := r.Machines[0], r.outgrow(false)
			for range 4 {
				r.join()
				r.Await(recoveryLimit, r.settled)
			}
			first.Kill()
			r.Await(recoveryLimit, func() error {
				if control.ReplicasOn(r.topology(), first.ID) > 0 {
					return errors.New("the first node has replicas")
				}
				return nil
			})
			for _, id := range r.topology().Control.Members() {
				if m := r.Machines[id-1]; seed%2 == 0 {
					m.Isolate()
				} else {
					r.Network.Cut(id, first.ID)
					r.Network.Cut(first.ID, id)
				}
			}
			r.Sleep(time.Duration(seed%3) * time.Minute)
			putBack(first, old)
			for range 100 {
				r.Sleep(100 * time.Millisecond)
				if n := r.nodes[first.Process]; n != nil && n.Ready() == nil && len(n.Control.Topology().Nodes) == 1 {
					r.Must(errors.New("the node is ready, though it lacks acknowledged writes"))
				}
			}
			r.Network.Heal()
			r.Await(recoveryLimit, r.ready)
			r.requireService()
		})
	})
}

// wipeLastSegment leaves nothing on a disk that says whether its node was a sole voter.
func (r *rig) wipeLastSegment(m *sim.Machine) {
	m.Kill()
	disk := m.Disk.Copy()
	fs := disk.Mount(r.World.Main())
	r.Must(durable.WriteFile(fs, slices.Max(filesLike(disk, ".log")), make([]byte, 4<<10)))
	r.Must(fs.RemoveAll("/data/0-synced"))
	putBack(m, disk)
}

func setAside(m *sim.Machine) bool {
	return strings.Contains(strings.Join(m.Disk.Files(), " "), ".damaged")
}

func TestFirstNodeKeepsAnUnreadableLogBesideADeadJoiner(t *testing.T) {
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			r.writeFor(time.Second)
			first, joiner := r.Machines[0], r.join()
			for slices.ContainsFunc(r.topology().GroupIDs(), func(g cluster.GroupID) bool { return len(r.topology().Group(g).Replicas) == 1 }) {
				r.Sleep(100 * time.Microsecond)
			}
			joiner.Kill()
			r.Sleep(time.Second)
			r.wipeLastSegment(first)
			r.Sleep(time.Minute)
			if setAside(first) {
				r.World.Failf("the only log was set aside")
			}
		})
	})
}

func TestFirstNodeGivesUpAnUnreadableLogOnceItsPeersAnswer(t *testing.T) {
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			r.outgrow(false)
			first := r.Machines[0]
			first.Isolate()
			r.wipeLastSegment(first)
			r.Sleep(20 * time.Second)
			if setAside(first) {
				r.World.Failf("the log was set aside on no peer's word")
			}
			if seed%2 == 0 { // they are then under the restart rule, and wait for the first node in turn
				for _, m := range r.Machines[1:] {
					putBack(m, m.Disk)
				}
			}
			r.Network.Heal()
			r.requireRecovery()
		})
	})
}
