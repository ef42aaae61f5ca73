package write

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
)

// A small write costs far less than the messages, wake-ups and syncs that carry it, and those can be shared. So
// writes that are in no hurry leave their gateways together, when the wall clock reaches a tick. Where the clocks
// agree, the leaders then get them together too, and the whole cluster syncs a few times a tick. Where they don't,
// that costs only CPU time.
const (
	tick = 25 * time.Millisecond
	// A write is in no hurry if its sender has itself kept a point for buffered, and is not behind by more than onTime.
	// One that sends as fast as it is answered is soon behind, and from then on is not slowed.
	buffered = 16 * tick
	onTime   = 2 * time.Second
)

func unhurried(parts []batch.Part, now time.Time) bool {
	first, last := parts[0].First, parts[0].Last
	for i := range parts {
		first, last = min(first, parts[i].First), max(last, parts[i].Last)
	}
	return first <= now.Add(-buffered).UnixNano() && last >= now.Add(-onTime).UnixNano()
}

// platform is where bundles wait for the next tick.
type platform struct {
	mu      sync.Mutex
	bundles []*bundle
	lastAt  time.Duration // when the last unhurried write came
	used    bool
}

// board puts the parcels in the bundles of the next tick. It returns false if no others are likely to join them.
func (c *Client) board(parcels []parcel) bool {
	p, now := &c.platform, c.cfg.Runtime.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	alone := !p.used || now-p.lastAt > tick
	p.used, p.lastAt = true, now
	if alone {
		return false
	}
	if len(p.bundles) == 0 {
		c.cfg.Runtime.Go(c.depart)
	}
	for i := range parcels {
		parcels[i].header.Unhurried = true
		b := c.bundleFor(&p.bundles, &parcels[i])
		b.add(&parcels[i])
	}
	return true
}

func (c *Client) depart() {
	rt, p := c.cfg.Runtime, &c.platform
	now := rt.Wall()
	_ = sched.Sleep(context.Background(), rt, now.Truncate(tick).Add(tick).Sub(now))
	p.mu.Lock()
	bundles := p.bundles
	p.bundles = nil
	p.mu.Unlock()
	for _, b := range bundles {
		rt.Go(func() { c.sendBundle(b) })
	}
}
