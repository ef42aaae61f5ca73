package gateway

import (
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/net/liveness"
)

// cutReads tells a control group that is out of reach from one that is merely as slow as all other calls.
type cutReads struct {
	rt    sched.Runtime
	peers *liveness.Table

	open, movedAt atomic.Int64
}

func (c *cutReads) begin() time.Duration {
	now := c.rt.Now()
	if c.open.Load() == 0 {
		c.movedAt.Store(int64(now))
	}
	c.open.Add(1)
	return now
}

// end reports whether the reads were stuck.
func (c *cutReads) end() bool {
	stuck := c.stuck()
	c.movedAt.Store(int64(c.rt.Now()))
	c.open.Add(-1)
	return stuck
}

func (c *cutReads) stuck() bool {
	return c.open.Load() > 0 && c.rt.Now()-time.Duration(c.movedAt.Load()) > tuning.Jam+4*c.peers.Lag()
}
