package promises

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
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
