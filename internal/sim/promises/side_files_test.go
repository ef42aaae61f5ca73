package promises

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func sideFiles(m *sim.Machine, suffix string) []string {
	return slices.DeleteFunc(m.Disk.Files(), func(path string) bool { return !strings.HasSuffix(path, suffix) })
}

// wantLevels fails unless the levels alone answer for every series, both fine ones and coarse.
func (r *rig) wantLevels() error {
	r.countSources()
	before := r.Counts["series from levels"]
	for _, step := range []time.Duration{time.Minute, 30 * time.Minute} {
		req := chart.Request{Method: chart.M4, Points: chart.TiledPoints, Grid: true}
		req.Scope = chart.Scope{Selectors: []string{allSeries}, Start: sim.Epoch.UnixNano() - 150*int64(step), End: sim.Epoch.UnixNano(), Timeout: requestLimit}
		for _, m := range r.InService() {
			if _, err := r.checkChart(m, req); err != nil {
				return err
			}
		}
	}
	r.countSources()
	if got, want := r.Counts["series from levels"]-before, 2*len(r.InService())*len(r.ledger.series); got != want {
		return fmt.Errorf("the levels answered for %d series, want %d", got, want)
	}
	return nil
}

func TestSideFilesFollowTheirSlices(t *testing.T) {
	t.Parallel()
	sim.Replay(t, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1} }, func(r *rig) {
			for _, s := range r.ledger.series {
				r.Must(r.store(s, -gridHistory, 10*time.Second, 0))
			}
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			r.Sleep(2 * time.Minute) // for the merges, and for the floor to pass their inputs
			r.Must(r.wantLevels())
			for _, m := range r.Machines {
				if got, want := len(sideFiles(m, ".side")), sliceFiles(m); got != want || len(sideFiles(m, ".overview")) != 1 {
					r.World.Failf("node %d has %d side files for %d slices, and the overviews %v", m.ID, got, want, sideFiles(m, ".overview"))
				}
			}

			// A restart builds nothing again.
			built := r.Counts["files_built"]
			r.restartAll(func(*sim.Machine) {})
			r.Must(r.wantLevels())
			if r.Counts["files_built"] != built {
				r.World.Failf("a restart built %d side files", r.Counts["files_built"]-built)
			}

			// With no sound copy anywhere, charts stay exact, and the levels come back.
			r.restartAll(func(m *sim.Machine) {
				for _, path := range append(sideFiles(m, ".side"), sideFiles(m, ".overview")...) {
					m.Disk.Damage(path)
				}
			})
			r.Await(time.Minute, r.wantLevels)
			if r.Counts["files_damaged"] == 0 {
				r.World.Failf("no damage was noticed")
			}

			// Deleted points leave the summaries too.
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
				_, err := n.Leaders.Delete(ctx, &chart.Deletion{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64}, func(chart.Deleted) {})
				return err
			}))
			r.Await(5*time.Minute, func() error {
				for _, m := range r.Machines {
					if left := append(sideFiles(m, ".side"), sideFiles(m, ".overview")...); len(left) > 0 {
						return fmt.Errorf("node %d still has %v", m.ID, left)
					}
				}
				return nil
			})
		})
	}, 1, 2, 3)
}

func (r *rig) restartAll(meanwhile func(*sim.Machine)) {
	for _, m := range r.Machines {
		m.Kill()
		meanwhile(m)
		m.Start()
	}
	r.Await(time.Minute, r.ready)
	r.Sleep(3 * time.Second)
}

func TestCoarseLevelsAreKeptOnceAndStillCopied(t *testing.T) {
	t.Parallel()
	keepsCoarseLevelsOnce(t, cluster.Version6)
	keepsCoarseLevelsOnce(t, cluster.Version7)
}

func keepsCoarseLevelsOnce(t *testing.T, release cluster.Version) {
	sim.Replay(t, func(seed uint64) sim.Result {
		size := shape{nodes: 3, groups: 1, windows: 12, release: release}
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			if release >= cluster.Version7 {
				// This is too short for spans. The coarse levels of a wide slice are too small a part of its side file.
				r.Must(r.changeRules(r.Any(), admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: 31 * history / 12}}))
			}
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
