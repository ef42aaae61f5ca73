package promises

import (
	"context"
	"errors"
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

// midRun lies inside a run of each series, so a delete from there has to read them.
const midRun = -history * 3 / 7

func (r *rig) offloadAroundMidRun() {
	for _, s := range r.ledger.series {
		r.Must(r.store(s, midRun-1, 2, midRun+2))
	}
	r.offloadHistory()
}

func TestDeletesThatWaitForAStoreHoldUpNoSealAndNoRecentDelete(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.offloadAroundMidRun()
		r.stores.Fault = sim.StoreHangs
		r.restartCold(r.Machines...)
		r.Await(recoveryLimit, r.ready)
		for _, s := range r.ledger.series {
			r.Must(r.write(r.Any(), []point{{key{s, sim.Epoch.Add(r.World.Now()).UnixNano()}, 1}}))
		}
		before, deleted := r.countVia(r.Any()), int64(0)
		deleteFrom := func(start time.Duration, dryRun bool, limit time.Duration) {
			r.Must(r.on(r.Any(), limit, func(ctx context.Context, n *node.Node) error {
				d := &chart.Deletion{Selectors: []string{anySeries}, Start: sim.Epoch.Add(start).UnixNano(), End: math.MaxInt64, DryRun: dryRun}
				done, err := n.Leaders.Delete(ctx, d, nil)
				if !dryRun {
					deleted += done.Points
				}
				return err
			}))
		}
		var waits []func()
		for _, dryRun := range []bool{false, true, true} {
			waits = append(waits, r.aside(func() { deleteFrom(midRun, dryRun, time.Minute) }))
			r.Sleep(time.Second)
		}
		r.Must(r.on(r.Any(), 2*time.Second, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
		deleteFrom(0, false, 3*time.Second)
		if deleted > int64(len(r.ledger.series)) {
			r.World.Failf("the delete of history needed no store")
		}
		r.stores.Fault = sim.StoreWell
		for _, wait := range waits {
			wait()
		}
		if left := r.countVia(r.Any()); left != before-deleted {
			r.World.Failf("%d of %d points are left, and the deletes counted %d", left, before, deleted)
		}
	})
}

func TestSideFilesThatWaitForAStoreHoldUpNoRecentOne(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return withOffloadedSeasons(seed, []int{1}, func(r *rig) {
			m := r.Any()
			isSide := func(path string) bool { return strings.HasSuffix(path, ".side") || strings.HasSuffix(path, ".almanac") }
			m.Kill()
			for _, path := range m.Disk.Files() {
				if isSide(path) {
					r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
				}
			}
			r.stores.Fault = sim.StoreHangs
			m.Start()
			r.Sleep(10 * time.Second)
			r.Must(r.store(r.someSeries(), 0, time.Second, 2*time.Hour))
			r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			r.Await(20*time.Second, func() error {
				if !slices.ContainsFunc(m.Disk.Files(), isSide) {
					return errors.New("the new slice has no side file")
				}
				return nil
			})
		})
	})
}

func TestAPurgeThatWaitsForAStoreHoldsUpNoRecentOne(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.offloadAroundMidRun()
		deleteFrom := func(start time.Duration) {
			_, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{anySeries}, Start: sim.Epoch.Add(start).UnixNano(), End: math.MaxInt64})
			r.Must(err)
		}
		deleteFrom(midRun)
		r.stores.Fault = sim.StoreHangs
		r.restartCold(r.Machines...)
		m, s := r.Machines[0], r.someSeries()
		before := m.Disk.Files()
		r.Must(r.store(s, 0, time.Second, 10*time.Second))
		r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
		r.Sleep(time.Minute) // until nothing is left to merge
		for last := 9 * time.Second; last > 0; last -= time.Second {
			recent := slices.DeleteFunc(m.Disk.Files(), func(path string) bool { return !strings.HasSuffix(path, ".slice") || slices.Contains(before, path) })
			deleteFrom(last)
			r.Await(r.homeTuning.FloorDelay+15*time.Second, func() error {
				if len(recent) == 0 || slices.Contains(m.Disk.Files(), recent[0]) {
					return errors.New("the recent slice has not been rewritten")
				}
				return nil
			})
		}
	})
}

func TestARecallThatWaitsForAStoreHoldsUpNoRemoval(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) sim.Result {
		return simulate(seed&^growing, []int{4}, func(r *rig) {
			r.offloadHistory()
			r.Must(r.store(r.someSeries(), 0, time.Second, time.Minute))
			r.sealVia(r.Any())
			before, leaving := r.countVia(r.Any()), r.Machines[3]
			r.stores.Fault = sim.StoreHangs
			r.Must(r.changeOffload(r.Any(), admin.OffloadChange{Off: true}))
			r.Sleep(5 * time.Second)
			r.Must(r.changeNode(leaving, admin.Drain))
			r.Await(time.Minute, func() error { return r.changeNode(leaving, admin.Remove) })
			leaving.Retire()
			r.stores.Fault = sim.StoreWell
			r.awaitOffload(r.Any())
			r.stores.Fault = sim.StoreHangs
			r.requirePoints(before, "after the recall")
		})
	}
	sim.Seeds(t, 3, run)
	sim.Replay(t, run, 30153)
}

func TestARecallThatWaitsForAStoreHoldsUpNoRepair(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed&^growing, func(*sim.World) shape { return shape{nodes: 4, groups: 1, windows: 2} }, func(r *rig) {
			r.offloadHistory()
			r.Must(r.store(r.someSeries(), 0, time.Second, time.Minute))
			r.sealVia(r.Any())
			r.stores.Fault = sim.StoreHangs
			byOffloaded := map[bool]*cluster.FileRef{}
			list, _ := r.nodes[r.leaderOf(0).Process].Home.LocalFiles(0, math.MaxUint64)
			for _, f := range list.Files {
				byOffloaded[f.Ref.Offloaded()] = f.Ref
			}
			recent := byOffloaded[false]
			taker := r.Machines[slices.IndexFunc(r.Machines, func(m *sim.Machine) bool { return !slices.Contains(recent.Holders, m.ID) })]
			files := r.nodes[taker.Process].Store
			taker.Process.Go(func() { _ = files.Restore(context.Background(), byOffloaded[true], cluster.Copies) })
			r.Sleep(time.Second)
			r.Must(r.on(taker, requestLimit, func(ctx context.Context, _ *node.Node) error { return files.Restore(ctx, recent, 1) }))
		})
	})
}
