package promises

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func (f *filler) order(m *sim.Machine, action admin.NodeAction) error {
	return f.on(f.gateway, requestLimit, func(ctx context.Context, n *node.Node) error {
		return n.ChangeNode(ctx, admin.NodeChange{Name: member(m.ID).Name, Action: action})
	})
}

// sleepWithRoom fails if an index gets over nine tenths full meanwhile, unless it was so already.
func (f *filler) sleepWithRoom(d time.Duration) {
	most := max(0.9, f.fullness())
	for end := f.World.Now() + d; f.World.Now() < end; f.Sleep(time.Second / 2) {
		if fullness := f.fullness(); fullness > most {
			f.World.Failf("an index is %.2f full", fullness)
		}
	}
}

// partner is another machine with a replica of the full group.
func (f *filler) partner() *sim.Machine {
	return f.Machines[slices.IndexFunc(f.Machines, func(m *sim.Machine) bool { return m != f.gateway && m != f.another })]
}

func TestAFullGroupsDeadReplicaIsReplacedWithinTheLimit(t *testing.T) {
	t.Parallel()
	fillingAnIndex(t, func(f *filler) {
		f.fillTo(0.76)
		dead := f.partner()
		dead.Kill()
		f.sleepWithRoom(f.deadAfter + time.Minute)
		f.Must(f.add())
		f.Must(f.order(dead, admin.Drain))
		f.join()
		f.sleepWithRoom(time.Minute)
		f.Await(recoveryLimit, func() error { return f.order(dead, admin.Remove) })
		f.sleepWithRoom(time.Minute)
		f.Must(f.add())
	})
}

func TestTwoDrainsAtOnceOverfillNoIndex(t *testing.T) {
	t.Parallel()
	fillingAnIndex(t, func(f *filler) {
		f.fillTo(0.76)
		f.join()
		f.Sleep(time.Minute)
		f.Await(recoveryLimit, f.settled)
		leaving := []*sim.Machine{f.another, f.partner()}
		for _, m := range leaving {
			f.World.Main().Go(func() { _ = f.order(m, admin.Drain) }) // either may be refused
		}
		f.sleepWithRoom(2 * time.Minute)
		if errors.Join(f.order(leaving[0], admin.Remove), f.order(leaving[1], admin.Remove)) == nil {
			f.World.Failf("both were removed")
		}
		f.sleepWithRoom(time.Minute)
		f.Must(f.add())
	})
}

func TestADeadNodeThatReturnsBesideADrainOverfillsNoIndex(t *testing.T) {
	t.Parallel()
	fillingAnIndex(t, func(f *filler) {
		f.fillTo(0.76)
		f.join()
		f.Sleep(time.Minute)
		f.Await(recoveryLimit, f.settled)
		dead := f.partner()
		f.Must(f.order(f.another, admin.Drain))
		dead.Kill()
		f.sleepWithRoom(f.deadAfter + time.Minute)
		f.Must(f.add())
		dead.Start()
		f.sleepWithRoom(time.Minute)
		f.Await(recoveryLimit, func() error { return f.order(f.another, admin.Remove) })
		f.sleepWithRoom(time.Minute)
		f.Must(f.add())
	})
}

func TestAnUnevenlyFullClusterTakesBackItsDeadNode(t *testing.T) {
	t.Parallel()
	fillingAnIndex(t, func(f *filler) {
		f.fillTo(0.95)
		dead := f.partner()
		dead.Kill()
		f.Sleep(f.deadAfter + time.Minute)
		f.Must(f.add())
		dead.Start()
		f.Sleep(time.Minute)
		f.Await(recoveryLimit, f.settled)
		f.Sleep(15 * time.Second)
		f.Must(f.add())
	})
}
