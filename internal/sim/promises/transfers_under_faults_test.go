package promises

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

// shuffling, in a seed, makes the devices of its cluster change their groups all through the run.
const shuffling = 1 << 33

// thorough, in a seed that is shuffling, has the faults go on until the run has seen leastGenerations.
const thorough, leastGenerations = 1 << 44, 4

// roundMoments are the steps of a round of transfers.
var roundMoments = []string{"home.Settle", "home.Retention", "home.Take", "home.Changes", "holder.Points", "home.Halt", "topology"}

// The other tests' clients, faults and checks, while devices change their groups. In every other run groups split too.
func TestTransfersUnderFaults(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		quick int
		run   func(uint64) sim.Result
	}{
		{"ledger", 12, torment},
		{"deletes", 12, tormentDeletes},
		{"recovery", 6, tormentRecovery},
		{"refreshes", 4, refreshUnderFaults},
		{"grid", 2, gridUnderFaults},
		{"folds", 4, foldUnderFaults},
		{"offloading", 4, offloadWithDeletes},
		{"backups", 6, backUpAndRestore},
	} {
		t.Run(c.name, func(t *testing.T) {
			totals := sim.Seeds(t, c.quick, func(seed uint64) sim.Result { return c.run(seed | shuffling | thorough | seed/2%2*growing) })
			if totals["seeds"] >= c.quick && totals["generations"] < leastGenerations*totals["seeds"] {
				t.Errorf("%d runs had only %d generations", totals["seeds"], totals["generations"])
			}
		})
	}
}

func TestTransfersRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 2, func(seed uint64) sim.Result { return tormentDeletes(seed | shuffling) })
}

// shuffleDevices draws a random map whenever the cluster has reached the last.
func (r *rig) shuffleDevices() {
	w := r.World
	for generation := uint64(0); !r.stopping; {
		r.Sleep(w.Between(0, 2*time.Second))
		if now := r.topology().Generation(); now != generation {
			generation = now
			r.Counts["generations"]++
		}
		_ = r.shuffle(r.Any()) // the next try may work
	}
}

func (r *rig) shuffle(m *sim.Machine) error {
	const regions = 32
	return r.on(m, requestLimit, func(ctx context.Context, n *node.Node) error {
		return n.Control.Edit(ctx, func(t *cluster.Topology) error {
			if t.Splitting || t.Restore.Unfinished || t.Gathering() || t.Ended() < t.Version {
				return nil
			}
			if t.Cells == nil {
				t.Cells = &cluster.Cells{PlaceBy: "turbine"}
			}
			goal := cluster.Map{Label: t.Cells.PlaceBy}
			for i := range uint64(regions) {
				goal.Append(math.MaxUint64/regions*i, cluster.GroupID(r.World.Rand.IntN(len(t.Groups))))
			}
			placement.BeginGathering(t, goal)
			return nil
		})
	})
}

// offloading, in a seed, makes the windows of its cluster go to two stores and come back all through the run.
const offloading = 1 << 35

// The other tests' clients, faults and checks, while both slices and devices move. In every other run groups split too.
func TestTransfersOfOffloadedPointsUnderFaults(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name string
		run  func(uint64) sim.Result
	}{
		{"ledger", torment},
		{"deletes", tormentDeletes},
		{"recovery", tormentRecovery},
		{"refreshes", refreshUnderFaults},
		{"folds", foldUnderFaults},
		{"kept", keptLinesUnderFaults},
		{"tiers", tiersUnderFaults},
		{"backups", backUpAndRestore},
	} {
		t.Run(c.name, func(t *testing.T) {
			const quick = 3
			totals := sim.Seeds(t, quick, func(seed uint64) sim.Result { return c.run(seed | offloading | shuffling | seed/2%2*growing) })
			if totals["seeds"] >= quick && totals["store.Put"] == 0 {
				t.Error("the simulation no longer reaches a store")
			}
		})
	}
}

func (r *rig) offloadInSpurts() {
	r.stores.Around = func(_ *sim.Machine, call string) { r.Counts["store."+call]++ }
	changes := []admin.OffloadChange{offloadTo(coldStore), offloadTo(coldStore), offloadTo(otherStore), {Off: true}}
	for ; !r.stopping; r.Sleep(time.Second) {
		if r.changeOffload(r.Any(), changes[r.World.Rand.IntN(len(changes))]) == nil && r.topology().Offload != nil {
			r.Sleep(r.World.Between(0, 20*time.Second))
		}
	}
}
