package scatter

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/sim"
)

// wedging is nodes of which the first to be called never answers, but for pings.
type wedging struct {
	unobserved

	p       *sim.Process
	wedged  cluster.NodeID
	stalled bool
}

func (*wedging) Withdraw(int32) bool { return false }
func (w *wedging) Stalled()          { w.stalled = true }

func (w *wedging) Request(id cluster.NodeID, _ []int32) func(context.Context) (*Reply, error) {
	if w.wedged == 0 {
		w.wedged = id
	}
	return func(ctx context.Context) (*Reply, error) {
		if id == w.wedged {
			return nil, w.p.Wait(ctx, nil, time.Hour)
		}
		return &Reply{Accept: func(int) error { return nil }}, nil
	}
}

// The work is expected to take so long that it is never late.
func TestWorkLeavesANodeThatStandsStill(t *testing.T) {
	const self = 1
	for _, first := range []cluster.NodeID{self, 2} {
		w := sim.NewWorld(1)
		net, nodes := w.NewNetwork(), &wedging{p: w.Main()}
		var peers *liveness.Table
		for id := cluster.NodeID(3); id >= self; id-- {
			peers = liveness.New(liveness.Config{
				Runtime: nodes.p, Net: net.Attach(id, nodes.p),
				Halted: func(id cluster.NodeID) bool { return id == nodes.wedged },
			})
		}
		err := w.Run(func() {
			ctx, cancel := nodes.p.WithTimeout(context.Background(), 5*time.Second)
			defer cancel()
			tasks := []Task{{Sites: &Sites{Nodes: []cluster.NodeID{first, 3}, Near: 1}, Work: time.Second}}
			err := New(nodes.p, peers).NewSession(nodes).Run(ctx, nodes, tasks)
			if err != nil || nodes.wedged != first || !nodes.stalled {
				w.Failf("with node %d wedged, the round ended with %v, and its giving up its place is %t", nodes.wedged, err, nodes.stalled)
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}
