package consensus_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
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

// refusesWithoutWitness harms the disk of a sole voter whose joiner never came, and which has no 0-synced.
func (r *rig) refusesWithoutWitness(g *group, harm func(*sim.Machine)) bool {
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

func TestASoleVoterWithNoWitnessKeepsItsDamagedFiles(t *testing.T) {
	for _, suffix := range []string{".log", ".checkpoint"} {
		t.Run(suffix, func(t *testing.T) {
			scenario(t, 2, []cluster.NodeID{1}, func(r *rig, g *group) {
				if !r.refusesWithoutWitness(g, func(m *sim.Machine) { damageOne(m, suffix) }) {
					r.World.Failf("the node's exits were %v, and it has %v", r.exits, r.machine(1).Disk.Files())
				}
			})
		})
	}
}

func TestASoleVoterWithNoWitnessMissesItsCheckpoint(t *testing.T) {
	var broken error
	scenario(t, 2, []cluster.NodeID{1}, func(r *rig, g *group) {
		if !r.refusesWithoutWitness(g, func(m *sim.Machine) { r.removeFiles(m, ".checkpoint") }) {
			broken = errors.New("it dropped the only copy of the group's log")
		}
	})
	knownbug.Expect(t, "sole_voter_without_witness", broken)
}
