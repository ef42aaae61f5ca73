package promises

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/offload"
)

// writeHistory gives every series points in every window before sim.Epoch, through the ledger.
func (r *rig) writeHistory() {
	for _, s := range r.ledger.series {
		var points []point
		for t := -history; t < 0; t += r.World.Between(10*time.Second, time.Minute).Truncate(time.Second) {
			points = append(points, point{key{s, sim.Epoch.Add(t).UnixNano()}, r.World.Rand.Float64()})
		}
		r.Must(r.write(r.Any(), points))
	}
}

// offloadHistory leaves the nodes with no slice.
func (r *rig) offloadHistory() {
	r.writeHistory()
	r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
	if o := r.awaitOffload(r.Any()); o.Files == 0 {
		r.World.Failf("nothing was offloaded")
	}
	r.Must(r.hasNoSlices())
}

func (r *rig) hasNoSlices() error {
	for _, m := range r.InService() {
		for _, path := range m.Disk.Files() {
			if strings.HasSuffix(path, ".slice") {
				return fmt.Errorf("node %d has %s", m.ID, path)
			}
		}
	}
	return nil
}

// restartCold empties the caches of some machines.
func (r *rig) restartCold(machines ...*sim.Machine) {
	for _, m := range machines {
		m.Kill()
		m.Start()
	}
	r.Sleep(10 * time.Second)
}

// requireHistory reads every point, with nothing cached.
func (r *rig) requireHistory() {
	r.restartCold(r.InService()...)
	r.Await(recoveryLimit, r.ready)
	r.Must(r.read(r.Any(), r.Any(), 0))
}

func withOffloadedHistory(t *testing.T, main func(*rig)) {
	t.Helper()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{3, 4}, func(r *rig) {
			r.offloadHistory()
			main(r)
		})
	})
}

func TestAStoreInTroubleHoldsUpNoLiveWriteAndNoRecentChart(t *testing.T) {
	t.Parallel()
	for _, fault := range []sim.StoreFault{sim.StoreSlow, sim.StoreDown, sim.StoreHangs, sim.StoreRefuses, sim.StoreLies} {
		t.Run(string(fault), func(t *testing.T) {
			withOffloadedHistory(t, func(r *rig) {
				w := r.World
				r.restartCold(r.Machines...)
				r.Await(recoveryLimit, r.settled)
				r.stores.Fault = fault
				for range 12 {
					r.every(200*time.Millisecond, r.readSome)
					r.every(200*time.Millisecond, func() {
						_ = r.write(r.Any(), []point{{key{r.someSeries(), sim.Epoch.Add(-w.Between(0, history)).UnixNano()}, 1}})
					})
				}
				quick := func(name string, request func() error) {
					r.every(100*time.Millisecond, func() {
						began := w.Now()
						if err := request(); err != nil || w.Now()-began > 500*time.Millisecond {
							w.Failf("%s took %v: %v", name, w.Now()-began, err)
						}
					})
				}
				quick("a live write", func() error {
					return r.write(r.Any(), []point{{key{r.someSeries(), sim.Epoch.Add(w.Now() - time.Second).UnixNano()}, 1}})
				})
				quick("a recent chart", func() error {
					scope := chart.Scope{Selectors: []string{allSeries}, Start: sim.Epoch.UnixNano(), End: math.MaxInt64, Timeout: requestLimit}
					_, _, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 10})
					return err
				})
				r.Sleep(20 * time.Second)
				r.stopClients()
				r.stores.Fault = sim.StoreWell
				r.requireService()
			})
		})
	}
}

func TestAChartWithoutTheStoreNamesAllOffloadedRanges(t *testing.T) {
	t.Parallel()
	for _, fault := range []sim.StoreFault{sim.StoreDown, sim.StoreHangs} {
		withOffloadedHistory(t, func(r *rig) {
			for _, s := range r.ledger.series {
				r.Must(r.write(r.Any(), []point{{key{s, sim.Epoch.Add(r.World.Now()).UnixNano()}, 1}}))
			}
			r.stores.Fault = fault // first, or the building of side files would fill the caches again
			r.restartCold(r.Machines...)
			scope := chart.Scope{Selectors: []string{allSeries}, Start: sim.Epoch.Add(-history).UnixNano(), End: sim.Epoch.Add(history).UnixNano(), Timeout: requestLimit}
			for _, req := range []chart.Request{
				{Scope: scope, Method: chart.LTTB, Points: 20},
				{Scope: scope, Method: chart.LTTBTime, Points: 20},
				{Scope: scope, Method: chart.M4, Points: 28}, // seven columns cut the windows of every seed
				{Scope: scope, Method: chart.M4, Points: 20},
			} {
				lines, _, err := r.chart(r.Any(), req)
				column := (scope.End - scope.Start) / int64(req.Points/4)
				if err == nil && req.Method == chart.M4 && column%r.topology().SliceNanos == 0 { // it reads no run that lies within one column
					r.stores.Fault = ""
					r.Sleep(20 * time.Second)
					raw, _, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 1 << 16})
					if err != nil || !slices.EqualFunc(lines, r.expected(req, raw), sameLine) {
						r.World.Failf("%s: the chart is not that of the raw points: %v", fault, err)
					}
					return
				}
				if !cluster.Is(err, cluster.Unavailable) {
					r.World.Failf("%s, %v: got %v", fault, req.Method, err)
				}
				gaps := cluster.AsError(err).Unreachable
				for _, s := range r.ledger.slots {
					named := slices.ContainsFunc(gaps, func(g cluster.Gap) bool { return g.Series == s.series.String() && g.Start <= s.t && s.t < g.End })
					if !named && s.t < sim.Epoch.UnixNano() {
						r.World.Failf("%s, %v: %v is not in %v", fault, req.Method, s, gaps)
					}
				}
			}
		})
	}
}

func TestALostOrNewNodeCopiesNoOffloadedPoint(t *testing.T) {
	t.Parallel()
	withOffloadedHistory(t, func(r *rig) {
		r.Await(recoveryLimit, r.hasSideFiles)
		r.stores.Around = func(m *sim.Machine, call string) {
			if call == "ReadAt" || call == "Put" {
				r.World.Failf("node %d calls %s", m.ID, call)
			}
		}
		emptied := r.Any()
		emptied.Kill()
		emptied.Disk = r.World.NewDisk()
		emptied.Start()
		r.Await(recoveryLimit, r.settled)
		op := operator{rig: r, joining: true, draining: r.Any()}
		op.awaitRecovery()
		op.joining = true
		op.awaitRecovery()
		r.Await(recoveryLimit, r.hasSideFiles)
		r.Any().Retire()
		r.Await(recoveryLimit, r.settled)
		r.Must(r.hasNoSlices())
		r.stores.Around = nil
		r.requireService()
	})
}

func TestAnExportOutlastsTheOffloadingOfItsPoints(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.writeHistory()
		r.Sleep(time.Minute)
		var lines []chart.Line
		m, began, take := r.Any(), r.World.Now(), collect(&lines)
		wait := r.aside(func() {
			r.Must(r.on(m, 10*time.Minute, func(ctx context.Context, n *node.Node) error {
				scope := &chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
				return n.Query.Export(ctx, scope, func(string) error { return nil }, func(s series.Series, t []int64, v []float64) error {
					_ = sched.Sleep(ctx, m.Process, 20*time.Second)
					return take(s, t, v)
				})
			}))
		})
		r.Sleep(time.Second)
		r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
		wait()
		r.Must(r.hasNoSlices())
		r.ledger.snapshot(lines, began, began+time.Second)
	})
}

func TestABackupOfOffloadedPointsNeedsNoOtherStoreAndItsClusterTouchesNone(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		var (
			stored map[string]string
			want   []chart.Line
		)
		export := func(r *rig) (lines []chart.Line) {
			r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
				return n.Query.Export(ctx, &chart.Scope{Start: math.MinInt64, End: math.MaxInt64}, func(string) error { return nil }, collect(&lines))
			}))
			return lines
		}
		size := func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 3} }
		source := simulateShape(seed, size, func(r *rig) {
			r.offloadHistory()
			r.mustHaveProblems(backups.Create, 0)
			stored, want = r.storedFiles(), export(r)
		})
		if source.Err != nil {
			return source
		}
		return simulateShape(seed+1000, size, func(r *rig) {
			place := func(prefix string) {
				for _, name := range slices.Sorted(maps.Keys(stored)) {
					if strings.HasPrefix(name, prefix) {
						r.storeFile(name, stored[name])
					}
				}
			}
			place("/backups")
			r.mustHaveProblems(backups.Restore, 0)
			if !slices.EqualFunc(export(r), want, samePoints) {
				r.World.Failf("the restored cluster differs from its source")
			}
			place("/cold")
			theirs := r.objects()
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitOffload(r.Any())
			r.deleteAllVia(r.Any())
			r.Sleep(sweepLimit)
			if !slices.Equal(r.objects(), theirs) {
				r.World.Failf("the store has %q, want the source's %q", r.objects(), theirs)
			}
		})
	})
}

func TestAnObjectOutlastsItsPointsByTheDelayWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	withOffloadedHistory(t, func(r *rig) {
		const delay = 4 * time.Minute
		r.Must(r.changeOffload(r.Any(), admin.OffloadChange{DeleteAfter: new(delay)}))
		r.Await(sweepLimit, r.swept)
		r.Sleep(r.World.Between(delay/8, delay/3)) // into the rest between two sweeps
		before := r.objects()
		r.deleteAllVia(r.Any())
		for range 6 {
			r.Sleep(delay / 6)
			for _, m := range r.Machines {
				m.Process.Skew += 24 * time.Hour
			}
		}
		r.requireObjects(before)
		r.Await(sweepLimit, r.storeIsEmpty)
	})
}

func TestOneWrongClockMovesNoSlice(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.offloadHistory()
			wrong, year := r.leaderOf(0), 365*24*time.Hour
			wrong.Process.Skew = -year
			r.Sleep(3 * time.Minute)
			r.Must(r.hasNoSlices())
			other := r.Machines[int(wrong.ID)%len(r.Machines)]
			other.Kill()
			r.Sleep(3 * time.Minute)
			r.Must(r.hasNoSlices())

			wrong.Process.Skew = 0
			other.Start()
			r.Await(recoveryLimit, r.ready)
			r.Must(r.changeOffload(r.Any(), admin.OffloadChange{After: new(30 * 24 * time.Hour)}))
			r.awaitOffload(r.Any())
			wrong = r.leaderOf(0)
			wrong.Process.Skew = year
			r.Sleep(3 * time.Minute)
			if o := r.awaitOffload(wrong); o.Files > 0 {
				r.World.Failf("%d recent slices are offloaded", o.Files)
			}
		})
	})
}

func (r *rig) requireObjects(want []string) {
	for _, path := range want {
		if !slices.Contains(r.objects(), path) {
			r.World.Failf("%s is gone", path)
		}
	}
}

func (r *rig) storeIsEmpty() error {
	r.Sleep(time.Second)
	if left := r.objects(); len(left) > 0 {
		return fmt.Errorf("the store has %q", left)
	}
	return nil
}

// Each seed has a node lose its power before or after another of the calls that change the store, or that check an upload.
func TestACrashAtAnyStepOfOffloadingLosesNothing(t *testing.T) {
	t.Parallel()
	const steps = 64
	totals := sim.Seeds(t, steps, func(step uint64) sim.Result {
		return simulateShape(2, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1, filePoints: 1 << 20} }, func(r *rig) {
			r.writeHistory()
			var calls uint64
			r.stores.Around = func(m *sim.Machine, call string) {
				if call == "Get" || call == "List" {
					return
				}
				if calls++; calls == step {
					r.Counts["crashes at "+call]++
					r.World.Main().Go(func() {
						m.Kill()
						m.Disk.LosePower()
						r.backups.LosePower()
						m.Start()
					})
					m.Process.Sleep(time.Second)
				}
			}
			r.inTheStoreAndBack(func() {})
			r.stores.Around = nil
			r.Must(r.storeIsEmpty())
			r.requireHistory()
			if calls < step {
				r.Counts["runs with no crash"]++
			}
		})
	})
	if totals["seeds"] >= steps && totals["runs with no crash"] == 0 {
		t.Error("there are more steps than the test tries")
	}
}

func TestNeitherACopyOfAClusterNorItsOriginalDeletesWhatTheOtherNeeds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 3, func(r *rig) {
			r.offloadHistory()
			s, before := &site{rig: r}, r.objects()
			copies := s.copyOf(r.Machines...)
			s.awaitCopy(copies)
			r.Sleep(10 * time.Second)
			if err := r.changeOffload(copies[0], offloadTo(coldStore)); !cluster.Is(err, cluster.BadRequest) {
				r.World.Failf("the copy was given the store: %v", err)
			}
			eraser, keepers := copies[0], r.Machines
			if seed%2 == 0 {
				eraser, keepers = r.Any(), copies
			}
			r.deleteAllVia(eraser)
			r.Sleep(4 * offload.LeastDeleteAfter)
			r.requireObjects(before)
			r.Must(r.read(keepers[0], keepers[1], 0))

			// Once the copy has its own points, the original can have the store to itself.
			r.Must(r.changeOffload(copies[0], admin.OffloadChange{Off: true}))
			r.awaitOffload(copies[0])
			r.Must(r.changeOffload(r.Any(), admin.OffloadChange{TakeOver: true}))
			r.deleteAllVia(r.Any())
			r.Await(sweepLimit, r.storeIsEmpty)
			if seed%2 == 0 {
				r.Must(r.read(copies[0], copies[1], 0))
			}
		})
	})
}

// Nothing tells such a copy from the original, but for the token.
func TestAnOldCopyAtTheSameAddressesDeletesNothing(t *testing.T) {
	t.Parallel()
	withOffloadedHistory(t, func(r *rig) {
		swap := r.copyDisks()
		r.Sleep(2 * offload.LeastDeleteAfter)
		r.Must(r.changeOffload(r.Any(), offloadTo(coldStore))) // which renews the token
		before := r.objects()
		swap()
		r.deleteAllVia(r.Any())
		r.Sleep(4 * offload.LeastDeleteAfter)
		r.requireObjects(before)
		swap()
		r.requireHistory()
	})
}

func TestAnOverrideFromADiskOlderThanTheOffloadLosesNoOffloadedPoint(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 6, groups: 1, windows: 3} }, func(r *rig) {
			r.homeTuning.FloorDelay = 2 * time.Minute // so that copies of the state are rare
			r.restartCold(r.Machines...)
			r.writeHistory()
			r.Sleep(4 * time.Minute)
			var replicas []*sim.Machine
			for _, id := range r.topology().Groups[0].Replicas {
				replicas = append(replicas, r.Machines[id-1])
			}
			heir, old := replicas[0], replicas[0].Disk.Copy()
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.Await(recoveryLimit, r.hasNoSlices)
			replicas[1].Retire()
			replicas[2].Retire()
			heir.Kill()
			heir.Disk = old
			heir.Start()
			r.Await(recoveryLimit, func() error {
				_, err := r.override(heir, replicas[1:]...)
				return err
			})
			r.Await(recoveryLimit, r.settled)
			r.Sleep(3 * offload.LeastDeleteAfter)
			r.requireService()
		})
	})
}

func TestAStoreThatIsNotMountedTakesNoSlice(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
		r.Must(r.backups.Mount(r.World.Main()).RemoveAll("/cold"))
		r.writeHistory()
		r.Sleep(time.Minute)
		r.Must(r.storeIsEmpty())
		if err := r.settled(); err == nil || !strings.Contains(err.Error(), "mounted") {
			r.World.Failf("the status is %v", err)
		}
		if err := r.changeOffload(r.Any(), offloadTo(coldStore)); !cluster.Is(err, cluster.BadRequest) {
			r.World.Failf("the same command again got %v", err)
		}
		r.Must(r.changeOffload(r.Any(), admin.OffloadChange{TakeOver: true}))
		r.awaitOffload(r.Any())
		r.requireHistory()
	})
}

func TestTheStatusNamesALostObjectThatNobodyHasRead(t *testing.T) {
	t.Parallel()
	withOffloadedHistory(t, func(r *rig) {
		r.Await(sweepLimit, r.swept)
		path := r.objects()[0]
		data := r.storedFiles()[path]
		r.Must(r.backups.Mount(r.World.Main()).Remove(path))
		r.Sleep(offload.LeastDeleteAfter)
		if err := r.settled(); err == nil || !strings.Contains(err.Error(), strings.TrimPrefix(path, "/cold/")) {
			r.World.Failf("the status is %v", err)
		}
		r.storeFile(path, data)
		r.Await(sweepLimit, r.settled)
	})
}

func TestANodeBecomesReadyWhileUploadsHang(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
		r.stores.Fault = sim.StoreHangs
		r.writeHistory()
		r.Sleep(time.Minute)
		for _, m := range r.Machines {
			r.restartCold(m)
			r.Must(r.ready())
		}
	})
}

// The leader has told a holder to drop its copies, and the slices come back before the holder acts on that.
func TestSlicesThatComeBackAtOnceKeepTheirCopies(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) sim.Result {
		return simulate(seed, []int{1, 3}, func(r *rig) {
			r.writeHistory()
			r.Sleep(time.Minute)
			for range 10 {
				r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
				r.Sleep(r.World.Between(0, 3*requestLimit))
				r.Must(r.changeOffload(r.Any(), admin.OffloadChange{Off: true}))
				r.Sleep(r.World.Between(0, requestLimit))
			}
			r.awaitOffload(r.Any())
			r.Await(recoveryLimit, r.settled)
			r.stores.Fault = sim.StoreDown
			r.requireHistory()
		})
	}
	sim.Seeds(t, 6, run)
	sim.Replay(t, run, 20013, 20017)
}

func TestAStoreThatSomeNodeDoesNotShareIsRefused(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.backups = r.World.NewDisk()
		r.restartCold(r.Any())
		if err := r.changeOffload(r.Any(), offloadTo(coldStore)); !cluster.Is(err, cluster.BadRequest) || r.topology().Offload != nil {
			r.World.Failf("got %v", err)
		}
	})
}

func TestAStoreThatSpoilsUploadsIsNotBelieved(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
		r.stores.Fault = sim.StoreSpoils
		r.offloadHistory()
		r.requireHistory()
	})
}

// The job's first objects lie in the store for longer than the delay, while no group names them yet.
func TestTheObjectsOfALongUploadStay(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 30} }, func(r *rig) {
			r.writeHistory()
			r.Sleep(time.Minute)
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.stores.Around = func(m *sim.Machine, call string) {
				if call == "Put" {
					m.Process.Sleep(12 * time.Second)
				}
			}
			r.Sleep(4 * time.Minute)
			r.awaitOffload(r.Any())
			r.requireHistory()
		})
	})
}

// The only device moves, so the child has nothing to rewrite.
func TestAChildKeepsTheObjectsThatItsParentHasDropped(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 2} }, func(r *rig) {
			moving := slices.IndexFunc(r.ledger.series, func(s series.Series) bool { return cluster.HomeOf(s.Device, 2) == 1 })
			r.Must(r.write(r.Any(), []point{{key{r.ledger.series[moving], sim.Epoch.Add(-history).UnixNano()}, 1}}))
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitOffload(r.Any())
			r.Must(r.fixGroups(false))
			r.awaitSplit()
			r.Must(r.fixGroups(true))
			r.Sleep(sweepLimit)
			r.requireHistory()
		})
	})
}

func TestCopiesGoWhileMoreSlicesKeepBeingOffloaded(t *testing.T) {
	t.Parallel()
	dropsCopiesWhileOffloading(t, shape{nodes: 3, groups: 1, windows: 400, release: cluster.Version6})
	dropsCopiesWhileOffloading(t, shape{nodes: 3, groups: 1, windows: 400 * cluster.WidestSpan}) // no two points share a span
}

func dropsCopiesWhileOffloading(t *testing.T, size shape) {
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			r.homeTuning.FloorDelay = time.Minute
			r.restartCold(r.Machines...)
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			for at := -history; at < 0; at += history / 400 {
				r.Must(r.write(r.Any(), []point{{key{r.someSeries(), sim.Epoch.Add(at).UnixNano()}, 1}}))
				r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
				r.Sleep(500 * time.Millisecond)
				if kept := strings.Count(strings.Join(r.Any().Disk.Files(), " "), ".slice"); kept > 150 {
					r.World.Failf("with %+v, a node has %d slices", size, kept)
				}
			}
		})
	})
}

func TestANodeThatIsStartingMayBeAskedForOffloadedPoints(t *testing.T) {
	t.Parallel()
	withOffloadedHistory(t, func(r *rig) {
		asker := r.Machines[r.topology().Groups[0].Replicas[0]-1]
		starter := r.Machines[int(asker.ID)%len(r.Machines)]
		ref := cluster.FileRef{Size: 1, Holders: []cluster.NodeID{starter.ID}, Object: &cluster.Object{Store: r.topology().Offload.To}}
		r.every(5*time.Millisecond, func() {
			_ = r.on(asker, 20*time.Millisecond, func(ctx context.Context, n *node.Node) error {
				_, err := n.Store.Points(ctx, []cluster.FileRef{ref}, []manifest.Probe{{}})
				return err
			})
		})
		starter.Disk.MaxSync = 200 * time.Millisecond
		r.restartCold(starter)
		starter.Disk.MaxSync = time.Millisecond
		r.stopClients()
		r.Await(recoveryLimit, r.ready)
		r.requireService()
	})
}

// The sweeper adds entries to the store's ledger too, at any moment.
func TestAChangeOfOffloadingOutlastsAnotherEntryInTheLedger(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{1, 3}, func(r *rig) {
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.Must(sched.Each(r.World.Main(), 2, 2, func(int) error { return r.changeOffload(r.Any(), offloadTo(coldStore)) }))
		})
	})
}
