package promises

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/repair"
)

func TestDevicesMoveOnlyOnceTheDisksCanTakeTheirCopies(t *testing.T) {
	t.Parallel()
	t.Run("on disks", func(t *testing.T) { waitsForSpace(t, (*rig).writeHistory) })
	t.Run("offloaded", func(t *testing.T) { waitsForSpace(t, (*rig).offloadHistory) })
}

func waitsForSpace(t *testing.T, load func(*rig)) {
	placed(t, 2, shape{nodes: 3, groups: 3}, func(r *rig) {
		r.Must(r.writeAll(r.Any(), otherSeries(24), 1)) // so that every group has points
		load(r)
		r.sealVia(r.Any())
		r.Sleep(time.Minute)
		for _, m := range r.Machines {
			m.Disk.Capacity = m.Disk.Used() + 15<<20 // just under the least reserve
		}
		r.placeBy("farm")
		r.Sleep(30 * time.Second)
		if cells := r.topology().Cells; cells.Round != 0 || !strings.Contains(cells.Failure, "disks lack") {
			r.World.Failf("round %d is under way, and the failure is %q", cells.Round, cells.Failure)
		}
		for _, m := range r.Machines {
			m.Disk.Capacity = 0
		}
		r.Await(recoveryLimit, r.gathered)
		r.requireService()
	})
}

func TestAChangeOfLabelCanBeCalledOff(t *testing.T) {
	t.Parallel()
	for _, former := range []string{"", "id"} {
		placed(t, 2, shape{nodes: 3, groups: 32, placeBy: former}, func(r *rig) {
			names := otherSeries(64)
			r.Must(r.writeAll(r.Any(), names, 1))
			r.every(100*time.Millisecond, r.prompt("a write", func() error { return r.write(r.Any(), r.newPoints()) }))
			r.every(300*time.Millisecond, r.prompt("a read", func() error { return r.read(r.Any(), r.Any(), 0) }))
			r.placeBy("farm")
			before := r.topology().Homes()
			r.awaitCall("home.Take", func() bool { p := r.topology().Cells.Placement; return p.Map.Label == "farm" && p.Waiting < 32 })
			r.placeBy(former)
			r.Await(recoveryLimit, r.gathered)
			for _, s := range names {
				if now := r.topology().Homes().Of(s.Device); now != before.Of(s.Device) {
					r.World.Failf("%v was in group %d, and is in %d", s, before.Of(s.Device), now)
				}
			}
			r.Must(r.wantPoints(r.Any(), len(names)))
			r.announceSplit(r.Any())
			r.Await(recoveryLimit, r.hasGroups(33))
			r.Await(recoveryLimit, r.gathered)
			r.stopClients()
			r.Must(r.wantPoints(r.Any(), len(names)))
		})
	}
}

func TestTheStatusCountsAMovedDeviceOnce(t *testing.T) {
	t.Parallel()
	placed(t, 2, threeGroups, func(r *rig) {
		const devices = 24
		r.Must(r.writeAll(r.Any(), otherSeries(devices), 1))
		r.sealVia(r.Any())
		r.moveAllTo(0)
		r.sealVia(r.Any())
		r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			var series, points int64
			for _, g := range n.Status(ctx).Replicas {
				series, points = series+g.Series, points+g.SealedPoints
			}
			if series != devices || points != devices {
				r.World.Failf("the status has %d series and %d points", series, points)
			}
			return nil
		}))
	})
}

func TestARoundOutlastsAChangeOfTheControlLeader(t *testing.T) {
	t.Parallel()
	placed(t, 3, threeGroups, func(r *rig) {
		r.Must(r.writeAll(r.Any(), otherSeries(24), 1))
		r.sendAllTo(1)
		r.awaitCall("home.Take", always)
		round, runner := r.topology().Cells.Round, r.leaderOf(cluster.ControlGroup)
		runner.Process.Pause()
		for !slices.ContainsFunc(r.Machines, func(m *sim.Machine) bool {
			return m != runner && r.nodes[m.Process].Host.Status(cluster.ControlGroup).Leading
		}) {
			r.Sleep(10 * time.Millisecond)
		}
		r.Sleep(700 * time.Millisecond) // the new leader has looked at the round by then
		runner.Process.Resume()
		if r.Await(recoveryLimit, r.gathered); r.topology().Generation() != round {
			r.World.Failf("round %d has failed", round)
		}
	})
}

func TestATransferWaitsForABurstOfQueriesButNotForAFlood(t *testing.T) {
	t.Parallel()
	const burst = 8 * time.Second
	for _, lasts := range []time.Duration{0, burst, time.Minute} {
		placed(t, 1, threeGroups, func(r *rig) {
			r.Must(r.writeAll(r.Any(), otherSeries(24), 1))
			r.sealVia(r.Any())
			began := r.World.Now()
			for _, m := range r.Machines {
				for range 20 {
					m.Process.Go(func() {
						for r.World.Now() < began+lasts {
							turn, _ := r.nodes[m.Process].Turns.Take(context.Background(), admission.Flow{Class: 1}, m.Process.Now())
							m.Process.Sleep(5 * time.Millisecond)
							turn.Leave()
						}
					})
				}
			}
			r.moveAllTo(1)
			if took := r.World.Now() - began; (took >= burst) != (lasts > 0) || took > 40*time.Second {
				r.World.Failf("beside %v of queries, the devices had moved after %v", lasts, took)
			}
			r.Must(r.wantPoints(r.Any(), 24))
		})
	}
}

// Otherwise exceptions would copy the giver's slices just before they are rewritten, and then be planned anew.
func TestDevicesThatHaveLeftAGroupDoNotWeighOnItsDisks(t *testing.T) {
	t.Parallel()
	placed(t, 2, threeGroups, func(r *rig) {
		weigh := func() (bytes int64) {
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
				w, err := route.Call(ctx, n.Control.Router(), 0, repair.WeighMethod, new(repair.Group))
				for i := 0; err == nil && i < len(w.Bytes); i++ {
					bytes += w.Bytes[i]
				}
				return err
			}))
			return bytes
		}
		names := otherSeries(24)
		r.moveAllTo(0)
		r.Must(r.writeAll(r.Any(), names, 1))
		r.sealVia(r.Any())
		before := weigh()
		r.Await(recoveryLimit, func() error {
			return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
				return n.Control.Edit(ctx, func(t *cluster.Topology) error {
					stays := cluster.Map{Label: t.Cells.PlaceBy, Regions: []cluster.Region{{Group: 1}}}
					key := stays.Key(names[0].Device)
					placement.BeginGathering(t, stays.Give(1, 0, key, key))
					return nil
				})
			})
		})
		r.Await(recoveryLimit, func() error {
			if r.topology().Homes().Of(names[1].Device) != 1 {
				return errors.New("the devices have not moved")
			}
			return nil
		})
		if after := weigh(); after == 0 || after > before/2 {
			r.World.Failf("a group of %d bytes weighs %d when nearly all devices have left it", before, after)
		}
	})
}

// wavering, in a seed that is shuffling, has an operator change the label at any moment.
const wavering = 1 << 41

func TestChangesOfLabelThatAreCalledOffUnderFaults(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(uint64) sim.Result{"ledger": torment, "deletes": tormentDeletes, "backups": backUpAndRestore} {
		t.Run(name, func(t *testing.T) {
			const quick = 6
			totals := sim.Seeds(t, quick, func(seed uint64) sim.Result { return run(seed | shuffling | wavering | seed/2%2*growing) })
			if totals["seeds"] >= quick && totals["changes called off"] == 0 {
				t.Error("no change was called off")
			}
		})
	}
}

func TestADeleteIsRepeatedAfterAReignAndASplit(t *testing.T) {
	t.Parallel()
	const moving = shuffling | growing
	sim.Replay(t, tormentDeletes, 20002|moving|wavering, 20038|moving|wavering, 20010|moving|offloading, 20023|moving|offloading,
		20011|moving, 20027|moving, 20034|moving)
	sim.Replay(t, offloadWithDeletes, 20015|moving, 20019|moving)
}

func (r *rig) waver() {
	for labels := []string{"", "turbine"}; !r.stopping; r.Sleep(r.World.Between(0, time.Second)) {
		_ = r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { // the next try may work
			_, err := n.PlaceBy(ctx, admin.PlacementChange{Label: labels[r.World.Rand.IntN(2)]})
			if n.Control.Topology().CalledOff() {
				r.Counts["changes called off"]++
			}
			return err
		})
	}
}
