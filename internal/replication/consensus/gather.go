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
}

// gather has a replica's proposals appended at about a moment, which it returns.
func (h *Host) gather(r *replica, until time.Duration) time.Duration {
	all := &h.gatherings
	all.mu.Lock()
	defer all.mu.Unlock()
	i := slices.IndexFunc(all.list, func(g *gathering) bool { return (g.at - until).Abs() <= gatherSlack })
	if i < 0 {
		g := &gathering{at: until}
		i, all.list = len(all.list), append(all.list, g)
		h.spawn(func() { h.endGathering(g) })
	}
	g := all.list[i]
	g.replicas = append(g.replicas, r)
	return g.at
}

func (h *Host) endGathering(g *gathering) {
	_ = sched.Sleep(h.ctx, h.rt, g.at-h.rt.Now())
	all := &h.gatherings
	all.mu.Lock()
	all.list = slices.DeleteFunc(all.list, func(other *gathering) bool { return other == g })
	all.mu.Unlock()
	if h.prompt == nil || !h.prompt() {
		h.writer.holdUntil.Store(int64(h.rt.Now() + gatherSpread))
	}
	for _, r := range g.replicas {
		r.do(func() {
			if r.gatherUntil == g.at {
				r.gatherUntil = 0
			}
		})
	}
}
