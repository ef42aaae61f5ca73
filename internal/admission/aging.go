package admission

import (
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// admitsAging is the rule of refusal for an Aging Limiter. Its requests' turns do not tell a burst or a short stall from
// a jam: only the age of the queue does. So nobody is refused until a request has waited for three quarters of its
// patience, and after that the excess is refused on arrival. One that is in the queue is judged only at that age, the
// last moment for a prompt refusal, by the pace at which the queue has moved.
func (l *Limiter) admitsAging(r *Request, f *line, inClass, inLine int, pace time.Duration) bool {
	c, now := &l.classes[f.key.Class], l.rt.Now()
	patience, waited := r.Timeout/tuning.WaitShare, now-r.Began
	lastMoment := patience * 3 / 4
	switch {
	case waited < r.pause():
		calm := !c.floods(r.Client, now) && c.longestWait(now) < lastMoment
		return calm || l.predict(r, f, inClass, inLine) <= patience/2
	case waited >= lastMoment && waited < lastMoment+2*r.pause():
		return max(time.Duration(inLine)*pace, l.predict(r, f, inClass, inLine)) <= patience/3
	default:
		return true
	}
}
