package limiter

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// habit is the rate of work that a class has lately started with no long wait and no refusal.
//
// A write's time does not tell a queue of writes from any other delay, such as a hundred nodes that join. If the limit
// shrank for those too, it would refuse a trickle that causes no queue. So the usual rate may go on past the limit.
// A flood gains little by that: it comes faster, so it waits, and its first refusal ends the habit.
type habit struct {
	work, at time.Duration // what has started, as it had faded by then
	due      time.Duration // when the next may pass the limit
}

// rate is in seconds of work a second.
func (h *habit) rate(now time.Duration) float64 {
	return float64(h.work) * math.Exp(float64(h.at-now)/float64(tuning.HabitLife)) / float64(tuning.HabitLife)
}

// allows reports whether a request may pass the limit, with so much work in flight. See Limiter.Travel.
func (h *habit) allows(inFlight, travel, now time.Duration) bool {
	return now >= h.due && float64(inFlight) < h.rate(now)*float64(tuning.HabitDelay+travel)
}

// note is for a request that starts. One that passes the limit puts off the next.
func (h *habit) note(p *Permit, now time.Duration) {
	c, work, rate := p.class(), p.req.Cost.Work(), h.rate(now)
	if c.work >= c.limit && h.allows(c.work, p.l.travel(), now) {
		gap := time.Duration(min(float64(work)/(tuning.HabitPace*rate), float64(tuning.HabitDelay)))
		h.due = max(h.due, now-look-few*gap) + gap // a few may come together by chance
	}
	if now-p.req.Began < tuning.Jam && !p.req.Patient && !c.overloaded(now) {
		h.work, h.at = time.Duration(rate*float64(tuning.HabitLife))+work, now
	}
}
