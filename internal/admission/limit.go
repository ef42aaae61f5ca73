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
// flight, so a whole limit's worth of requests at most doubles it, and halves it if they waited twice their target.
type limit struct {
	size, opening                  time.Duration
	congestedAt, halvedAt, grownAt time.Duration
	jam                            jam
}

func newLimit(opening time.Duration) limit {
	return limit{size: opening, opening: opening, congestedAt: longAgo, halvedAt: longAgo}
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
	floor        time.Duration // what may stay in flight in case the cause is a fault
}

// trim stops the growth of what is in flight. What was never used is no part of the limit.
func (l *limit) trim(c congested, now time.Duration) {
	l.size, l.congestedAt = min(l.size, max(c.inFlight, tuning.LeastLimit)), now
}

// shrink is for a request that has ended. It returns how long the request's place should stay empty, which is the only
// way to run fewer than one at a time. Small requests do not shrink the limit for the sake of larger ones, which rest.
func (l *limit) shrink(c congested, now time.Duration) (rest time.Duration) {
	excess := c.queued - l.target(c.cost)
	l.trim(c, now)
	if l.size <= c.cost {
		return tuning.RestFactor * min(excess, tuning.LongestRetry)
	}
	least := max(c.cost, c.others, min(8*c.cost, c.floor)) // a few small requests jam nothing
	if l.jam.lasts(c, now) {
		l.size, l.halvedAt = max(min(l.size, c.inFlight)/2, min(l.size, least)), now
		return 0
	}
	const steepest = 2
	step := min(min(float64(excess)/float64(l.target(c.cost))/2, steepest)*float64(c.cost)/float64(max(l.size, c.inFlight)), 0.5)
	l.size = max(time.Duration(float64(l.size)*(1-step)), min(l.size, max(least, c.floor)))
	return 0
}

// grow is for a request that has done its work within its target. It is gentle near the target.
//
// Requests that miss the busiest node end soon and often, while the news of a jam is slow to come. So after one the
// limit grows by the clock, and takes about a second to double.
func (l *limit) grow(cost, queued, inFlight, now time.Duration) {
	if 2*inFlight < l.size {
		return
	}
	room := 1 - float64(queued)/float64(l.target(cost))
	l.size = max(l.size, cost)
	share := float64(cost) / float64(max(l.size, inFlight))
	if now-l.halvedAt < tuning.Calm {
		share = min(share, (now - l.grownAt).Seconds())
	}
	l.size, l.grownAt = l.size+time.Duration(room*room*share*float64(l.size)), now
}

// jam tells a lasting jam from a pause, which holds up all requests once, and from a few slow ones among many.
type jam struct {
	since  time.Duration // when the present period began
	area   float64       // the cost times the wait of its jammed requests
	before bool          // the period before was jammed
}

// lasts is told of each congested request. It reports, once a period, if jammed requests have been most of what was in
// flight for two periods.
func (j *jam) lasts(c congested, now time.Duration) bool {
	if c.queued > tuning.Jam {
		j.area += c.cost.Seconds() * c.queued.Seconds()
	}
	if now-j.since < tuning.Jam {
		return false
	}
	jammed, before := j.area > c.inFlight.Seconds()*(now-j.since).Seconds()/2, j.before
	*j = jam{since: now, before: jammed}
	return jammed && before
}
