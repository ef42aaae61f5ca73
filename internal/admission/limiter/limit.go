package limiter

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/tuning"
)

// A gateway cannot know the cluster's capacity, nor what other gateways ask of it. So, as in delay-based congestion
// control, a class's limit grows while its requests meet short queues and shrinks while they meet long ones. Distant
// nodes and fail-overs make a request long without making it queue.

// target returns how long a request may wait behind others.
func (c *class) target(cost admission.Cost) time.Duration {
	together := max(1, float64(c.limit)/float64(cost.Work()))
	return tuning.QueueTarget + time.Duration(float64(tuning.LoneTarget)/math.Sqrt(together))
}

// trim lets no more in than is in flight, after a request of some work has queued for longer than its target.
// It returns the least that the limit may fall to.
func (c *class) trim(work, queued, now time.Duration) (least time.Duration) {
	least = tuning.LeastLimit
	if queued > tuning.Jam { // work is far costlier than it seems
		least = min(least, few*work)
	}
	c.limit, c.lateAt = min(c.limit, max(c.work, least)), now
	return least
}

// adapt is for a request that has ended, and still counts as in flight. One that met no queue adds its own work to the
// limit, and one that was a Jam over its target takes as much off.
//
// Where gateways outnumber what the cluster can run at once, one request each is too many. So adapt returns how long
// the place of a request that ran alone should stay empty. The class remembers that, and adds half of each excess wait to it.
func (c *class) adapt(cost admission.Cost, queued, runTime, now time.Duration) (rest time.Duration) {
	work, target := cost.Work(), c.target(cost)
	if queued <= target {
		room := min(float64(target-queued)/float64(target+runTime), 1)
		c.rest = time.Duration(float64(c.rest) * (1 - room))
		if c.rest < target && 2*c.work >= c.limit { // a limit that is not used has proved nothing
			c.limit, c.rest = max(c.limit, work)+time.Duration(room*room*float64(work)), 0
		}
		return c.rest
	}
	least := c.trim(work, queued, now)
	if c.limit <= work {
		c.rest = min(c.rest+(queued-target)/2, tuning.LongestRest)
		return min(c.rest+(queued-target)*3/2, tuning.LongestRest)
	}
	step := min(float64(queued-target)/float64(tuning.Jam), 2)
	c.limit = max(c.limit-time.Duration(step*float64(work)), min(c.limit, max(work, least)))
	return 0
}
