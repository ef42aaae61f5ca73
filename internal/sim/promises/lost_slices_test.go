package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/state"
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

// sealedOnThree returns a slice that all three nodes have.
func (r *rig) sealedOnThree() (path string) {
	r.writeAndBackUp()
	r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
	r.Sleep(5 * time.Minute) // until replaced files have gone
	r.Await(recoveryLimit, r.settled)
	files := r.Any().Disk.Files()
	return files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, ".slice") })]
}

func TestAnHeirIsReadyWithoutASliceThatTheOverrideLost(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			path := r.sealedOnThree()
			r.overrideTwoLost()
			heir := r.Any()
			heir.Kill()
			r.Must(heir.Disk.Mount(r.World.Main()).Remove(path))
			heir.Start()
			r.Await(time.Minute, func() error { return r.readyNode(heir) })
		})
	})
}

func TestARestoreGoesOnPastASliceThatHasNoCopy(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			path := r.sealedOnThree()
			sound := r.pointsApartFrom(path)
			for _, m := range r.Machines {
				m.Kill()
				r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
			}
			for _, m := range r.Machines {
				m.Start()
			}
			r.Sleep(10 * time.Second)
			result, err := r.try(r.Any(), backups.Request{Action: backups.Restore, Selectors: []string{anySeries}})
			r.Must(err)
			if result.ProblemCount == 0 || !strings.Contains(result.Problems[0], "not restored") || result.Points.Present < sound {
				r.World.Failf("the restore met %d of %d sound points, and reports %q", result.Points.Present, sound, result.Problems)
			}
			r.Counts["sound points"] = int(sound)
		})
	}
	if totals := sim.Seeds(t, 2, run); totals["seeds"] > 1 && totals["sound points"] == 0 {
		t.Error("no restore had anything to go on to")
	}
	sim.Replay(t, run, 25, 50) // no other group or window has points
}

// pointsApartFrom counts the sealed points of all other groups and windows than a slice's.
func (r *rig) pointsApartFrom(path string) (points int64) {
	for g := range r.topology().Groups {
		list, _ := r.nodes[r.leaderOf(cluster.GroupID(g)).Process].Home.LocalFiles(cluster.GroupID(g), math.MaxUint64)
		lost := slices.IndexFunc(list.Files, func(f state.FileInfo) bool { return strings.Contains(path, fmt.Sprintf("/%v-", f.Ref.ID)) })
		for _, f := range list.Files {
			if f.Live && (lost < 0 || f.Window != list.Files[lost].Window) {
				points += f.Points
			}
		}
	}
	return points
}

func TestARestoreBringsBackTheNeighboursOfALostSlice(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 1, groups: 1, windows: 1, filePoints: 1 << 20} }, func(r *rig) {
			m, at := r.Machines[0], []int64{sim.Epoch.Add(-time.Second).UnixNano()}
			var b batch.Builder
			for _, name := range []string{"lost", "deleted"} {
				b.AddColumn(series.NewDevice(map[string]string{"id": name}), name, at, []float64{1}, 0)
			}
			r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.Writer.Write(ctx, b.Split(1))
				return err
			}))
			_, err := r.try(m, backups.Request{Action: backups.Create})
			r.Must(err)
			r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.Leaders.Delete(ctx, &chart.Deletion{Selectors: []string{"deleted"}, Start: math.MinInt64, End: math.MaxInt64}, nil)
				return errors.Join(err, n.Leaders.Seal(ctx))
			}))
			r.Sleep(5 * time.Minute)
			m.Kill()
			for _, path := range slicesOn(m) {
				r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
			}
			m.Start()
			r.Sleep(10 * time.Second)
			result, err := r.try(m, backups.Request{Action: backups.Restore, Selectors: []string{"lost", "deleted"}})
			r.Must(err)
			if result.ProblemCount != 1 || result.Points.Restored != 1 {
				r.World.Failf("the restore brought back %d points, and reports %q", result.Points.Restored, result.Problems)
			}
		})
	})
}
