package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// warmEvery is less than the time for which an idle connection stays.
const warmEvery = 30 * time.Second

var errOverslept = errors.New("this node stood still during its heartbeat")

// Run tells the control leader that this node lives, until ctx ends. The leader holds each heartbeat for a
// period, and answers early when the topology changes, so news is prompt and an idle cluster is quiet.
func (c *Client) Run(ctx context.Context) {
	rt := c.cfg.Runtime
	var warmAt time.Duration
	for failures := 0; ctx.Err() == nil; {
		period := liveness.HeartbeatPeriod(c.Topology())
		c.cfg.Peers.Pulses.Suit(c.Topology().IsLarge(), c.IsSpared())
		if c.Topology().IsLarge() && rt.Now() >= warmAt {
			if warmAt > 0 { // the first pause spreads out the nodes that start together
				c.warmReplicas(ctx)
				warmAt = rt.Now() + warmEvery
			} else {
				warmAt = rt.Now() + 1 + time.Duration(rt.Rand()%uint64(warmEvery))
			}
		}
		if err := c.beat(ctx, period, failures == 0 && c.InContact()); err == nil {
			failures = 0
			continue
		} else if errors.Is(err, errOverslept) { // that says nothing of the leader, and all nodes may be waking
			_ = sched.Sleep(ctx, rt, time.Duration(rt.Rand()%uint64(period)))
			continue
		}
		failures++
		if failures%cluster.Copies == 0 {
			c.askAnyNode(ctx, period)
			// All nodes lose the leader together, so the more there are, the longer each waits.
			crowd := time.Duration(len(c.Topology().Nodes)) * time.Millisecond
			_ = sched.Sleep(ctx, rt, min(period, max(crowd, period/200*time.Duration(failures))))
		}
	}
}

// IsSpared reports whether this node is one of cluster.Topology.Spared.
func (c *Client) IsSpared() bool {
	t := c.Topology()
	return t != nil && slices.Contains(t.Control.Replicas, c.cfg.Self.ID) && t.Spared() != nil
}

// warmReplicas keeps a connection open to each replica. Otherwise a new leader would begin with a handshake
// for every node, while all their reads and writes wait for it.
func (c *Client) warmReplicas(ctx context.Context) {
	for _, node := range c.Topology().Control.Members() {
		if node != c.router.Leader(cluster.ControlGroup) {
			c.cfg.Runtime.Go(func() { c.router.Touch(ctx, node) })
		}
	}
}

func (c *Client) beat(ctx context.Context, period time.Duration, hold bool) error {
	ctx, cancel := c.cfg.Runtime.WithTimeout(ctx, period+time.Second)
	defer cancel()
	leader, began := c.router.Leader(cluster.ControlGroup), c.cfg.Runtime.Now()
	n, err := c.catchUp(func(version, clock uint64) (*news, error) {
		beat := &heartbeat{version, c.cfg.Self, hold, c.cfg.Host.DiskStuck(), clock, c.needForHeartbeat()}
		reply, err := methodHeartbeat.Call(ctx, c.cfg.Net, leader, beat)
		if hold = false; err != nil {
			return nil, err
		}
		c.setAbsent(reply.Absent)
		return &reply.News, nil
	})
	if err != nil && ctx.Err() != nil && c.Topology().IsLarge() && c.cfg.Runtime.Now()-began > 2*period+time.Second {
		return errOverslept
	}
	if c.router.Beat(leader, err); err != nil {
		c.setAbsent(nil)
		return err
	}
	return c.hear(n)
}

// askAnyNode finds the control group after all the replicas that this node knew have been replaced.
func (c *Client) askAnyNode(ctx context.Context, limit time.Duration) {
	ctx, cancel := c.cfg.Runtime.WithTimeout(ctx, limit/4)
	defer cancel()
	t := c.Topology()
	peer := t.Nodes[c.cfg.Runtime.Rand()%uint64(len(t.Nodes))]
	if peer.State != cluster.Removed {
		_, _ = c.Poll(ctx, peer.ID) // next time, another may answer
	}
}

func (c *Client) gossip(_ context.Context, req *request) (*news, error) {
	if err := c.learnEncoded(req.Command.Topology); err != nil {
		return nil, err
	}
	if req.Version == wantsNothing {
		return new(news), nil
	}
	n := &news{Cut: c.KnownCut(), Version: c.Topology().Version}
	if t := c.Topology(); t.Version > req.Version {
		n.Topology = pack(t.Encode())
	}
	return n, nil
}

// Unheard reports whether a member has stopped answering this node.
func (c *Client) Unheard(node cluster.NodeID) bool {
	return len(c.cfg.Peers.Silent([]cluster.NodeID{node})) > 0
}

// InContact reports whether the control leader has answered lately. The limit outlasts a change of leader
// that costs two heartbeats.
func (c *Client) InContact() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.contacted && c.cfg.Runtime.Now()-c.contact < 2*liveness.HeartbeatPeriod(c.Topology())+3*time.Second
}
