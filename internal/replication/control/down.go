package control

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// setAbsent takes the control leader's word of whose heartbeats are overdue.
func (c *Client) setAbsent(nodes []cluster.NodeID) {
	c.cfg.Peers.SetAbsent(nodes)
	now, since := c.cfg.Runtime.Now(), make(map[cluster.NodeID]time.Duration, len(nodes))
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range nodes {
		since[id] = cmp.Or(c.absentSince[id], now)
	}
	c.absentSince = since
}

// Absent reports whether the control leader lately said that a node's heartbeats are overdue.
func (c *Client) Absent(node cluster.NodeID) bool { return c.cfg.Peers.Absent(node) }

// Down reports whether a member is known to be down. Its state alone does not tell, as a draining one is never declared dead.
// It may come back, and may have the only copy of a file, so whatever needs its data must go on waiting.
func (c *Client) Down(n cluster.Node) bool { return c.downFor(n, 0) }

func (c *Client) downFor(n cluster.Node, least time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	since, absent := c.absentSince[n.ID]
	return n.Gone() || n.State == cluster.Draining && absent && c.cfg.Runtime.Now()-since >= least
}
