package promises

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/offload"
)

// copyDisks returns a function that starts the cluster from that copy, and at its next call from the original again.
func (r *rig) copyDisks() (swap func()) {
	disks := make([]*sim.Disk, len(r.Machines))
	for i, m := range r.Machines {
		disks[i] = m.Disk.Copy()
	}
	return func() {
		for _, m := range r.Machines {
			m.Kill()
		}
		for i, m := range r.Machines {
			m.Disk, disks[i] = disks[i], m.Disk
			m.Start()
		}
		r.Await(recoveryLimit, r.ready)
	}
}

// offloadAnew brings all points back and offloads them again, so that they lie in other objects.
func (r *rig) offloadAnew() {
	for _, change := range []admin.OffloadChange{{Off: true}, {To: coldStore, After: new(time.Duration(0))}} {
		r.Must(r.changeOffload(r.Any(), change))
		r.awaitOffload(r.Any())
	}
}

func TestByDefaultACopyFromYesterdayHasAllItsObjects(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, oneNodeOfTwoGroups, func(r *rig) {
			r.writeHistory()
			r.Must(r.changeOffload(r.Any(), admin.OffloadChange{To: coldStore, After: new(time.Duration(0))}))
			r.awaitOffload(r.Any())
			swap := r.copyDisks()
			r.offloadAnew()
			r.Sleep(25 * time.Hour)
			swap()
			r.requireHistory()
		})
	})
}

func TestACopyThatOutsleptItsObjectsSaysSoAndDeletesNoOthers(t *testing.T) {
	t.Parallel()
	withOffloadedHistory(t, func(r *rig) {
		r.Await(sweepLimit, r.swept)
		swap, former := r.copyDisks(), r.objects()
		r.offloadAnew()
		r.Await(sweepLimit, r.swept)
		successors := r.objects()
		if slices.ContainsFunc(former, func(path string) bool { return slices.Contains(successors, path) }) {
			r.World.Failf("the store still has some of %q", former)
		}

		swap()
		refused := 0
		for range 20 { // each checks any answer against the reference
			if err := r.read(r.Any(), r.Any(), 0); cluster.Is(err, cluster.Unavailable) {
				refused++
			}
		}
		if refused == 0 {
			r.World.Failf("no chart has missed the objects")
		}
		r.Must(r.changeOffload(r.Any(), admin.OffloadChange{TakeOver: true}))
		for range 300 { // which takes each group's log past the jobs of the original
			r.writeAside()
		}
		r.Sleep(5 * offload.LeastDeleteAfter)
		r.requireObjects(successors)
		r.Await(sweepLimit, func() error {
			if err := r.settled(); err == nil || !strings.Contains(err.Error(), "old copy") {
				return fmt.Errorf("the status is %w", err)
			}
			return nil
		})

		swap()
		r.requireHistory()
	})
}

// writeAside writes a recent point of each device, not through the ledger.
func (r *rig) writeAside() {
	var builder batch.Builder
	for d := range 16 {
		builder.AddColumn(device(d), "aside", []int64{sim.Epoch.Add(r.World.Now()).UnixNano()}, []float64{1}, 0)
	}
	r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, builder.SplitBy(n.Control.WriteHomes()))
		return err
	}))
}
