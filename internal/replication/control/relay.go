package control

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// A node has one read of the cut under way at a time, so the leader's work grows with the number of gateways. Once it
// says that it is crowded, they read through a few relays, each of which has one read under way for all of its own.
// A relay's read begins after it was asked, so the cut is as fresh.
const (
	// crowdedReads within crowdWindow take about a sixth of a core.
	crowdedReads, crowdWindow = 150, 100 * time.Millisecond
	// relayFor is the least time that a node keeps to its relay. They return one by one, until the leader is crowded again.
	relayFor = 5 * time.Second
	// relayPatience outlasts a relay's wait for a paused leader.
	relayPatience = 3 * leaderPatience
	// mostNodesUnrelayed is the largest cluster that has too few gateways to gain.
	mostNodesUnrelayed = 24
)

// crowd counts the leader's reads. A lost count does no harm.
type crowd struct{ window, reads atomic.Int64 }

// add counts a read, and reports whether it is one too many.
func (c *crowd) add(now time.Duration) bool {
	if window := int64(now / crowdWindow); c.window.Swap(window) != window {
		c.reads.Store(0)
	}
	return c.reads.Add(1) > crowdedReads
}

// giveWay is called when the leader has said that it is crowded.
func (c *Client) giveWay() {
	if t, rt := c.Topology(), c.cfg.Runtime; len(t.Nodes) > mostNodesUnrelayed && t.Has(cluster.Release4) {
		c.relayTil.Store(int64(rt.Now() + relayFor + time.Duration(rt.Rand()%uint64(relayFor))))
	}
}

// relay returns the node to read through, or zero. Relays are replicas of the last few groups, so that they are replaced
// when they die.
func (c *Client) relay() cluster.NodeID {
	if c.cfg.Runtime.Now() >= time.Duration(c.relayTil.Load()) {
		return 0
	}
	t := c.Topology()
	relays := min(max(1, int(math.Sqrt(float64(len(t.Nodes)))/2)), len(t.Groups))
	for _, node := range t.Groups[len(t.Groups)-1-int(c.cfg.Self.ID)%relays].Replicas {
		if c.cfg.Peers.Status(node).Health == liveness.Healthy {
			return node
		}
	}
	return 0
}

// readRelayed is read, through a relay if there is one that answers in time.
func (c *Client) readRelayed(ctx context.Context, _ []struct{}) (cluster.Cut, error) {
	if relay := c.relay(); relay != 0 {
		limited, cancel := c.cfg.Runtime.WithTimeout(ctx, relayPatience+c.cfg.Peers.Lag())
		defer cancel()
		n, err := methodRelay.Call(limited, c.cfg.Net, relay, &request{Version: c.Topology().Version})
		if err == nil {
			c.relayedReads.Inc()
			return n.Cut, c.hear(n)
		}
		if ctx.Err() == nil {
			c.cfg.Peers.Failed(relay)
		}
	}
	return c.read(ctx, nil)
}

func (c *Client) serveRelay(ctx context.Context, req *request) (*news, error) {
	if _, err := c.relays.do(ctx, struct{}{}); err != nil {
		return nil, err
	}
	c.mu.Lock()
	n := &news{Cut: c.cut, Labeled: c.labeled}
	c.mu.Unlock()
	if t := c.Topology(); t.Version > req.Version {
		n.Topology = pack(t.Encode())
	}
	return n, nil
}
