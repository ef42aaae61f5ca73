package promises

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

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
	t.Parallel()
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
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			r.outgrow()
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

// A copy that was sound during one removal may have rotted by the next. The first is taken back through another node.
func TestRemovalThatWasTakenBackVouchesForNoCopy(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			leaver, asked, other := r.Machines[0], r.Machines[1], r.Machines[2]
			r.Must(r.changeNode(leaver, admin.Drain))
			r.Sleep(time.Second)
			removals := &r.nodes[asked.Process].Repair.Removals
			first := removals.Ask(leaver.ID, asked.Process.Now())
			r.Must(r.on(other, requestLimit, func(ctx context.Context, n *node.Node) error {
				return n.ChangeNode(ctx, admin.NodeChange{Name: member(leaver.ID).Name, Action: admin.Undrain})
			}))
			r.Must(r.changeNode(leaver, admin.Drain))
			r.Sleep(time.Second)
			second := removals.Ask(leaver.ID, asked.Process.Now())
			if second == first {
				r.World.Failf("the second removal counts what was read for the first")
			}
			r.Sleep(time.Minute)
			r.Await(recoveryLimit, r.settled)
			second = removals.Ask(leaver.ID, asked.Process.Now())
			r.Must(r.fixGroups(!r.topology().FixedGroups))
			r.Sleep(time.Second)
			if removals.Ask(leaver.ID, asked.Process.Now()) != second {
				r.World.Failf("another change of the topology has begun the removal anew")
			}
		})
	})
}

// The log has lost all since before the cluster grew, and so names checkpoints that have been replaced.
func TestFirstNodeIsRebuiltFromALogThatEndsWhenItWasAlone(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			first, old := r.Machines[0], r.outgrow()
			fs := old.Mount(r.World.Main())
			for _, path := range old.Files() {
				if strings.HasSuffix(path, "0-synced") || strings.HasSuffix(path, ".checkpoint") && (seed%2 == 0 || strings.Contains(path, "group-0-")) {
					r.Must(fs.Remove(path))
				}
			}
			r.Must(control.SaveTopology(fs, "/data/"+control.TopologyFile, first.ID, r.topology()))
			putBack(first, old)
			r.requireRecovery()
		})
	})
}
