package consensus_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/raftlog"
	"github.com/shardline/shardline/internal/sim"
)

func (r *rig) removeFiles(m *sim.Machine, suffix string) {
	for _, path := range m.Disk.Files() {
		if strings.HasSuffix(path, suffix) {
			r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
		}
	}
}

// refusesWithoutSyncMark harms the disk of a sole voter whose joiner never came, and which has no 0-synced.
func (r *rig) refusesWithoutSyncMark(g *group, harm func(*sim.Machine)) bool {
	r.isolate(2)
	r.move(g, 1, 2)
	r.Sleep(3 * time.Second)
	r.commit(g)
	m := r.machine(1)
	harm(m)
	m.Kill()
	r.removeFiles(m, "0-synced")
	r.exits = nil
	m.Start()
	r.Sleep(3 * time.Second)
	return slices.ContainsFunc(r.exits, func(err error) bool { return errors.Is(err, raftlog.ErrDamaged) }) &&
		!strings.Contains(strings.Join(m.Disk.Files(), " "), ".damaged")
}

func TestASoleVoterWithNoSyncMarkKeepsItsDamagedFiles(t *testing.T) {
	for _, suffix := range []string{".log", ".checkpoint"} {
		t.Run(suffix, func(t *testing.T) {
			scenario(t, 2, []cluster.NodeID{1}, func(r *rig, g *group) {
				if !r.refusesWithoutSyncMark(g, func(m *sim.Machine) { damageOne(m, suffix) }) {
					r.World.Failf("the node's exits were %v, and it has %v", r.exits, r.machine(1).Disk.Files())
				}
				if errors.Is(errors.Join(r.exits...), consensus.ErrUnvouched) {
					r.World.Failf("the node waits for a peer, though its log says that it is alone")
				}
			})
		})
	}
}

// zeroLastSegment leaves no batch of it to be read.
func (r *rig) zeroLastSegment(m *sim.Machine) {
	m.Kill()
	segments := slices.DeleteFunc(m.Disk.Files(), func(path string) bool { return !strings.HasSuffix(path, ".log") })
	r.Must(durable.WriteFile(m.Disk.Mount(r.World.Main()), slices.Max(segments), make([]byte, 4<<10)))
}

// The disk then says nothing of the joiner. That is silent at first, and then answers as one that does not vote.
func TestASoleVoterWithNoSyncMarkWaitsForAPeersWord(t *testing.T) {
	for name, harm := range map[string]func(*rig, *sim.Machine){
		"no checkpoint": func(r *rig, m *sim.Machine) { m.Kill(); r.removeFiles(m, ".checkpoint") },
		"no batch":      (*rig).zeroLastSegment,
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, []cluster.NodeID{1}, func(r *rig, g *group) {
				var sound *sim.Disk
				if !r.refusesWithoutSyncMark(g, func(m *sim.Machine) { m.Kill(); sound = m.Disk.Copy(); harm(r, m) }) {
					r.World.Failf("the node's exits were %v, and it has %v", r.exits, r.machine(1).Disk.Files())
				}
				r.Network.Heal()
				r.exits = nil
				r.Sleep(10 * time.Second)
				if len(r.exits) == 0 || !errors.Is(r.exits[len(r.exits)-1], consensus.ErrUnvouched) {
					r.World.Failf("beside a joiner that has nothing, the node's exits were %v", r.exits)
				}
				m := r.machine(1)
				m.Kill()
				m.Disk = sound
				m.Start()
				r.commit(g)
			})
		})
	}
}
