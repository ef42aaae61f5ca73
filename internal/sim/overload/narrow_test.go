package overload

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// narrow is a node's network. It loses the large requests and messages to and from rig.narrowed, as a link with too
// small an MTU does. A real connection would also hold up the small ones behind them.
type narrow struct {
	*sim.Endpoint
	process *sim.Process
	rig     *rig
}

func (n narrow) loses(to cluster.NodeID, message []byte) bool {
	return len(message) > 1500 && to != n.Self() && (to == n.rig.narrowed || n.Self() == n.rig.narrowed)
}

func (n narrow) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	if n.loses(to, request) {
		return nil, n.process.Wait(ctx, sched.NewSignal(), sched.Forever)
	}
	return n.Endpoint.Call(ctx, to, method, request)
}

func (n narrow) Send(to cluster.NodeID, lane string, message []byte) {
	if !n.loses(to, message) {
		n.Endpoint.Send(to, lane, message)
	}
}

func TestALeaderThatLosesLargePacketsGivesWay(t *testing.T) {
	expectBug(t, "large_packets_lost", nodes, nodes, func(r *rig) error {
		sent := 0
		next := func() request {
			var body strings.Builder
			for range 500 {
				sent++
				fmt.Fprintf(&body, "m,id=%d v=%v %d\n", sent/501%devices, r.World.Rand.Float64(), sent)
			}
			return request{"agent", "/write", body.String()}
		}
		r.gateways = r.gateways[1:]
		r.Must(r.send(3*time.Second, 8, next).failures())
		r.narrowed = r.Machines[0].ID
		r.send(10*time.Second, 8, next)
		return r.send(10*time.Second, 8, next).failures()
	})
}
