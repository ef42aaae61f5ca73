package consensus

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
)

const (
	gatherSlack  = time.Millisecond // by which two proposals that wait for the same moment may differ
	gatherSpread = time.Millisecond // by which the entries of all leaders that gathered for one moment have come
)

// gatherings is the moments that leaders hold their proposals for.
type gatherings struct {
	mu   locks.Mutex[gatherings]
	list []*gathering
}

// gathering is ended by one goroutine for all its groups, so that their messages leave together.
type gathering struct {
	at       time.Duration
	replicas []*replica
	ended    sched.Signal
}

// gather has a replica's proposals appended at about a moment, which it returns.
func (h *Host) gather(r *replica, until time.Duration) time.Duration {
	all := &h.gatherings
	all.mu.Lock()
	defer all.mu.Unlock()
	i := slices.IndexFunc(all.list, func(g *gathering) bool { return (g.at - until).Abs() <= gatherSlack })
	if i < 0 {
		g := &gathering{at: until, ended: sched.NewSignal()}
		i, all.list = len(all.list), append(all.list, g)
		h.spawn(func() { h.endGathering(g) })
	}
	g := all.list[i]
	g.replicas = append(g.replicas, r)
	return g.at
}

// EndGathering has the proposals that would wait for so long go now.
func (h *Host) EndGathering(wait time.Duration) {
	all, until := &h.gatherings, h.rt.Now()+wait
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, g := range all.list {
		if (g.at - until).Abs() <= gatherSlack {
			g.ended.Notify()
		}
	}
}

func (h *Host) endGathering(g *gathering) {
	_ = h.rt.Wait(h.ctx, g.ended, max(g.at-h.rt.Now(), 0))
	all := &h.gatherings
	all.mu.Lock()
	all.list = slices.DeleteFunc(all.list, func(other *gathering) bool { return other == g })
	all.mu.Unlock()
	if h.prompt == nil || !h.prompt() {
		h.writer.holdAll(h.rt.Now() + gatherSpread)
	}
	for _, r := range g.replicas {
		r.do(func() {
			if r.gatherUntil == g.at {
				r.gatherUntil = 0
			}
		})
	}
}
