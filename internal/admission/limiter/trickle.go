package limiter

import (
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// trickles reports whether a write may pass the limit because so little is in flight, whatever the habit is.
//
// On a host that is short of cores, any write takes longer than a Jam, and the limit falls to a few. A habit does not make
// up for that after a restart, or in a burst. A flood gains little: it ends this by its queue, or by its first refusal.
func (c *class) trickles(p *Permit, now time.Duration) bool {
	return p.l.RunTime > 0 && c.work+p.req.Cost.Work() <= tuning.Trickle && c.met < tuning.TrickleQueue &&
		now-p.l.refusedAt > tuning.HabitLife && now-c.piledAt > tuning.HabitLife
}

// notePile is for a write that has ended, and still counts as in flight. If it queued for long among many, they are no
// trickle. Otherwise the first quick write after them would let in all that have waited meanwhile, and make the next pile.
func (c *class) notePile(p *Permit, now time.Duration) {
	if p.l.RunTime > 0 && 2*c.work > tuning.Trickle && now-p.since-p.l.RunTime-p.l.travel() >= tuning.TrickleQueue {
		c.piledAt = now
	}
}
