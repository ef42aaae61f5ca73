package promises

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/sim"
)

// offloading, in a seed, makes the windows of its cluster go to two stores and come back all through the run.
const offloading = 1 << 35

// The other tests' clients, faults and checks, while both slices and devices move. In every other run groups split too.
func TestTransfersOfOffloadedPointsUnderFaults(t *testing.T) {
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
