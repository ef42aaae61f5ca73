package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/state"
)

var errSlicesApart = errors.New("two slices of a window share no holder")

func (r *rig) liveSlices() (files []state.FileInfo) {
	r.surely(func(_ context.Context, n *node.Node) error {
		list, _ := n.Home.LocalFiles(0, math.MaxUint64)
		files = slices.DeleteFunc(list.Files, func(f state.FileInfo) bool { return !f.Live || f.Ref.ID.Kind() != cluster.SliceFile })
		if len(files) == 0 {
			return errors.New("this node has no list of slices")
		}
		return nil
	})
	return files
}

// sealDevices gives some devices so many points that each fills a slice. They lie in one window, at an offset from its start.
func (r *rig) sealDevices(devices int, offset int64) {
	for d := range devices {
		var b batch.Builder
		times := make([]int64, r.homeTuning.FilePoints)
		for i := range times {
			times[i] = sim.Epoch.UnixNano() + offset + 2*int64(i)
		}
		b.AddColumn(device(d), "moved", times, make([]float64, len(times)), 0)
		r.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
			return err
		})
	}
	r.sealVia(r.Any())
}

func drainAll(t *cluster.Topology, leavers []cluster.NodeID) {
	for _, id := range leavers {
		t.Nodes[id-1].State = cluster.Draining
	}
}

// moveAWindow slowly takes a window of many slices from its three holders, and says whether those were ever apart.
func moveAWindow(seed uint64, order func(*cluster.Topology, []cluster.NodeID), meanwhile func(*rig), report func(*rig, error)) sim.Result {
	return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 6, groups: 1, windows: 1, window: 24 * time.Hour} }, func(r *rig) {
		r.sealDevices(150, 0)
		r.Sleep(time.Minute)
		r.Await(recoveryLimit, r.settled)
		files := r.liveSlices()
		if len(files) <= 64 {
			r.World.Failf("%d slices fit in one batch", len(files))
		}
		leavers := files[0].Ref.Holders
		for _, id := range leavers {
			r.Machines[id-1].Disk.Reads.Latency = 400 * time.Millisecond
		}
		r.surely(func(ctx context.Context, n *node.Node) error {
			return n.Control.Edit(ctx, func(t *cluster.Topology) error {
				order(t, leavers)
				return nil
			})
		})
		meanwhile(r)
		var apart error
		for deadline := r.World.Now() + 10*time.Minute; ; r.Sleep(100 * time.Millisecond) {
			files := r.liveSlices()
			moved := slices.DeleteFunc(slices.Clone(files), func(f state.FileInfo) bool { return slices.Contains(leavers, f.Ref.Holders[0]) })
			if len(moved) == len(files) {
				break
			}
			if len(moved) > 0 {
				apart = errSlicesApart
			}
			if r.World.Now() > deadline {
				r.Must(fmt.Errorf("only %d of %d slices have moved", len(moved), len(files)))
			}
		}
		report(r, apart)
	})
}

func TestTheSlicesOfAWindowMoveAsOne(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return moveAWindow(seed, drainAll, func(*rig) {}, (*rig).Must)
	})
}

func TestASliceThatIsSealedDuringAMoveLiesWithItsWindow(t *testing.T) {
	t.Parallel()
	var (
		mu     sync.Mutex
		broken error
	)
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return moveAWindow(seed, drainAll, func(r *rig) { r.sealDevices(1, 1) }, func(_ *rig, apart error) {
			mu.Lock()
			defer mu.Unlock()
			broken = cmp.Or(broken, apart)
		})
	})
	knownbug.Expect(t, "runs_apart_get_chart_refused", broken, errSlicesApart.Error())
}
