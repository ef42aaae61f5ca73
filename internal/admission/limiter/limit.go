package limiter

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// A gateway cannot know the cluster's capacity, nor what other gateways ask of it. So, as in delay-based congestion
// control, a class's limit grows while its requests meet short queues and shrinks while they meet long ones. Distant
// nodes and fail-overs make a request long without making it queue. A limit lets at least one request run. Where one
// at each gateway is too many, Limiter.Queue holds them back.

// open is for a request that comes. A calm class lets a burst in at once.
func (c *class) open(now time.Duration) {
	if c.waiters == 0 && now-c.lateAt > tuning.Calm && !c.overloaded(now) {
		c.limit, c.met = max(c.limit, c.opening), 0
	}
}

// isOpening reports whether a request waits only for the limit to grow, which it does once a round trip on a distant cluster.
func (c *class) isOpening(p *Permit) bool {
	return c.grewAt > p.req.Began-p.req.Cost.Transit && c.work >= c.limit && c.queue < tuning.Jam
}

// target returns how long a request may wait behind others.
func (p *Permit) target() time.Duration {
	if !p.strained(p.l.rt.Now()) {
		return tuning.BurstTarget
	}
	together := max(1, float64(p.class().limit)/float64(p.req.Cost.Weight()))
	return tuning.QueueTarget + time.Duration(float64(tuning.LoneTarget)/math.Sqrt(together))
}

// trim lets no more in than is in flight, after a request of some work has queued for longer than its target.
// It returns the least that the limit may fall to.
func (c *class) trim(work, queued, now time.Duration) (least time.Duration) {
	least = tuning.LeastLimit
	if queued > tuning.Jam { // work is far costlier than it seems
		least = min(least, few*work)
	}
	c.limit, c.lateAt, c.grewAt = min(c.limit, max(c.work, least)), now, longAgo
	return least
}

// adapt is for a request that has ended, and still counts as in flight. One that met no queue adds its own work to the
// limit, and one that was a Jam over its target takes as much off.
func (c *class) adapt(work, queued, target, now time.Duration) {
	c.met, c.grewAt = queued, longAgo
	if queued > target {
		least, step := c.trim(work, queued, now), min(float64(queued-target)/float64(tuning.Jam), 2)
		c.limit = max(c.limit-time.Duration(step*float64(work)), min(c.limit, max(work, least)))
	} else if 2*c.work >= c.limit { // a limit that is not used has proved nothing
		room := min(float64(target-queued)/float64(target), 1)
		c.limit = max(c.limit, work) + time.Duration(room*room*float64(work))
		if queued < tuning.QueueTarget {
			c.grewAt = now
		}
	}
}
