package promises

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// Some groups lose the deletes, and others keep the claims to their IDs.
func TestADeleteThatAnOverrideLostIsNotReportedAsDone(t *testing.T) {
	t.Parallel()
	const ids = 16
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{5}, func(r *rig) {
			var home []*sim.Machine
			topology := r.topologies[0]
			for _, id := range topology.Group(topology.Homes().Lineage(series.NewDevice(map[string]string{"turbine": "T1"}))[0]).Replicas {
				home = append(home, r.Machines[id-1])
			}
			stale, lost := home[0], home[1:]
			gateway := r.Machines[slices.IndexFunc(r.Machines, func(m *sim.Machine) bool { return !slices.Contains(home, m) })]
			erase := func(id string) (done chart.Deleted, err error) {
				err = r.on(gateway, time.Minute, func(ctx context.Context, n *node.Node) (err error) {
					d := &chart.Deletion{ID: id, DryRun: id == "", Selectors: []string{"power"}, Start: math.MinInt64, End: math.MaxInt64}
					if id == "kept" {
						d.Selectors = []string{"wind"}
					}
					done, err = n.Leaders.Delete(ctx, d, nil)
					return err
				})
				return done, err
			}
			r.writeFor(3 * time.Second)
			kept, err := erase("kept")
			r.Must(err)
			r.Sleep(time.Second)
			stale.Kill()
			for id := range ids {
				_, err := erase(fmt.Sprint(id))
				r.Must(err)
			}
			for _, m := range lost {
				m.Retire()
			}
			stale.Start()
			r.Sleep(time.Second)
			_, err = r.override(gateway, lost...)
			r.Must(err)
			if r.topology().OverrideClock == 0 {
				r.World.Failf("the override has left no mark in the topology")
			}

			if again, err := erase("kept"); err != nil || again.Points != kept.Points {
				r.World.Failf("a delete that all groups have kept gives %v and %v, want %v", again, err, kept)
			}
			if back, err := erase(""); back.Points == 0 {
				r.World.Failf("the override has lost no delete: %v", err)
			}
			refused := 0
			for id := range ids {
				again, err := erase(fmt.Sprint(id))
				if cluster.Is(err, cluster.BadRequest) {
					refused++
				} else if left, uncounted := erase(""); err != nil || uncounted != nil || left.Points > 0 {
					r.World.Failf("the lost delete %d gives %v and %v, and leaves %v and %v", id, again, err, left, uncounted)
				}
			}
			keptClaims := slices.ContainsFunc(topology.Groups, func(g cluster.Group) bool { return slices.Contains(g.Replicas, gateway.ID) })
			if keptClaims && refused == 0 {
				r.World.Failf("no ID was refused")
			}
		})
	})
}

// A group that is born with no devices has heard of no delete, and has its parent's term.
func TestADeleteThatNoGroupLostIsRepeatedWhileTheClusterGrows(t *testing.T) {
	t.Parallel()
	repeatDeleteWhileGrowing(t, 3, (*rig).overrideTwoLost)
}

// Transfers rewind a finished delete, and a reign leaps as an override does.
func TestADeleteIsRepeatedAfterAReignWhileDevicesMove(t *testing.T) {
	t.Parallel()
	repeatDeleteWhileGrowing(t, 5, func(r *rig) {
		home := r.topology().Groups[0].Replicas
		away, restarted := r.Machines[home[0]-1], r.Machines[home[1]-1]
		away.Kill()
		putBack(restarted, restarted.Disk)
		r.Sleep(2 * time.Second)
		away.Start()
		r.Await(recoveryLimit, r.ready)
		if len(r.topology().Reigns) == 0 {
			r.World.Failf("no reign has begun")
		}
		r.placeBy("")
		r.Await(recoveryLimit, r.gathered)
		r.World.Main().Go(r.shuffleDevices)
	})
}

func repeatDeleteWhileGrowing(t *testing.T, nodes int, restartGroup func(*rig)) {
	placed(t, 4, shape{nodes: nodes, groups: 1, placeBy: "turbine"}, func(r *rig) {
		erase := func() (done chart.Deleted) {
			r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) (err error) {
				done, err = n.Leaders.Delete(ctx, &chart.Deletion{ID: "a", Selectors: []string{"power"}, End: math.MaxInt64}, nil)
				return err
			}))
			return done
		}
		r.writeFor(3 * time.Second)
		first := erase()
		r.Sleep(time.Second)
		restartGroup(r)
		r.Must(r.fixGroups(false))
		for range 200 {
			if again := erase(); again != first {
				r.World.Failf("the repeat gives %v, want %v", again, first)
			}
			r.Sleep(50 * time.Millisecond)
		}
		if len(r.topology().Groups) == 1 {
			r.World.Failf("no group has split")
		}
	})
}
