package promises

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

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
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			path := r.sealedOnThree()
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
			if result.ProblemCount == 0 || !strings.Contains(result.Problems[0], "not restored") || result.Points.Present == 0 {
				r.World.Failf("the restore met %d points, and reports %q", result.Points.Present, result.Problems)
			}
		})
	})
}

func TestARestoreBringsBackTheNeighboursOfALostSlice(t *testing.T) {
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
