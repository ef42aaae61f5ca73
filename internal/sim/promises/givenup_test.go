package promises

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// loseSlice takes a slice from all its holders, and returns a disk that has it.
func (r *rig) loseSlice() (path string, holders []*sim.Machine, saved *sim.Disk) {
	r.Sleep(5 * time.Minute) // until replaced files have gone
	path, holders, _ = r.oneSlice()
	saved = holders[0].Disk.Copy()
	r.takeSlice(path, holders)
	return path, holders, saved
}

func (r *rig) takeSlice(path string, holders []*sim.Machine) {
	for _, m := range holders {
		m.Kill()
		r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
	}
	for _, m := range holders {
		m.Start()
	}
	r.Sleep(20 * time.Second)
	r.requireUnready(holders, 5*time.Second) // no operator has accepted a loss
}

func (r *rig) requireUnready(machines []*sim.Machine, lasting time.Duration) {
	for until := r.World.Now() + lasting; r.World.Now() < until; r.Sleep(10 * time.Millisecond) {
		for _, m := range machines {
			if r.readyNode(m) == nil {
				r.World.Failf("node %d is ready without its slice", m.ID)
			}
		}
	}
}

func (r *rig) overrideOne(lost *sim.Machine) {
	lost.Retire()
	r.Await(time.Minute, func() error { _, err := r.override(r.Any(), lost); return err })
}

func TestTwoHoldersAreReadyWithoutASliceThatTheOverrideLost(t *testing.T) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			_, holders, _ := r.loseSlice()
			r.overrideOne(holders[0])
			r.Await(time.Minute, r.ready)
			if _, err := r.raw(r.Any(), ""); err == nil || r.settled() == nil {
				r.World.Failf("the loss does not show; an export gave the error %v", err)
			}
		})
	})
}

// No copy of the group's state can be read, so the heir names slices that were merged away.
func TestNodesAreReadyAfterAnOverrideFromAnOldDisk(t *testing.T) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			l, _ := r.leaveALaggard(true)
			for _, m := range r.InService() {
				for _, path := range filesLike(m.Disk, ".state") {
					m.Disk.Rot(path)
				}
			}
			_, err := r.override(l.heir, l.lost...)
			r.Must(err)
			r.Sleep(time.Minute)
			for _, m := range r.InService() {
				putBack(m, m.Disk)
				r.Await(time.Minute, r.ready)
			}
		})
	})
}

// Such a slice's holders may all still be members.
func TestHoldersAreReadyWithoutASliceOfARestartedGroup(t *testing.T) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			r.Sleep(5 * time.Minute)
			all := r.sliceHolders()
			for _, path := range slices.Sorted(maps.Keys(all)) {
				lost := slices.DeleteFunc(r.InService(), func(m *sim.Machine) bool {
					return slices.Contains(all[path], m) || !slices.Contains(r.topology().Groups[0].Replicas, m.ID)
				})
				if len(lost) != 2 {
					continue
				}
				r.takeSlice(path, all[path])
				for _, m := range lost {
					m.Retire()
				}
				_, err := r.override(r.Any(), lost...)
				r.Must(err)
				r.Await(time.Minute, r.ready)
				return
			}
			r.World.Failf("no slice has just one holder among its group's replicas")
		})
	})
}

// The last copy is on a node that is down: a holder, however long, or another node that does not yet count as dead.
func TestNoSliceIsGivenUpThatANodeMayHave(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			r.deadAfter = 30 * time.Second
			for _, m := range r.Machines {
				putBack(m, m.Disk)
				r.Await(recoveryLimit, r.settled)
			}
			path, holders, saved := r.loseSlice()
			keepers, lasting := holders, time.Minute
			if seed%2 == 0 {
				keepers, lasting = slices.DeleteFunc(r.InService(), func(m *sim.Machine) bool { return slices.Contains(holders, m) }), 20*time.Second
			}
			lost, keeper, err := r.inNoCommonGroup(holders, keepers)
			r.Must(err)
			keeper.Kill()
			r.Must(vfs.CopyAcrossFS(saved.Mount(r.World.Main()), path, keeper.Disk.Mount(r.World.Main()), path))
			r.overrideOne(lost)
			waiting := slices.DeleteFunc(holders, func(m *sim.Machine) bool { return m == lost || m == keeper })
			r.requireUnready(waiting, lasting)
			keeper.Start()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// inNoCommonGroup returns one of each list, that may be down at once.
func (r *rig) inNoCommonGroup(some, others []*sim.Machine) (a, b *sim.Machine, _ error) {
	t := r.topology()
	for _, a := range some {
		for _, b := range others {
			if a != b && !slices.ContainsFunc(t.GroupIDs(), func(g cluster.GroupID) bool {
				return len(t.Group(g).Replicas) <= cluster.Copies && slices.Contains(t.Group(g).Replicas, a.ID) && slices.Contains(t.Group(g).Replicas, b.ID)
			}) {
				return a, b, nil
			}
		}
	}
	return nil, nil, errors.New("all those nodes share a group")
}

func TestRemovalOfAHolderOfALostSliceEnds(t *testing.T) {
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			_, holders, _ := r.loseSlice()
			if seed%2 == 0 {
				r.overrideOne(holders[0])
				holders = holders[1:]
			}
			for _, m := range holders {
				op := operator{rig: r, draining: m}
				r.Await(recoveryLimit, op.finish)
			}
			if _, err := r.raw(r.Any(), ""); err == nil || r.settled() == nil {
				r.World.Failf("the loss does not show; an export gave the error %v", err)
			}
		})
	})
}
