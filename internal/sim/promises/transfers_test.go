package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

func placed(t *testing.T, quick int, size shape, main func(*rig)) {
	size.windows = 3
	sim.Seeds(t, quick, func(seed uint64) sim.Result { return simulateShape(seed, func(*sim.World) shape { return size }, main) })
}

var threeGroups = shape{nodes: 3, groups: 3, placeBy: "turbine"}

func (r *rig) placeBy(label string) {
	r.Await(recoveryLimit, func() error {
		return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			_, err := n.PlaceBy(ctx, admin.PlacementChange{Label: label})
			return err
		})
	})
}

func (r *rig) gathered() error {
	if t := r.topology(); t.Gathering() || t.Ended() < t.Version {
		return errors.New("devices are still moving")
	}
	return nil
}

// sendAllTo begins to move all devices to one group.
func (r *rig) sendAllTo(group cluster.GroupID) {
	goal := []cluster.Region{{Group: group}}
	r.Await(recoveryLimit, func() error {
		return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			return n.Control.Edit(ctx, func(t *cluster.Topology) error {
				switch {
				case t.Cells == nil:
					t.Cells = &cluster.Cells{PlaceBy: "farm"}
				case slices.Equal(t.Cells.Placement.Map.Regions, goal):
					return nil
				case t.Gathering() || t.Ended() < t.Version:
					return errors.New("devices are still moving")
				}
				placement.BeginGathering(t, cluster.Map{Label: t.Cells.PlaceBy, Regions: goal})
				return nil
			})
		})
	})
}

func (r *rig) moveAllTo(group cluster.GroupID) {
	r.sendAllTo(group)
	r.Await(recoveryLimit, r.gathered)
}

// awaitCall returns the machine that is next called with a method, a moment after the call has come.
func (r *rig) awaitCall(method string, when func() bool) (called *sim.Machine) {
	for _, m := range r.Machines {
		m.Net.OnCall = func(name string) {
			if name == method && called == nil && when() {
				called = m
			}
		}
	}
	for end := r.World.Now() + time.Minute; called == nil; r.Sleep(time.Millisecond) {
		if r.World.Now() > end {
			r.World.Failf("no node was called with %s", method)
		}
	}
	r.Sleep(r.World.Between(0, 5*time.Millisecond))
	return called
}

// roundSteps each return at that step of the next round, with a machine that takes part in it.
var roundSteps = []struct {
	name  string
	await func(*rig) *sim.Machine
}{
	{"the order", func(r *rig) *sim.Machine { return r.awaitCall("home.Take", always) }},
	{"the first pass", func(r *rig) *sim.Machine { return r.awaitCall("home.Changes", always) }},
	{"the halt", func(r *rig) *sim.Machine { return r.awaitCall("home.Halt", always) }},
	{"the last pass", func(r *rig) *sim.Machine { r.awaitCall("home.Halt", always); return r.awaitCall("home.Take", always) }},
	{"the commit", func(r *rig) *sim.Machine {
		r.awaitCall("home.Halt", always)
		r.Sleep(r.World.Between(0, 40*time.Millisecond))
		return r.leaderOf(cluster.ControlGroup)
	}},
	{"the settling", func(r *rig) *sim.Machine {
		before := r.topology().Generation()
		return r.awaitCall("home.Settle", func() bool { return r.topology().Generation() > before })
	}},
}

func always() bool { return true }

func TestACrashAtEachStepOfATransferLosesNothing(t *testing.T) {
	t.Parallel()
	crashes := map[string]func(*rig, *sim.Machine){
		"crash":     func(r *rig, m *sim.Machine) { m.Kill(); m.Disk.LosePower() },
		"power cut": (*rig).cutPower,
	}
	for _, step := range roundSteps {
		for name, crash := range crashes {
			t.Run(name+" at "+step.name, func(t *testing.T) {
				placed(t, 2, shape{nodes: 5, groups: 3, placeBy: "turbine"}, func(r *rig) {
					r.every(100*time.Millisecond, r.writeSome)
					r.every(300*time.Millisecond, r.readSome)
					r.every(time.Minute, r.exportSlowly)
					r.Sleep(2 * time.Second)
					r.sendAllTo(1)
					victim := step.await(r)
					crash(r, victim)
					r.Await(15*time.Second, func() error { return r.writeAll(r.other(victim), otherSeries(12), 0) })
					victim.Start()
					r.Await(recoveryLimit, r.gathered)
					r.stopClients()
					r.Await(recoveryLimit, r.settled)
					r.requireService()
				})
			})
		}
	}
}

func TestAnOverrideAtEachStepOfATransferLosesNoDevice(t *testing.T) {
	t.Parallel()
	for _, step := range roundSteps {
		t.Run(step.name, func(t *testing.T) {
			placed(t, 2, threeGroups, func(r *rig) {
				r.writeFor(2 * time.Second)
				r.Sleep(30 * time.Second) // every point has all its copies
				r.sendAllTo(1)
				step.await(r)
				r.overrideTwoLost()
				r.Must(r.read(r.Any(), r.Any(), 0))
				r.Await(recoveryLimit, r.gathered)
				r.Await(recoveryLimit, r.settled)
				r.requireService()
			})
		})
	}
}

// The taker's only surviving replica has a disk from before the transfer, and the giver has erased the devices.
func TestAnOldHeirOfATakerKeepsTheHistoryOfItsDevices(t *testing.T) {
	t.Parallel()
	placed(t, 2, shape{nodes: 6, groups: 2, placeBy: "turbine"}, func(r *rig) {
		r.moveAllTo(0)
		r.writeFor(time.Second)
		r.Sleep(time.Minute)
		replicas := r.topology().Groups[1].Replicas
		heir := r.Machines[replicas[0]-1]
		old := heir.Disk.Copy()
		r.moveAllTo(1)
		r.Sleep(200 * time.Millisecond)
		heir.Kill()
		lost := []*sim.Machine{r.Machines[replicas[1]-1], r.Machines[replicas[2]-1]}
		for _, m := range lost {
			m.Retire()
		}
		heir.Disk = old
		heir.Start()
		r.Sleep(2 * time.Second)
		r.Await(recoveryLimit, func() error { _, err := r.override(r.other(heir), lost...); return err })
		r.Await(recoveryLimit, func() error { return r.read(r.Any(), r.Any(), 0) })
	})
}

// otherSeries are of devices that the ledger does not know.
func otherSeries(devices int) (names []series.Series) {
	for i := range devices {
		names = append(names, series.Series{Name: "other", Device: series.NewDevice(map[string]string{"farm": fmt.Sprint(i % 8), "id": fmt.Sprint(i)})})
	}
	return names
}

func TestTurningOnALabelFailsNoRequest(t *testing.T) {
	t.Parallel()
	placed(t, 1, shape{nodes: 12, domains: 3, groups: 8}, func(r *rig) {
		names := otherSeries(64)
		for age := range 3 {
			r.Must(r.writeAll(r.Any(), names, int(history.Seconds())*age/3+1))
		}
		r.every(100*time.Millisecond, r.prompt("a write", func() error { return r.write(r.Any(), r.newPoints()) }))
		r.every(300*time.Millisecond, r.prompt("a read", func() error { return r.read(r.Any(), r.Any(), r.World.Between(0, 300*time.Millisecond)) }))
		r.every(5*time.Second, r.exportSlowly)
		for _, label := range []string{"id", "", "farm"} {
			r.placeBy(label)
			r.Await(recoveryLimit, r.gathered)
			r.Must(r.wantPoints(r.Any(), 3*len(names)))
		}
		r.stopClients()
		top := r.topology()
		for i, s := range names {
			if cell := placement.CellOf(top, top.Homes().Of(s.Device)); placement.CellCount(top) != 2 || cell != placement.CellOf(top, top.Homes().Of(names[i%8].Device)) {
				r.World.Failf("farm %d lies in several of the %d cells", i%8, placement.CellCount(top))
			}
		}
		r.Await(recoveryLimit, r.inCells)
	})
}

// inCells fails unless each group's replicas, and all slices that are no exceptions, lie in its cell. A striped slice must lie on its stripe, with a copy in the cell.
func (r *rig) inCells() error {
	if err := errors.Join(r.gathered(), r.settled()); err != nil {
		return err
	}
	top := r.topology()
	for _, g := range top.GroupIDs()[1:] {
		files, err := r.nodes[r.leaderOf(g).Process].Home.Files(g)
		if err != nil {
			return err
		}
		nodes := top.Groups[g].Replicas
		for _, f := range files {
			excepted := slices.ContainsFunc(top.Exceptions, func(e cluster.Exception) bool {
				return e.Group == g && e.Window == placement.NewHolders(top).Pivot(f.Window)
			})
			if !f.Live || f.Ref.ID.Kind() != cluster.SliceFile || excepted {
				continue
			}
			stripe := placement.NewLayout(top).StripeOf(f.Ref, f.Window, f.Extent)
			if stripe == 0 {
				nodes = slices.Concat(nodes, f.Ref.Holders)
				continue
			}
			want := placement.NewHolders(top).OfStripe(g, f.Window, stripe)
			if !slices.Equal(slices.Sorted(slices.Values(f.Ref.Holders)), slices.Sorted(slices.Values(want))) {
				return fmt.Errorf("slice %s lies on %v, and its stripe on %v", f.Ref.ID, f.Ref.Holders, want)
			}
			if !slices.ContainsFunc(want, func(n cluster.NodeID) bool { return placement.CellOfNode(top, n) == placement.CellOf(top, g) }) {
				return fmt.Errorf("slice %s has no copy in its cell", f.Ref.ID)
			}
		}
		if slices.ContainsFunc(nodes, func(n cluster.NodeID) bool { return placement.CellOfNode(top, n) != placement.CellOf(top, g) }) {
			return fmt.Errorf("group %d lies on %v, and the trios are %v", g, nodes, top.Cells.Trios)
		}
	}
	return nil
}

func TestCellsFollowAClusterThatGrowsAndShrinks(t *testing.T) {
	t.Parallel()
	placed(t, 1, shape{nodes: 11, groups: 16, placeBy: "turbine"}, func(r *rig) {
		r.every(300*time.Millisecond, r.writeSome)
		r.every(2*time.Second, r.readSome)
		r.Must(r.fixGroups(false))
		r.join()
		r.Await(recoveryLimit, r.hasGroups(32))
		r.Await(recoveryLimit, r.inCells)
		op := operator{rig: r, draining: r.Machines[2]}
		r.Await(recoveryLimit, op.finish)
		r.stopClients()
		if r.Await(recoveryLimit, r.settled); placement.CellCount(r.topology()) != 0 {
			r.World.Failf("11 nodes have the trios %v", r.topology().Cells.Trios)
		}
		r.requireService()
	})
}

func TestALargeFarmIsDividedAmongGroups(t *testing.T) {
	t.Parallel()
	placed(t, 2, shape{nodes: 3, groups: 6, placeBy: "site"}, func(r *rig) {
		var names []series.Series
		for i := range 60 {
			names = append(names, series.Series{Name: "other", Device: series.NewDevice(map[string]string{"site": "one", "id": fmt.Sprint(i)})})
		}
		for age := range 100 {
			r.Must(r.writeAll(r.Any(), names, age*age))
		}
		r.sealVia(r.Any())
		r.Await(recoveryLimit, func() error {
			counts := make([]int, 6)
			for _, s := range names {
				counts[r.topology().Homes().Of(s.Device)]++
			}
			if slices.Max(counts) > len(names)/2 {
				return fmt.Errorf("the groups have %v devices", counts)
			}
			return r.gathered()
		})
		r.Must(r.wantPoints(r.Any(), 100*len(names)))
	})
}

func TestAPinnedSnapshotOutlastsTransfers(t *testing.T) {
	t.Parallel()
	placed(t, 4, threeGroups, func(r *rig) {
		r.writeFor(2 * time.Second)
		r.sendAllTo(0)
		roundSteps[r.World.Rand.IntN(len(roundSteps))].await(r)
		var lines []chart.Line
		began, ended := r.World.Now(), r.World.Now()
		m, moved := r.Any(), make(chan struct{})
		wait := r.aside(func() {
			r.Must(r.on(m, time.Hour, func(ctx context.Context, n *node.Node) error {
				scope := &chart.Scope{Exact: r.ledger.series, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
				return n.Query.Export(ctx, scope, func(string) error {
					ended = r.World.Now()
					return m.Process.Wait(ctx, moved, time.Hour)
				}, collect(&lines))
			}))
		})
		for group := range cluster.GroupID(3) {
			r.moveAllTo(group)
			r.writeFor(time.Second)
			r.Sleep(r.homeTuning.FloorDelay)
		}
		m.Process.Do(time.Second, func() { close(moved) })
		wait()
		r.ledger.snapshot(lines, began, ended)
	})
}

func TestAPartThatIsSentAgainGetsItsReceiptAfterATransfer(t *testing.T) {
	t.Parallel()
	sendAgainAfterTransfer(t, 0)
	sendAgainAfterTransfer(t, 20*time.Second)
}

// sendAgainAfterTransfer has receipts last at least so long. With no least life, the transfer may outlast one.
func sendAgainAfterTransfer(t *testing.T, leastLife time.Duration) {
	size := threeGroups
	size.floorDelay = leastLife
	placed(t, 1, size, func(r *rig) {
		r.moveAllTo(0)
		var b batch.Builder
		b.AddColumn(otherSeries(1)[0].Device, "other", []int64{1}, []float64{1}, 0)
		part := b.SplitBy(r.topology().Homes())[0]
		send := func(id uint64) (receipt home.WriteReceipt) {
			request, _ := (&home.WriteHeader{ID: state.WriteID{Low: id}, Points: 1, Generation: part.Generation}).MarshalMsg(nil)
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
				reply, err := n.Control.Router().Network().Call(ctx, r.leaderOf(0).ID, home.WriteMethod, append(request, part.Data...))
				if err == nil {
					_, err = receipt.UnmarshalMsg(reply)
				}
				return err
			}))
			return receipt
		}
		began, first := r.World.Now(), send(1)
		r.moveAllTo(1)
		again := send(1)
		expired := leastLife == 0 && again.Moved && r.World.Now()-began > r.homeTuning.FloorDelay
		if other := send(2); !expired && (again.Moved || again.Outcome.Index != first.Outcome.Index) || !other.Moved {
			r.World.Failf("the part got %+v and then %+v, and another %+v", first, again, other)
		}
	})
}

// A delete has done one group when its sender dies. Whichever way the devices then move, its repeat visits just the others.
func TestAnInterruptedDeleteVisitsEachDeviceOnceAcrossTransfers(t *testing.T) {
	t.Parallel()
	for _, path := range [][]cluster.GroupID{{0}, {1}, {0, 2}, {1, 2, 0}} {
		placed(t, 1, threeGroups, func(r *rig) {
			names, homes := otherSeries(24), r.topology().Homes()
			r.Must(r.writeAll(r.Any(), names, 1))
			deleteIn := func(group cluster.GroupID) (points int64) {
				req := &leaders.DeleteRequest{
					Group: group, ID: state.WriteID{Low: 1}, Selectors: []string{"other"}, Last: math.MaxInt64 - 1, Began: 1, Generation: r.topology().Generation(),
				}
				r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
					reply, err := route.Call(ctx, n.Control.Router(), group, leaders.DeleteMethod, req)
					if err != nil {
						return err
					}
					points = reply.Done.Points
					return n.Control.Cover(ctx, []cluster.Position{reply.Position})
				}))
				return points
			}
			visited := deleteIn(0)
			r.Must(r.writeAll(r.Any(), slices.DeleteFunc(slices.Clone(names), func(s series.Series) bool { return homes.Of(s.Device) != 0 }), 1))
			for _, group := range path {
				r.moveAllTo(group)
				r.cutPower(nil)
				r.Await(recoveryLimit, r.settled)
			}
			if all := deleteIn(0) + deleteIn(1) + deleteIn(2); visited == 0 || visited == all || all != int64(len(names)) {
				r.World.Failf("the delete took %d points at first, and %d in all", visited, all)
			}
			r.Must(r.wantPoints(r.Any(), int(visited)))
		})
	}
}

func TestADryRunCountsEachPointOnceDuringTransfers(t *testing.T) {
	t.Parallel()
	placed(t, 2, threeGroups, func(r *rig) {
		r.Must(r.writeAll(r.Any(), otherSeries(24), 1))
		for range 3 {
			r.every(5*time.Millisecond, func() {
				if done, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{"other"}, DryRun: true}); err != nil || done.Points != 24 {
					r.World.Failf("a dry run counted %+v: %v", done, err)
				}
			})
		}
		for group := range cluster.GroupID(3) {
			r.moveAllTo(group)
		}
		r.stopClients()
	})
}

// The float that changed a series' type is deleted while the copies are made, so no point tells the taker of it.
func TestATransferKeepsTheTypesOfSeries(t *testing.T) {
	t.Parallel()
	placed(t, 1, threeGroups, func(r *rig) {
		r.moveAllTo(0)
		r.requireType("whole", 1, series.Integer)
		r.requireType("mixed", 1, series.Integer)
		r.sendAllTo(1)
		r.awaitCall("home.Changes", always)
		r.Sleep(20 * time.Millisecond)
		r.Must(r.writeAll(r.Any(), []series.Series{{Name: "mixed", Device: series.NewDevice(map[string]string{"id": "1"})}}, 0))
		_, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{"mixed"}, Start: 10, End: math.MaxInt64})
		r.Must(err)
		r.Await(recoveryLimit, r.gathered)
		r.requireType("whole", 2, series.Integer)
		r.requireType("mixed", 2, series.Float)
	})
}

func TestARestoreTakesOverTheBackupsMapAndItsFiles(t *testing.T) {
	t.Parallel()
	restorePlaced(t, false)
}

func TestARestoreWhoseMapIsCalledOffWritesEveryPointAnew(t *testing.T) {
	t.Parallel()
	restorePlaced(t, true)
}

func restorePlaced(t *testing.T, callOff bool) {
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		size := func(*sim.World) shape { return shape{nodes: 3, groups: 3, windows: 2, placeBy: "turbine"} }
		var (
			files  map[string]string
			points int64
		)
		if made := simulateShape(seed, size, func(r *rig) {
			r.moveAllTo(2)
			r.writeAndBackUp()
			files, points = r.storedFiles(), r.countVia(r.Any())
		}); made.Err != nil {
			return made
		}
		return simulateShape(seed, size, func(r *rig) {
			for _, name := range slices.Sorted(maps.Keys(files)) {
				r.storeFile(name, files[name])
			}
			anew := false
			if callOff {
				r.placeBy("id")
				r.Await(recoveryLimit, r.gathered)
				r.placeBy("turbine")
				wait := r.aside(func() { _, _ = r.act(backups.Request{Action: backups.Restore}, time.Minute, ignoreProgress) })
				for r.topology().Cells.KeptFor == 0 {
					r.Sleep(time.Millisecond)
				}
				r.placeBy("id")
				r.cutPower(nil) // so that the restore goes on only when the label is the backup's again
				wait()
				r.Await(recoveryLimit, r.ready)
				r.Await(recoveryLimit, func() error {
					if anew = r.topology().Cells.Placement.Map.Label == "id"; r.topology().Cells.Placement.Waiting > 0 { // the round may have been quicker
						return errors.New("devices are still moving")
					}
					return nil
				})
				r.placeBy("turbine")
			}
			result, err := r.act(backups.Request{Action: backups.Restore}, time.Minute, ignoreProgress)
			r.Must(err)
			if notes := strings.Join(result.Notes, " "); r.countVia(r.Any()) != points || strings.Contains(notes, "anew") != anew {
				r.World.Failf("%d of %d points were restored: %s", r.countVia(r.Any()), points, notes)
			}
			lines, _, err := r.chart(r.Any(), chart.Request{Scope: chart.Scope{Exact: r.ledger.series[:2], End: math.MaxInt64}, Method: chart.LTTB, Points: 9})
			if r.Must(err); len(lines[0].T) == 0 || len(lines[1].T) == 0 {
				r.World.Failf("a series is not at its home: %v", lines)
			}
		})
	})
}

// The survivor's replicas have acted on the end of a round. Its topology is made to lack that, as if it had lagged.
func TestATransferWhoseEndAnOverrideLostIsFinished(t *testing.T) {
	t.Parallel()
	placed(t, 1, threeGroups, func(r *rig) {
		one := otherSeries(1) // so that no later round divides the devices
		r.Must(r.writeAll(r.Any(), one, 1))
		r.sendAllTo((r.topology().Homes().Of(one[0].Device) + 1) % 3)
		r.awaitCall("home.Halt", always)
		open := *r.topology().Cells
		r.Await(recoveryLimit, r.gathered)
		r.awaitCall("home.WeighDevices", always) // the control leader then rests
		r.Sleep(50 * time.Millisecond)
		r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			return n.Control.Edit(ctx, func(t *cluster.Topology) error {
				*t.Cells = open
				return nil
			})
		}))
		r.Sleep(20 * time.Millisecond)
		r.overrideTwoLost()
		r.Await(recoveryLimit, r.gathered)
		r.Await(recoveryLimit, r.settled)
		r.Must(r.writeAll(r.Any(), one, 2))
		r.Must(r.wantPoints(r.Any(), 2))
	})
}

// One farm's series fit in the cluster, and not in the one group that they all come to at first.
func TestTheFullIndexOfACellRefusesNoSeriesForGood(t *testing.T) {
	t.Parallel()
	placed(t, 1, shape{nodes: 1, groups: 64, placeBy: "site"}, func(r *rig) {
		const devices, fields = 120, 50
		for d := range devices {
			var b batch.Builder
			for f := range fields {
				b.AddColumn(series.NewDevice(map[string]string{"site": "one", "id": fmt.Sprint(d)}), fmt.Sprint("f", f), []int64{1}, []float64{1}, 0)
			}
			r.Await(recoveryLimit, func() error {
				return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
					outcomes, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
					if err == nil && len(outcomes[0].NoRoom) > 0 {
						r.World.Failf("device %d found no room", d)
					}
					return err
				})
			})
		}
	})
}
