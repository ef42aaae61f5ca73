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
	return p.l.RunTime > 0 && c.work+p.req.Cost.Work() <= tuning.Trickle && c.met < tuning.TrickleQueue && now-p.l.refusedAt > tuning.HabitLife
}
