package node

import (
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
)

// crowning is the replica that is halted while it becomes an heir. Its peers would take it for gone, and begin another reign.
// They wait for as long as it gets on with its checkpoint, but not for a disk that has stalled.
type crowning struct {
	mu       locks.Mutex[crowning]
	group    cluster.GroupID
	patience time.Duration // zero while there is none
	progress uint64
	movedAt  time.Duration
	beganAt  time.Duration
	took     map[cluster.GroupID]time.Duration // by this node's last heir, unless the group has had a leader since
	led      map[cluster.GroupID]uint64        // the term of each group's reign when it last had a leader, or was first seen
}

func (c *crowning) note(reign cluster.Reign, led bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, seen := c.led[reign.Group]; led || !seen {
		if c.led == nil {
			c.led = map[cluster.GroupID]uint64{}
		}
		delete(c.took, reign.Group)
		c.led[reign.Group] = reign.Term
	}
}

// limit returns how long the heir of a reign may stand still. That doubles with each reign before it that gave the group no
// leader, and is at least twice what this node took for one of those. So one succeeds however slow the disks are.
func (c *crowning) limit(group cluster.GroupID, term uint64) time.Duration {
	const mostDoublings = 6
	c.mu.Lock()
	defer c.mu.Unlock()
	led, seen := c.led[group]
	if !seen || term < led+cluster.OverrideLeap {
		return reignLimit
	}
	return max(reignLimit<<min((term-led)/cluster.OverrideLeap-1, mostDoublings), 2*c.took[group])
}

func (c *crowning) begin(b ballot, progress uint64, now time.Duration) {
	patience := c.limit(b.Group, b.Term)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.group, c.patience, c.progress, c.movedAt, c.beganAt = b.Group, patience, progress, now, now
}

func (c *crowning) end(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.took == nil {
		c.took = map[cluster.GroupID]time.Duration{}
	}
	c.patience, c.took[c.group] = 0, now-c.beganAt
}

// lasts is told the group's consensus.Host.Progress.
func (c *crowning) lasts(group cluster.GroupID, progress uint64, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.group != group {
		return false
	}
	if progress != c.progress {
		c.progress, c.movedAt = progress, now
	}
	return now-c.movedAt < c.patience
}
