package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// oneSlice returns a slice file, its holders, and a machine that is none of them.
func (r *rig) oneSlice() (path string, holders []*sim.Machine, other *sim.Machine) {
	all := r.sliceHolders()
	paths := slices.Sorted(maps.Keys(all))
	path = paths[r.World.Rand.IntN(len(paths))]
	for other = r.Any(); slices.Contains(all[path], other); {
		other = r.Any()
	}
	return path, all[path], other
}

func (r *rig) changeNode(m *sim.Machine, action admin.NodeAction) error {
	through := r.Machines[int(m.ID)%len(r.Machines)]
	if !slices.Contains(r.InService(), through) {
		through = r.Any()
	}
	return r.on(through, time.Minute, func(ctx context.Context, n *node.Node) error {
		return n.ChangeNode(ctx, admin.NodeChange{Name: member(m.ID).Name, Action: action})
	})
}

// requireKept asks for a node's removal until the manifest has long been done with it. Each refusal leaves it draining.
func (r *rig) requireKept(m *sim.Machine) {
	r.Await(recoveryLimit, func() error { return r.changeNode(m, admin.Drain) })
	var err error
	for range 40 {
		r.Sleep(time.Second)
		err = r.changeNode(m, admin.Remove)
		if state := r.topology().Node(m.ID).State; err == nil || state != cluster.Draining {
			r.Must(fmt.Errorf("node %d had the only copy of a slice, and is now %v", m.ID, state))
		}
	}
	if !errors.Is(err, node.ErrNotDrained) {
		r.Must(err)
	}
}

// The only copy of a file is on a node that the manifest does not name, and that is down when it is to be removed.
func TestRemovalWaitsForASilentNodesCopy(t *testing.T) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, holders, leaver := r.oneSlice()
			leaver.Kill()
			r.strand(path, holders, leaver) // while the holders run, so only their disks know
			r.requireKept(leaver)
			leaver.Start()
			op := operator{rig: r, draining: leaver}
			r.Await(recoveryLimit, op.finish)
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// A drained node has a file that some or all of its holders have lost unawares. Once it is removed, all of them have it.
func TestRemovalWaitsForEveryHolder(t *testing.T) {
	sim.Seeds(t, 9, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, _, leaver := r.oneSlice()
			r.Must(r.changeNode(leaver, admin.Drain))
			r.Sleep(time.Minute)
			r.Await(recoveryLimit, r.settled)
			holders := r.sliceHolders()[path]
			leaver.Kill()
			r.strand(path, holders[:1+seed%3], leaver)
			leaver.Start()
			r.Await(recoveryLimit, r.ready)
			op := operator{rig: r, draining: leaver}
			r.Await(recoveryLimit, op.finish)
			if got := len(r.sliceHolders()[path]); got != cluster.Copies {
				r.Must(fmt.Errorf("the removal left %d copies of %s", got, path))
			}
			r.requireService()
		})
	})
}

// A file that is lost already is no reason to keep a node that lacks it too.
func TestALostFileHoldsUpNoRemoval(t *testing.T) {
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, holders, leaver := r.oneSlice()
			for _, m := range holders {
				r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
			}
			op := operator{rig: r, draining: leaver}
			r.Await(recoveryLimit, op.finish)
		})
	})
}

// A dead member holds the cluster's version back. Its removal still asks the others' disks.
func TestRemovalInAnOlderClusterAsksTheDisks(t *testing.T) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealedAs(seed, cluster.OldestVersion, func(r *rig) {
			path, _, leaver := r.oneSlice()
			r.Must(r.changeNode(leaver, admin.Drain))
			r.Sleep(time.Minute)
			leaver.Kill()
			for _, m := range r.Machines {
				if m != leaver {
					r.restartAs(m, cluster.NewestVersion)
					r.Await(recoveryLimit, func() error { return r.readyNode(m) })
				}
			}
			r.strand(path, r.sliceHolders()[path], leaver)
			r.requireKept(leaver)
			if r.topology().Has(cluster.NewestVersion) {
				r.World.Failf("the version has risen")
			}
			leaver.Start()
			op := operator{rig: r, draining: leaver}
			r.Await(recoveryLimit, op.finish)
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}
