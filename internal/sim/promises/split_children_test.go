package promises

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

// family runs a script on three nodes with one group, which has sealed points of many devices.
func family(t *testing.T, quick int, script func(r *rig, names []series.Series)) {
	sim.Seeds(t, quick, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 2} }, func(r *rig) {
			var names []series.Series
			for i := range familyDevices {
				names = append(names, series.Series{Name: "other", Device: device(100 + i)})
			}
			r.Must(r.writeAll(r.Any(), names, 0))
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			script(r, names)
		})
	})
}

const familyDevices = 24

// writeAll gives each series a point, so many seconds before the epoch.
func (r *rig) writeAll(m *sim.Machine, names []series.Series, age int) error {
	var b batch.Builder
	for _, s := range names {
		b.AddColumn(s.Device, s.Name, []int64{sim.Epoch.Add(-time.Duration(age) * time.Second).UnixNano()}, []float64{1}, 0)
	}
	return r.on(m, requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.Split(1))
		return err
	})
}

// wantPoints fails the run if the series can be read and have another number of points. It returns why they cannot be read.
func (r *rig) wantPoints(m *sim.Machine, want int) error {
	var lines []chart.Line
	err := r.on(m, requestLimit, func(ctx context.Context, n *node.Node) error {
		scope := &chart.Scope{Selectors: []string{"other"}, Start: math.MinInt64, End: math.MaxInt64}
		return n.Query.Export(ctx, scope, func(string) error { return nil }, collect(&lines))
	})
	got := 0
	for _, l := range lines {
		got += len(l.T)
	}
	if err == nil && got != want {
		r.World.Failf("the series have %d points, want %d", got, want)
	}
	return err
}

// announceSplit has group 0 split, and no other.
func (r *rig) announceSplit(m *sim.Machine) {
	r.Must(r.on(m, requestLimit, func(ctx context.Context, n *node.Node) error {
		return n.Control.Edit(ctx, func(t *cluster.Topology) error {
			if t.Homes().Count == t.Homes().First {
				placement.BeginSplit(t, 0)
			}
			return nil
		})
	}))
}

// The parent's log makes the child anew on a disk from before the split. That replica must not take itself for a new one.
func TestAChildOnAnOldDiskWaitsForItsPeers(t *testing.T) {
	t.Parallel()
	family(t, 8, func(r *rig, names []series.Series) {
		forgetful, absent, keeper := r.Machines[0], r.Machines[1], r.Machines[2]
		old := forgetful.Disk.Copy()
		absent.Wedge(func(g cluster.GroupID) bool { return g == 0 }) // so the split cannot end, and it has no child
		r.announceSplit(keeper)
		r.Sleep(time.Second)
		r.Await(time.Minute, func() error { // a wedged leader delays the split, and the write would go to the parent
			if len(r.nodes[keeper.Process].Control.KnownCut()) < 2 {
				return errors.New("the group has not split")
			}
			return nil
		})
		moved := slices.DeleteFunc(slices.Clone(names), func(s series.Series) bool { return cluster.HomeOf(s.Device, 2) == 0 })
		r.Await(time.Minute, func() error { return r.writeAll(keeper, moved, 1) })

		forgetful.Kill()
		forgetful.Disk = old
		// The keeper answers for the parent, and is gone before the child is made.
		forgetful.Start()
		forgetful.Wedge(func(g cluster.GroupID) bool { return g == 0 })
		r.Sleep(time.Second)
		keeper.Kill()
		forgetful.Wedge(nil)
		absent.Wedge(nil)
		r.Sleep(3 * time.Second)
		if r.writeAll(absent, moved, 2) == nil {
			r.World.Failf("two replicas that lack a write took another")
		}
		keeper.Start()
		r.Await(recoveryLimit, func() error { return r.writeAll(absent, moved, 2) })
		r.Await(recoveryLimit, func() error { return r.wantPoints(absent, len(names)+2*len(moved)) })
	})
}

// A node sleeps through a split, and another fails as it wakes.
func TestAChildOutlastsOneOutageAfterAnother(t *testing.T) {
	t.Parallel()
	family(t, 8, func(r *rig, names []series.Series) {
		first, second, live := r.Machines[0], r.Machines[1], r.Machines[2]
		first.Process.Pause()
		r.Sleep(time.Second)
		r.announceSplit(live)
		r.Sleep(1200 * time.Millisecond)
		r.Must(r.writeAll(live, names, 1))
		first.Process.Resume()
		second.Kill()
		r.Await(10*time.Second, func() error { return r.writeAll(live, names, 2) })
		r.Must(r.wantPoints(live, 3*len(names)))
	})
}

// The child does nothing until the parent has rewritten the files and dropped them.
func TestAChildHasItsFilesWhenItsParentNoLongerDoes(t *testing.T) {
	t.Parallel()
	family(t, 4, func(r *rig, names []series.Series) {
		before := r.Machines[0].Disk.Files()
		wedge := func(chosen func(cluster.GroupID) bool) {
			for _, m := range r.Machines {
				m.Wedge(chosen)
			}
		}
		wedge(func(g cluster.GroupID) bool { return g == 1 })
		r.announceSplit(r.Any())
		r.Await(recoveryLimit, func() error {
			now := r.Machines[0].Disk.Files()
			if slices.ContainsFunc(before, func(path string) bool { return strings.HasSuffix(path, ".slice") && slices.Contains(now, path) }) {
				return errors.New("the parent still has its files")
			}
			return nil
		})
		r.Sleep(5 * time.Second)
		wedge(nil)
		r.Await(recoveryLimit, func() error { return r.wantPoints(r.Any(), len(names)) })
	})
}

// A disk from before a split knows nothing of the child, and yet its node must have the child's files to be ready.
func TestAChildIsRestoredOnADiskThatNeverKnewIt(t *testing.T) {
	t.Parallel()
	family(t, 4, func(r *rig, _ []series.Series) {
		m := r.Any()
		old := m.Disk.Copy()
		r.announceSplit(m)
		r.Sleep(time.Minute)
		ofChild := func() []string {
			return slices.DeleteFunc(m.Disk.Files(), func(path string) bool { return !strings.Contains(path, node.SliceDir+"/1-") })
		}
		want := ofChild()
		m.Kill()
		m.Disk = old
		m.Start()
		r.Await(recoveryLimit, r.ready)
		if got := ofChild(); len(want) == 0 || !slices.Equal(got, want) {
			r.World.Failf("a ready node has the child's files %v, want %v", got, want)
		}
	})
}

func TestADeleteAcrossASplitCountsEachPointOnce(t *testing.T) {
	t.Parallel()
	family(t, 30, func(r *rig, names []series.Series) {
		d := chart.Deletion{Exact: names, Start: math.MinInt64, End: math.MaxInt64, DryRun: r.World.Chance(0.4)}
		if r.World.Chance(0.5) { // all of them move
			d.Exact = slices.DeleteFunc(slices.Clone(names), func(s series.Series) bool { return cluster.HomeOf(s.Device, 2) == 0 })
		}
		if !d.DryRun {
			d.ID = "across"
		}
		var got chart.Deleted
		try := func(limit time.Duration) error {
			m := r.Any()
			return r.on(m, limit, func(ctx context.Context, n *node.Node) (err error) {
				got, err = n.Leaders.Delete(ctx, &d, func(chart.Deleted) {
					if n.Control.Homes().Count == 1 { // the split may come between the parent's answer and the next cut
						m.Process.Sleep(r.World.Between(0, 300*time.Millisecond))
					}
				})
				return err
			})
		}
		_ = sched.Each(r.World.Main(), 2, 2, func(i int) error {
			if i == 0 {
				r.announceSplit(r.Any())
				return nil
			}
			r.Sleep(r.World.Between(0, 500*time.Millisecond))
			if r.World.Chance(0.3) && try(r.World.Between(0, 50*time.Millisecond)) != nil {
				r.Sleep(time.Second)
			}
			r.Must(try(time.Minute))
			return nil
		})
		if want := int64(len(d.Exact)); got.Series != want || got.Points != want {
			r.Must(fmt.Errorf("%+v, want %d series and points", got, want))
		}
		if !d.DryRun {
			r.Must(r.wantPoints(r.Any(), len(names)-len(d.Exact)))
		}
	})
}
