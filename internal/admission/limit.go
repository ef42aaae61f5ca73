package admission

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// limit is how much work a flow may have in flight on one resource.
//
// A gateway cannot know the cluster's capacity, nor what other gateways ask of it. So, as in delay-based congestion
// control, the limit grows while requests meet short queues and shrinks while they meet long ones. Distant nodes and
// fail-overs make a request long without making it queue. Each request moves the limit by its share of the work in
// flight, so a whole limit's worth of requests at most doubles or halves it.
type limit struct {
	size, opening time.Duration
	congestedAt   time.Duration
}

func newLimit(opening time.Duration) limit {
	return limit{size: opening, opening: opening, congestedAt: longAgo}
}

// relax reopens a limit that nothing has waited for lately.
func (l *limit) relax(now time.Duration) {
	if now-l.congestedAt > tuning.Calm {
		l.size = max(l.size, l.opening)
	}
}

// target returns how long a request of some cost may wait behind others.
func (l *limit) target(cost time.Duration) time.Duration {
	together := max(1, float64(l.size)/float64(cost))
	return tuning.QueueTarget + time.Duration(float64(tuning.LoneTarget)/math.Sqrt(together))
}

// congested is a request that has queued for longer than its target.
type congested struct {
	cost, queued time.Duration
	inFlight     time.Duration // the least limit that would have let in what was in flight
	others       time.Duration // the same for the other classes alone
}

// trim stops the growth of what is in flight. What was never used is no part of the limit.
func (l *limit) trim(c congested, now time.Duration) {
	const few = 16 // requests, which one pause may have held up together
	least := tuning.LeastLimit
	if c.queued > tuning.Jam {
		least = min(least, few*c.cost)
	}
	l.size, l.congestedAt = min(l.size, max(c.inFlight, least)), now
}

// shrink is for a request that has ended. It returns how long the request's place should stay empty, which is the only
// way to run fewer than one at a time. Small requests do not shrink the limit for the sake of larger ones, which rest.
func (l *limit) shrink(c congested, now time.Duration) (rest time.Duration) {
	excess := c.queued - l.target(c.cost)
	l.trim(c, now)
	if l.size <= c.cost {
		return tuning.RestFactor * min(excess, tuning.LongestRetry)
	}
	least := max(c.cost, c.others)
	if c.queued <= tuning.Jam {
		least = max(least, tuning.LeastLimit)
	}
	step := float64(excess) / float64(c.queued) * float64(c.cost) / float64(max(l.size, 2*c.inFlight)) / 2
	l.size = max(time.Duration(float64(l.size)*(1-step)), min(l.size, least))
	return 0
}

// grow is for a request that has done its work within its target. It is gentle near the target.
func (l *limit) grow(cost, queued, inFlight time.Duration) {
	if 2*inFlight < l.size {
		return
	}
	room := 1 - float64(queued)/float64(l.target(cost))
	l.size = max(l.size, cost)
	l.size += time.Duration(room * room * float64(cost) * float64(l.size) / float64(max(l.size, inFlight)))
}
