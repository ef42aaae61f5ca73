package promises

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

// striping in a seed gives a cluster two or three cells.
const striping = 1 << 55

func withCells(size shape, seed uint64) shape {
	size.nodes, size.groups, size.domains, size.placeBy = []int{12, 18}[seed%2], 6, []int{3, 0}[seed/2%2], "turbine"
	return size
}

// inCells counts the cells that have some nodes.
func inCells(t *cluster.Topology, nodes []cluster.NodeID) int {
	cells := map[int]bool{}
	for _, n := range nodes {
		cells[placement.CellOfNode(t, n)] = true
	}
	return len(cells)
}

// watchStripes counts the slices that come to lie by a stripe.
func (r *rig) watchStripes() {
	for seen := map[cluster.FileID]bool{}; ; r.Sleep(time.Second) {
		n := r.nodes[r.Any().Process]
		if n == nil {
			continue
		}
		l := placement.NewLayout(n.Control.Topology())
		for _, g := range l.GroupIDs()[1:] {
			list, _ := n.Home.LocalFiles(g, math.MaxUint64)
			for _, f := range list.Files {
				if !seen[f.Ref.ID] && l.StripeOf(f.Ref, f.Window, f.Extent) != 0 && inCells(l.Topology, f.Ref.Holders) > 1 {
					seen[f.Ref.ID] = true
					r.Counts["striped slices"]++
				}
			}
		}
	}
}

// The other tests' clients, faults and checks, while slices go to their stripes. The dearest run only under SHARDLINE_SEEDS.
func TestStripesUnderFaults(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		quick int
		flags uint64
		run   func(uint64) sim.Result
	}{
		{"ledger", 2, 0, torment},
		{"deletes", 1, 0, tormentDeletes},
		{"spans", 0, spanning, torment},
		{"splits", 0, growing, torment},
		{"transfers", 0, shuffling, torment},
		{"backups", 0, 0, backUpAndRestore},
		{"offloading", 0, 0, offloadWithDeletes},
		{"grid", 0, 0, gridUnderFaults},
		{"aggregates", 0, 0, foldUnderFaults},
	} {
		t.Run(c.name, func(t *testing.T) {
			totals := sim.Seeds(t, c.quick, func(seed uint64) sim.Result { return c.run(seed | striping | c.flags) })
			if totals["seeds"] >= max(2, c.quick) && totals["striped slices"] == 0 {
				t.Errorf("%d runs had no striped slice", totals["seeds"])
			}
		})
	}
}

// storeFourWindows seals some points of each series, before the times that the clients write.
func (r *rig) storeFourWindows(window time.Duration) {
	for _, s := range r.ledger.series {
		var points []point
		for at := -window; at < 3*window; at += window / 8 {
			points = append(points, point{key{s, sim.Epoch.Add(at - 100*window).UnixNano()}, 1})
		}
		r.Must(r.write(r.Any(), points))
	}
	r.sealVia(r.Any())
	r.Sleep(time.Minute)
	r.Await(recoveryLimit, r.settled)
}

// slicesApart counts the live slices that have other holders than their spans. It fails unless the disks are as the lists say.
func (r *rig) slicesApart() (apart int, _ error) {
	if err := r.settled(); err != nil {
		return apart, err
	}
	t := r.topology()
	for _, g := range t.GroupIDs()[1:] {
		files, err := r.nodes[r.leaderOf(g).Process].Home.Files(g)
		if err != nil {
			return apart, err
		}
		for _, f := range files {
			if !f.Live || f.Ref.ID.Kind() != cluster.SliceFile {
				continue
			}
			own := placement.NewHolders(t).Of(g, f.Window)
			if slices.ContainsFunc(f.Ref.Holders, func(n cluster.NodeID) bool { return !slices.Contains(own, n) }) {
				apart++
			}
			for _, m := range r.Machines {
				held := slices.ContainsFunc(r.nodes[m.Process].Store.Held(g, cluster.SliceFile), func(c cluster.FileRef) bool { return c.ID == f.Ref.ID })
				if held != slices.Contains(f.Ref.Holders, m.ID) {
					return apart, fmt.Errorf("%v is listed on %v, and node %d has it: %v", f.Ref.ID, f.Ref.Holders, m.ID, held)
				}
			}
		}
	}
	return apart, nil
}

func TestSlicesGoToTheirStripesOnlyAfterTheRise(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		size := shape{nodes: 18, groups: 6, domains: 3, windows: 1, window: time.Hour, filePoints: 1 << 16, release: cluster.Version7, placeBy: "turbine"}
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			inStripes := func(want bool) func() error {
				return func() error {
					apart, err := r.slicesApart()
					if err == nil && want != (apart > 0) {
						return fmt.Errorf("%d slices lie apart from their spans", apart)
					}
					return err
				}
			}
			r.storeFourWindows(size.window)
			r.hold(true)
			r.roll(r.Machines, 0)
			r.requireVersion(cluster.Version7)
			r.Await(recoveryLimit, inStripes(false))
			r.hold(false)
			r.every(time.Second, r.readSome)
			r.Torment(sim.Plan{For: 10 * time.Second, LoseData: true, Moments: []string{"holder.Pull"}})
			r.stopClients()
			r.requireVersion(cluster.Version8)
			r.Await(recoveryLimit, inStripes(true))
			r.requireService()
		})
	})
}
