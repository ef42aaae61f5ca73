package limiter

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

const (
	// longestHush leaves half of a refusal's second for its way.
	longestHush = 500 * time.Millisecond
	// mostHushed bounds what refused requests hold meanwhile.
	mostHushed = 1024
)

// pacing spaces out refusals: see Limiter.RefusalGap.
//
// Most senders ask again as soon as they are refused, whatever Retry-After says. The sooner they hear, the more of the
// node goes into refusing them: it was a third, with 400 of them.
type pacing struct {
	due    time.Duration
	hushed int
}

// pace holds back a refusal that comes among many.
func (l *Limiter) pace(ctx context.Context, began time.Duration) {
	if l.RefusalGap == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	p, now := &l.pacing, l.rt.Now()
	p.due = min(max(p.due, now-time.Second)+l.RefusalGap, now+longestHush)
	if wait := min(p.due, began+longestHush) - now; wait > 0 && p.hushed < mostHushed {
		p.hushed++
		l.unlocked(func() { _ = sched.Sleep(ctx, l.rt, wait) })
		p.hushed--
	}
}
