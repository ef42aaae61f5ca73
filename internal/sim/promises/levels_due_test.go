package promises

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func TestShortLiveRunsGetLevelsOnlyIfTheyLast(t *testing.T) {
	t.Parallel()
	const window, wait = 2 * time.Hour, 2 * time.Hour / 50
	for name, c := range map[string]struct {
		points  int
		end     time.Duration
		passing bool
	}{
		"short": {60, 0, true}, "long": {120, 0, false}, "late": {60, -2 * wait, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Replay(t, func(seed uint64) sim.Result {
				size := shape{nodes: 3, groups: 1, windows: 1, window: window}
				return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
					r.Must(r.store(r.someSeries(), c.end-time.Duration(c.points)*time.Second, time.Second, c.end))
					r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
					r.Sleep(wait / 2)
					r.Must(r.hasSideFiles()) // none counts as lacking
					for _, m := range r.Machines {
						if got := sideFiles(m, ".side"); (len(got) == 0) != c.passing {
							r.World.Failf("node %d has the side files %v", m.ID, got)
						}
					}
					r.Sleep(wait)
					for _, m := range r.Machines {
						if len(sideFiles(m, ".side")) == 0 {
							r.World.Failf("node %d has no side file for a slice that has lasted", m.ID)
						}
					}
				})
			}, 1, 2)
		})
	}
}

func TestAnOverviewFollowsSideFilesFromASlowStore(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return withOffloadedSeasons(seed, []int{1}, func(r *rig) {
			m := r.Any()
			r.Sleep(2 * time.Minute) // for the manifest to come to rest
			had := len(sideFiles(m, ".overview"))
			if had == 0 {
				r.World.Failf("there is no overview to lose")
			}
			r.stores.Fault = sim.StoreSlow
			r.restartAll(func(*sim.Machine) {
				for _, path := range slices.Concat(sideFiles(m, ".side"), sideFiles(m, ".overview")) {
					r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
				}
			})
			r.Await(15*time.Minute, r.hasSideFiles)
			r.Await(time.Minute, func() error {
				if len(sideFiles(m, ".overview")) == 0 {
					return fmt.Errorf("none of %d overviews is back", had)
				}
				return nil
			})
		})
	})
}
