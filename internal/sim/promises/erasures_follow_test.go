package promises

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// The ledger has none of these devices.
const firstLeftDevice, leftDevices = 100, 8

func secondOfHistory(second int) int64 {
	return sim.Epoch.Add(time.Duration(second)*time.Second - time.Hour).UnixNano()
}

// eraseFields deletes the seconds 0 to 9 of wind, and replaces those of power and the seconds 100 to 109 of pitch.
func (r *rig) eraseFields(m *sim.Machine) {
	d := chart.Deletion{Start: secondOfHistory(0), End: secondOfHistory(10)}
	var rows []chart.Line
	for i := range leftDevices {
		d.Exact = append(d.Exact, series.Series{Name: "wind", Device: device(firstLeftDevice + i)})
		for k, name := range []string{"power", "pitch"} {
			times := []int64{secondOfHistory(100 * k), secondOfHistory(100*k + 9)}
			rows = append(rows, chart.Line{Series: series.Series{Name: name, Device: device(firstLeftDevice + i)}, T: times, V: []float64{1, 1}})
		}
	}
	_, err := r.deleteVia(m, d)
	r.Must(err)
	r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
		_, err := n.Replace(ctx, &chart.Replacement{Next: eachRow(rows)}, 1<<20)
		return err
	}))
}

// postLeft posts a point of each device for a sender that has left. All must be stored, or else all kept out for good.
func (r *rig) postLeft(m *sim.Machine, arrived time.Duration, field string, second int, stored bool) {
	for i := range leftDevices {
		if err := r.tryLeft(m, arrived, firstLeftDevice+i, field, second); stored && err != nil || !stored && !door.IsOvertaken(err) {
			r.World.Failf("second %d of %s of device %d got %v; it should be stored: %v", second, field, i, err, stored)
		}
	}
}

// tryLeft returns what became of one such post.
func (r *rig) tryLeft(m *sim.Machine, arrived time.Duration, of int, field string, second int) (outcome error) {
	var b batch.Builder
	b.AddColumn(device(of), field, []int64{secondOfHistory(second)}, []float64{7}, 0)
	r.Must(r.on(m, time.Minute, func(_ context.Context, n *node.Node) error {
		_, outcome = r.writeInLine(m, n, door.Sender{Arrived: arrived, Left: always}, b.Split(1))
		return nil
	}))
	return outcome
}

func (r *rig) restartAllBut(spared *sim.Machine) {
	r.writeFor(5 * time.Second) // for checkpoints
	for _, m := range r.Machines {
		if m != spared {
			putBack(m, m.Disk)
			r.Await(recoveryLimit, r.ready)
		}
	}
}

func (r *rig) restartInTurnAllBut(spared *sim.Machine) {
	for _, m := range r.Machines {
		if r.writeFor(5 * time.Second); m != spared {
			putBack(m, m.Disk)
			r.Await(recoveryLimit, r.ready)
		}
	}
}

// The gateway is cut off meanwhile, so only the time tells the posts from before the erasures from the corrections.
func TestAnErasureKeepsOutJustTheEarlierPostsThatItNames(t *testing.T) {
	t.Parallel()
	split := func(r *rig, _ *sim.Machine) {
		r.announceSplit(r.Machines[1])
		r.Await(recoveryLimit, r.hasGroups(3))
	}
	for name, c := range map[string]struct {
		release cluster.Version // at which the upgrade is held, if not zero
		event   func(r *rig, gateway *sim.Machine)
	}{
		"restarts":                   {0, (*rig).restartAllBut},
		"restarts in a held upgrade": {cluster.OldestVersion, (*rig).restartInTurnAllBut},
		"a split":                    {0, split},
		"a split in a held upgrade":  {cluster.OldestVersion, split},
		"a move to a new group in a held upgrade": {cluster.OldestVersion, func(r *rig, gateway *sim.Machine) {
			r.moveAllTo(1)
			split(r, gateway)
			r.moveAllTo(2)
		}},
		"a move":                   {0, func(r *rig, _ *sim.Machine) { r.moveAllTo(0) }},
		"a move in a held upgrade": {cluster.OldestVersion, func(r *rig, _ *sim.Machine) { r.moveAllTo(0) }},
		"all of them": {0, func(r *rig, gateway *sim.Machine) {
			r.moveAllTo(1)
			split(r, gateway)
			r.restartAllBut(gateway)
			r.moveAllTo(2)
			r.restartAllBut(gateway)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			placed(t, 3, shape{nodes: 5, groups: 2, release: c.release}, func(r *rig) {
				gateway := r.Machines[0]
				if r.boot = "first"; c.release != 0 {
					r.upgradeUnderHold(r.Machines)
				}
				if gateway.Isolate(); r.World.Chance(0.5) { // it then knows no cut at all
					putBack(gateway, gateway.Disk)
				}
				before := gateway.Process.Now()
				r.eraseFields(r.Machines[1])
				after := gateway.Process.Now()
				r.Network.Heal()
				r.Await(recoveryLimit, r.ready)
				c.event(r, gateway)
				for _, field := range []string{"wind", "power"} {
					r.postLeft(gateway, before, field, 5, false)
					r.postLeft(gateway, before, field, 50, true)
					r.postLeft(gateway, after, field, 6, true)
				}
				r.postLeft(gateway, before, "pitch", 5, true)
			})
		})
	}
}

func TestAnEarlierErasureDropsNoPostWhileAClusterComesBack(t *testing.T) {
	t.Parallel()
	for boot, sinceErasure := range map[string]time.Duration{"first": 0, "second": 2 * time.Minute} {
		t.Run("in the "+boot+" boot", func(t *testing.T) {
			placed(t, 3, shape{nodes: 5, groups: 5}, func(r *rig) {
				gateway := r.Machines[0]
				r.boot = "first"
				r.eraseFields(gateway)
				r.Sleep(sinceErasure)
				for _, m := range r.Machines {
					m.Kill()
				}
				r.boot = boot
				gateway.Start()
				arrived := gateway.Process.Now()
				r.Sleep(30 * time.Second)
				for _, m := range r.Machines[1:] {
					m.Start()
				}
				r.Await(recoveryLimit, r.ready)
				r.postLeft(gateway, arrived, "wind", 5, true)
				r.postLeft(gateway, arrived, "power", 5, true)
			})
		})
	}
}

// The gateway is away during the erasures, and the node that logged some of them stays off.
func TestReplicasDateTheirErasuresAcrossARestart(t *testing.T) {
	t.Parallel()
	placed(t, 3, shape{nodes: 5, groups: 5}, func(r *rig) {
		r.boot = "first"
		gateway := r.Machines[0]
		gateway.Kill()
		began := r.World.Now()
		r.eraseFields(r.Machines[1])
		r.Sleep(3 * time.Second)
		for _, m := range r.Machines[1:] {
			m.Kill()
		}
		gateway.Start()
		after := gateway.Process.Now()
		before := after - (r.World.Now() - began)
		r.Sleep(90 * time.Second)
		for _, m := range r.Machines[1:4] {
			m.Start()
		}
		r.Sleep(10 * time.Second)
		r.postLeft(gateway, before, "wind", 5, false)
		r.postLeft(gateway, after, "wind", 6, true)
	})
}

// All machines reboot, so nobody knows how old the erasures are.
func TestAGatewayRecallsTheErasuresFromBeforeItsRestart(t *testing.T) {
	t.Parallel()
	placed(t, 3, shape{nodes: 5, groups: 5}, func(r *rig) {
		gateway, files := r.Machines[0], vfs.NewMem()
		noting := r.nodes[gateway.Process].Control
		gateway.Process.Go(func() { noting.NoteCuts(context.Background(), files, "cut") })
		r.eraseFields(r.Machines[1])
		r.Sleep(2 * time.Second)
		for _, m := range r.Machines {
			putBack(m, m.Disk)
		}
		r.Await(recoveryLimit, r.ready)
		r.Must(r.on(gateway, time.Minute, func(_ context.Context, n *node.Node) error {
			n.Control.RecallCut(files, "cut")
			return nil
		}))
		r.postLeft(gateway, -time.Minute, "wind", 5, true)
		r.eraseFields(r.Machines[1])
		r.postLeft(gateway, -time.Minute, "wind", 5, false)
	})
}

func TestTheReplicasOfALeaderThatIsGoneKnowWhenItErased(t *testing.T) {
	t.Parallel()
	placed(t, 3, shape{nodes: 5, groups: 5}, func(r *rig) {
		gateway := r.Machines[0]
		before := gateway.Process.Now()
		r.eraseFields(r.Machines[1])
		after := gateway.Process.Now() + 200*time.Millisecond // all have applied the bars by then
		r.Sleep(200 * time.Millisecond)
		r.Machines[1].Kill()
		r.Sleep(2 * time.Second)
		r.postLeft(gateway, before, "power", 5, false)
		r.postLeft(gateway, after, "power", 6, true)
	})
}

// joinedTrips has something happen before a trip of several requests leaves.
type joinedTrips struct {
	*door.Client
	before func()
}

func (j joinedTrips) Send(ctx context.Context, trip *door.Trip) {
	if trip.Requests > 1 {
		j.before()
	}
	j.Client.Send(ctx, trip)
}

// All repeat their points. The last sender leaves, and its device is deleted.
func TestAJoinedPartWhoseGroupSplitsFailsNoSenderThatWaits(t *testing.T) {
	t.Parallel()
	family(t, 3, func(r *rig, names []series.Series) {
		gateway, last := r.Machines[0], len(names)-1
		joined, split := false, false
		wait := r.aside(func() {
			for !joined {
				r.Sleep(time.Millisecond)
			}
			_, err := r.deleteVia(r.Machines[1], chart.Deletion{Exact: names[last:]})
			r.Must(err)
			r.announceSplit(r.Machines[1])
			r.Await(recoveryLimit, r.hasGroups(2))
			split = true
		})
		r.Must(r.on(gateway, time.Minute, func(_ context.Context, n *node.Node) error {
			line := door.NewLine(gateway.Process, 2, memory.Share{Most: 1 << 30}, gateway.Log)
			line.Use(door.Way{Homes: n.Control.WriteHomes, Cluster: joinedTrips{n.Writer, func() {
				for joined = true; !split; {
					gateway.Process.Sleep(time.Millisecond)
				}
			}}})
			return sched.Each(gateway.Process, len(names), len(names), func(i int) error {
				var b batch.Builder
				b.AddColumn(names[i].Device, names[i].Name, []int64{sim.Epoch.UnixNano()}, []float64{1}, 0)
				p := door.Parts(b.Split(1)).Post(door.Sender{Arrived: gateway.Process.Now(), Rested: true, Left: func() bool { return i == last }})
				gateway.Process.Sleep(time.Duration(i) * time.Microsecond)
				if err := line.Write(p); i == last && !door.IsOvertaken(err) || i < last && (err != nil || p.Report.Replays != 1) {
					r.World.Failf("post %d got %v and %+v", i, err, p.Report)
				}
				return nil
			})
		}))
		wait()
	})
}

func (r *rig) upgradeUnderHold(machines []*sim.Machine) {
	r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		return n.Control.Edit(ctx, func(t *cluster.Topology) error {
			t.HoldVersion = true
			return nil
		})
	}))
	r.roll(machines, cluster.NewestVersion)
}

// postInOutage returns what became of a post that waited for a cluster to come back, long after an erasure.
func postInOutage(t *testing.T, wait time.Duration) (outcome error) {
	result := simulateShape(1, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 3, release: cluster.OldestVersion} }, func(r *rig) {
		gateway := r.Machines[0]
		r.eraseFields(gateway)
		r.writeFor(2 * r.homeTuning.FloorDelay)
		r.Sleep(wait)
		for _, m := range r.Machines {
			putBack(m, m.Disk)
		}
		from := door.Sender{Arrived: gateway.Process.Now() - wait, Left: always} // its port opens before its replicas do
		r.Await(recoveryLimit, r.ready)
		var b batch.Builder
		b.AddColumn(device(firstLeftDevice), "yaw", []int64{secondOfHistory(5)}, []float64{7}, 0)
		r.Must(r.on(gateway, time.Minute, func(_ context.Context, n *node.Node) error {
			_, outcome = r.writeInLine(gateway, n, from, b.Split(1))
			return nil
		}))
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return outcome
}

func TestAnOldErasureDropsNoPostOfARestart(t *testing.T) {
	t.Parallel()
	if err := postInOutage(t, time.Second); err != nil {
		t.Error(err)
	}
}

func TestAnOldErasureDropsNoPostOfALongOutage(t *testing.T) {
	t.Parallel()
	if err := postInOutage(t, 20*time.Second); err != nil {
		t.Error(err)
	}
}

// postAcrossRestart returns what became of a post that waited in an upgrade, while other points were erased and all replicas restarted.
func postAcrossRestart(t *testing.T) (outcome error) {
	result := simulateShape(1, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 3, release: cluster.OldestVersion} }, func(r *rig) {
		r.upgradeAllUnderHold()
		gateway := r.Machines[0]
		r.boot = "first"
		r.eraseFields(gateway)
		r.writeFor(2 * r.homeTuning.FloorDelay)
		r.restartCold(r.Machines...)
		r.Await(recoveryLimit, r.ready)
		r.postLeft(gateway, gateway.Process.Now()-time.Hour, "wind", 5, false)
		outcome = r.tryLeft(gateway, gateway.Process.Now()-time.Hour, firstLeftDevice, "yaw", 5) // as at a gateway that has stayed up
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return outcome
}

func TestAnUnrelatedErasureDropsNoPostWhenAllReplicasRestartInAnUpgrade(t *testing.T) {
	t.Parallel()
	if err := postAcrossRestart(t); err != nil {
		t.Error(err)
	}
}

// deleteYawIn does one group's share of a delete, whose ID is always the same.
func (r *rig) deleteYawIn(group cluster.GroupID) {
	r.surely(func(ctx context.Context, n *node.Node) error {
		req := &leaders.DeleteRequest{Group: group, ID: state.WriteID{Low: 1}, Selectors: []string{"yaw"}, First: math.MinInt64, Last: math.MaxInt64}
		_, err := route.Call(ctx, n.Control.Router(), group, leaders.DeleteMethod, req)
		return err
	})
}

// The delete is done in one group, and has not begun in the other.
func TestAfterAMoveAFailedDeleteKeepsOutOnlyThePostsOfTheDevicesThatItErased(t *testing.T) {
	t.Parallel()
	for taker := range cluster.GroupID(2) {
		placed(t, 2, shape{nodes: 3, groups: 2}, func(r *rig) {
			gateway, homes := r.Machines[0], r.topology().Homes()
			arrived := gateway.Process.Now()
			r.Sleep(time.Second)
			r.deleteYawIn(0)
			for second, to := range []cluster.GroupID{taker, 1 - taker} {
				r.moveAllTo(to)
				r.restartAllBut(gateway)
				for i := firstLeftDevice; i < firstLeftDevice+leftDevices; i++ {
					err := r.tryLeft(gateway, arrived, i, "yaw", second)
					if erased := homes.Of(device(i)) == 0; erased && !door.IsOvertaken(err) || !erased && err != nil {
						r.World.Failf("in group %d, device %d got %v; it was erased: %v", to, i, err, erased)
					}
				}
			}
		})
	}
}

// The first try is done in one group, and has not begun in the other.
func TestAfterAMoveTheRepeatOfADeleteKeepsOutNoPostOfADeviceThatWasDone(t *testing.T) {
	t.Parallel()
	for taker := range cluster.GroupID(2) {
		placed(t, 2, shape{nodes: 3, groups: 2}, func(r *rig) {
			gateway, homes := r.Machines[0], r.topology().Homes()
			before := gateway.Process.Now()
			r.Sleep(time.Second)
			r.deleteYawIn(0)
			r.moveAllTo(taker)
			r.Sleep(5 * time.Second)
			between := gateway.Process.Now()
			r.Sleep(time.Second)
			r.deleteYawIn(taker)
			for second := range 2 {
				r.postLeft(gateway, before, "yaw", second, false)
				for i := firstLeftDevice; i < firstLeftDevice+leftDevices; i++ {
					err := r.tryLeft(gateway, between, i, "yaw", second)
					if done := homes.Of(device(i)) == 0; done && err != nil || !done && !door.IsOvertaken(err) {
						r.World.Failf("second %d of device %d got %v; the first try had done it: %v", second, i, err, done)
					}
				}
				r.moveAllTo(1 - taker)
				r.restartAllBut(gateway)
			}
		})
	}
}
