package promises

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func TestCoarseLevelsAreKeptOnceAndStillCopied(t *testing.T) {
	sim.Replay(t, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 12} }, func(r *rig) {
			for _, s := range r.ledger.series {
				for from := -gridHistory; from < 0; from += history / 12 {
					r.Must(r.store(s, from, time.Second, from+time.Minute))
				}
			}
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			r.Sleep(2 * time.Minute)
			wantTrimmed := func() {
				r.Must(r.wantLevels())
				for _, m := range r.Machines {
					if got, all := len(sideFiles(m, "-1.side")), len(sideFiles(m, ".side")); got < all*3/4 || all != sliceFiles(m) {
						r.World.Failf("node %d has trimmed %d of %d side files, for %d slices", m.ID, got, all, sliceFiles(m))
					}
				}
			}
			wantTrimmed()

			// A node that has lost its own gets them from the others, which read no points for that.
			built := r.Counts["files_built"]
			r.restartAll(func(m *sim.Machine) {
				for _, path := range slices.Concat(sideFiles(m, ".side"), sideFiles(m, ".overview")) {
					if m == r.Machines[0] {
						r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
					}
				}
			})
			r.Sleep(time.Minute)
			wantTrimmed()
			if r.Counts["files_built"] != built {
				r.World.Failf("%d side files were built from points again", r.Counts["files_built"]-built)
			}

			// With no overview anywhere, the points bring the levels back.
			r.restartAll(func(m *sim.Machine) {
				for _, path := range sideFiles(m, ".overview") {
					r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
				}
			})
			r.Sleep(2 * time.Minute)
			wantTrimmed()
			if got, want := r.Counts["files_built"]-built, sliceFiles(r.Machines[0])/2; got < want { // some node may have a few whole
				r.World.Failf("%d side files were built again, want %d", got, want)
			}
		})
	}, 1, 2, 3)
}
