package overload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// narrow is a node's network. It loses the large requests and messages to and from rig.narrowed, as a link with too
// small an MTU does. If rig.blockedUntil is set, it also holds up the small calls behind them, as a real connection would.
type narrow struct {
	*sim.Endpoint
	process *sim.Process
	rig     *rig
}

const blockTime = 40 * time.Second

// everyNode as rig.narrowed makes all links narrow, and as thinLink.node has them share one thin link.
const everyNode = ^cluster.NodeID(0)

func (n narrow) loses(to cluster.NodeID, message []byte) bool {
	return len(message) > 1500 && to != n.Self() && (to == n.rig.narrowed || n.Self() == n.rig.narrowed || n.rig.narrowed == everyNode)
}

// thinLink is a node's link that carries few bytes a second. Small messages pass the queue, as on a connection of their own.
type thinLink struct {
	node        cluster.NodeID
	bytesPerSec int
	lucky       int // messages of up to so many bytes pass too
	freeAt      time.Duration
}

// queue returns how long a message waits for the thin link.
func (n narrow) queue(to cluster.NodeID, message []byte) time.Duration {
	link, now := &n.rig.thin, n.rig.World.Now()
	if len(message) <= max(1500, link.lucky) || to == n.Self() || to != link.node && n.Self() != link.node && link.node != everyNode {
		return 0
	}
	if link.freeAt-now > 500*time.Millisecond {
		return 3 * time.Second // it is dropped, and sent again
	}
	link.freeAt = max(link.freeAt, now) + time.Duration(len(message))*time.Second/time.Duration(link.bytesPerSec)
	return link.freeAt - now
}

func (n narrow) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	link, now := [2]cluster.NodeID{n.Self(), to}, n.rig.World.Now()
	if n.loses(to, request) && n.rig.blockedUntil != nil {
		n.rig.blockedUntil[link] = now + blockTime
	}
	if n.loses(to, request) || now < n.rig.blockedUntil[link] {
		return nil, n.process.Wait(ctx, sched.NewSignal(), sched.Forever)
	}
	if wait := n.queue(to, request); wait > 0 {
		if err := sched.Sleep(ctx, n.process, wait); err != nil {
			return nil, err
		}
	}
	return n.Endpoint.Call(ctx, to, method, request)
}

func (n narrow) Send(to cluster.NodeID, lane string, message []byte) {
	if wait := n.queue(to, message); wait > 0 {
		message = slices.Clone(message)
		n.process.Go(func() {
			n.process.Sleep(wait)
			n.Endpoint.Send(to, lane, message)
		})
	} else if !n.loses(to, message) {
		n.Endpoint.Send(to, lane, message)
	}
}

func (r *rig) largeWrites() func() request { return r.writesOf(500) }

func (r *rig) writesOf(points int) func() request {
	sent := 0
	return func() request {
		var body strings.Builder
		for range points {
			sent++
			fmt.Fprintf(&body, "m,id=%d v=%v %d\n", sent/(points+1)%devices, r.World.Rand.Float64(), sent)
		}
		return request{"agent", "/write", body.String()}
	}
}

func TestALeaderThatLosesLargePacketsGivesWay(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			next, narrowed := r.largeWrites(), r.Machines[0]
			r.gateways = r.gateways[1:]
			r.Must(r.send(3*time.Second, 8, next).failures())
			r.narrowed = narrowed.ID
			r.Must(r.send(20*time.Second, 8, next).failures())

			r.narrowed = 0
			r.Await(time.Minute, func() error { return r.leadsAgain(narrowed) })
		})
	})
}

func TestNoWriteIsRefusedAsALinkNarrows(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			next := r.largeWrites()
			r.gateways = r.gateways[1:]
			r.Must(r.send(3*time.Second, 100, next).failures())
			if seed%2 == 0 { // pings hang too
				r.blockedUntil = map[[2]cluster.NodeID]time.Duration{}
			}
			r.narrowed = r.Machines[0].ID
			r.Must(r.send(5*time.Second, 100, next).failures())
		})
	})
}

// Each time that it led again, the writes to its groups would be late or fail.
func TestANodeWithAThinLinkDoesNotLeadAgain(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			next, thin := r.largeWrites(), r.Machines[0]
			r.gateways = r.gateways[1:]
			r.thin = thinLink{node: thin.ID, bytesPerSec: 20_000}
			gaveWay := false
			for second := range 120 {
				r.send(time.Second, 8, next)
				leads := slices.ContainsFunc(r.topology.GroupIDs(), func(g cluster.GroupID) bool { return r.running[thin.Process].Host.Status(g).Leading })
				if gaveWay && leads {
					r.World.Failf("it leads again after %d s", second)
				}
				gaveWay = gaveWay || !leads
			}
			if !gaveWay {
				r.World.Failf("it never gave way")
			}
			r.thin = thinLink{}
			r.Await(5*time.Minute, func() error { return r.leadsAgain(thin) })
		})
	})
}

// A policer may let an echo pass where a write does not.
func TestNoWriteFailsAsALinkThins(t *testing.T) {
	t.Parallel()
	onSeeds(t, nodes, nodes, func(r *rig) error {
		next := r.writesOf(5000)
		r.gateways = r.gateways[1:]
		r.Must(r.send(2*time.Second, 4, next).failures())
		r.thin = thinLink{node: r.Machines[0].ID, bytesPerSec: 20_000, lucky: 10_000}
		return r.send(6*time.Second, 4, next).failures()
	})
}

// Where no link passes a trial, failing one is not held against a node.
func TestAMendedNodeLeadsAgainWhereAllLinksAreThin(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			mended := r.Machines[0]
			r.gateways = r.gateways[1:]
			r.narrowed = mended.ID
			r.send(5*time.Second, 8, r.largeWrites())
			if r.leadsAgain(mended) == nil {
				r.World.Failf("it never gave way")
			}
			r.narrowed, r.thin = 0, thinLink{node: everyNode, bytesPerSec: 1 << 20}
			r.Await(time.Minute, func() error { return r.leadsAgain(mended) })
		})
	})
}

func (r *rig) leadsAgain(m *sim.Machine) error {
	for i, g := range r.topology.Groups {
		if g.Replicas[0] == m.ID && !r.running[m.Process].Host.Status(cluster.GroupID(i)).Leading {
			return fmt.Errorf("the mended node does not lead group %d again", i)
		}
	}
	return r.ready()
}

// No node is to blame.
func TestLinksThatAllLoseLargePacketsDeposeNobody(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.narrowed = everyNode
			r.send(10*time.Second, 2, r.largeWrites())
			for _, m := range r.Machines {
				for _, other := range r.Machines {
					if r.running[m.Process].Host.Silent(other.ID) {
						r.World.Failf("node %d takes node %d for silent", m.ID, other.ID)
					}
				}
			}
		})
	})
}
