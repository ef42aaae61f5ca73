package admission

import (
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// pilesUp reports whether a flow should start no more, because many of its class are running and have taken long.
// Otherwise its quick requests would go on making room for ones that pile up at the busiest node. A flow that is being
// refused stops sooner, since other clients' requests wait behind that pile.
func (c *class) pilesUp(f *line, cost Cost, now time.Duration) bool {
	if c.floods(f.key.Client, now) {
		return f.running > 0 && c.running >= few/2 && c.meanAge(now) > tuning.WriteTime+tuning.QueueTarget+cost.Cores
	}
	return f.running >= few/4 && c.running >= few && c.meanAge(now) > tuning.Jam+cost.Cores
}

// admitsAging is the rule of refusal for an Aging Limiter. Its requests' turns do not tell a burst or a short stall from
// a jam: only the age of the queue does. So nobody is refused until a request has waited for three quarters of its
// patience, and after that the excess is refused on arrival. One that is in the queue is judged only at that age, the
// last moment for a prompt refusal, by the pace at which the queue has moved.
func (l *Limiter) admitsAging(r *Request, f *line, inClass, inLine int, pace time.Duration) bool {
	c, now := &l.classes[f.key.Class], l.rt.Now()
	patience, waited := r.Timeout/tuning.WaitShare, now-r.Began
	lastMoment, near := patience*3/4, patience/3
	floods := c.floods(r.Client, now)
	switch {
	case waited < r.pause():
		return !floods && c.longestWait(now) < lastMoment || l.predict(r, f, inClass, inLine) <= near
	case waited < lastMoment || waited >= lastMoment+2*r.pause():
		return true
	case floods:
		return inLine <= 0 && f.running == 0 // any other may yet wait long, since the limit is falling
	default:
		return max(time.Duration(inLine)*pace, l.predict(r, f, inClass, inLine)) <= near
	}
}
