package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

var errNoRoom = errors.New("no_room")

// filler adds devices to group 0. Their long labels fill its index with few points.
type filler struct {
	*rig
	next             int
	gateway, another *sim.Machine // the first has a replica of the group, and the second has none
}

func fillingAnIndex(t *testing.T, main func(*filler)) {
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 4, groups: 16, windows: 1} }, func(r *rig) {
			replicas := r.topology().Groups[0].Replicas
			another := slices.IndexFunc(r.Machines, func(m *sim.Machine) bool { return !slices.Contains(replicas, m.ID) })
			main(&filler{rig: r, gateway: r.Machines[replicas[0]-1], another: r.Machines[another]})
		})
	})
}

// add sends a hundred new devices.
func (f *filler) add() error {
	var b batch.Builder
	homes, next := f.topology().Homes(), f.next
	for added := 0; added < 100; next++ {
		if device := series.NewDevice(map[string]string{"id": fmt.Sprint(next, strings.Repeat("x", 1000))}); homes.Of(device) == 0 {
			b.AddColumn(device, "f", []int64{1}, []float64{1}, 0)
			added++
		}
	}
	return f.on(f.gateway, requestLimit, func(ctx context.Context, n *node.Node) error {
		outcomes, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		if err == nil && len(outcomes[0].NoRoom) > 0 {
			return errNoRoom
		}
		if err == nil {
			f.next = next
		}
		return err
	})
}

// fullness is the highest that any process reports.
func (f *filler) fullness() (most float64) {
	for _, registry := range f.registries {
		families, err := registry.Gather()
		f.Must(err)
		for _, family := range families {
			if family.GetName() == "shardline_index_fullness" {
				most = max(most, family.GetMetric()[0].GetGauge().GetValue())
			}
		}
	}
	return most
}

func (f *filler) fillTo(fullness float64) {
	for f.fullness() < fullness {
		f.Must(f.add())
	}
}

func (f *filler) toldOfUnplaced() error {
	return f.on(f.gateway, requestLimit, func(ctx context.Context, n *node.Node) error {
		if problems := strings.Join(n.Status(ctx).Problems, "; "); !strings.Contains(problems, "would overfill the indexes") {
			return fmt.Errorf("the status says only: %s", problems)
		}
		return nil
	})
}

func TestADeadNodeGetsNoNewSeriesRefusedForGood(t *testing.T) {
	t.Parallel()
	fillingAnIndex(t, func(f *filler) {
		f.fillTo(0.76)
		f.another.Kill()
		f.Sleep(f.deadAfter + time.Minute)
		if fullness := f.fullness(); fullness > 0.9 {
			f.World.Failf("the rebuild made an index %.2f full", fullness)
		}
		f.Await(time.Minute, f.toldOfUnplaced)
		f.Must(f.add())
		err := f.add()
		for err == nil {
			err = f.add()
		}
		if !cluster.Is(err, cluster.Overloaded) && !cluster.Is(err, cluster.Unavailable) {
			f.World.Failf("series that fit once the node is back got %v", err)
		}
		f.another.Start()
		f.Await(recoveryLimit, func() error {
			if err = f.add(); errors.Is(err, errNoRoom) {
				f.World.Failf("they were refused as the node came back")
			}
			return err
		})
		f.Await(recoveryLimit, f.settled)
		f.Sleep(15 * time.Second) // a group still expects room for a while after the last move
		for err == nil {
			err = f.add()
		}
		if !errors.Is(err, errNoRoom) {
			f.World.Failf("series that will never fit got %v", err)
		}
	})
}

func TestARemovalThatWouldOverfillAnIndexIsRefused(t *testing.T) {
	t.Parallel()
	fillingAnIndex(t, func(f *filler) {
		f.fillTo(0.76)
		change := func(action admin.NodeAction) error {
			return f.on(f.gateway, requestLimit, func(ctx context.Context, n *node.Node) error {
				return n.ChangeNode(ctx, admin.NodeChange{Name: member(f.another.ID).Name, Action: action})
			})
		}
		if err := change(admin.Drain); !cluster.Is(err, cluster.BadRequest) || !strings.Contains(err.Error(), "overfill") {
			f.World.Failf("the drain of a live node gave %v", err)
		}
		f.another.Kill()
		f.Sleep(f.deadAfter + time.Minute)
		f.Must(change(admin.Drain))
		f.Sleep(time.Minute)
		if err := change(admin.Remove); !errors.Is(err, node.ErrNotDrained) || !strings.Contains(err.Error(), "overfill") || f.fullness() > 0.9 {
			f.World.Failf("the removal of a dead one gave %v, at %.2f", err, f.fullness())
		}
		f.join()
		f.Await(recoveryLimit, func() error { return change(admin.Remove) })
	})
}
