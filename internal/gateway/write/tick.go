package write

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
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
	buffered = 400 * time.Millisecond
	onTime   = 2 * time.Second
	// While writes take as long as slow anyway, none is in a hurry. Otherwise a cluster that had fallen behind would
	// lose the saving just when it needs it.
	slow = 250 * time.Millisecond
)

func (c *Client) unhurried(parts []batch.Part) bool {
	first, last, now := int64(math.MaxInt64), int64(math.MinInt64), c.cfg.Runtime.Wall()
	for i := range parts {
		if parts[i].Points >= c.cfg.BulkPoints {
			return false
		}
		first, last = min(first, parts[i].First), max(last, parts[i].Last)
	}
	return time.Duration(c.platform.took.Load()) >= slow || first <= now.Add(-buffered).UnixNano() && last >= now.Add(-onTime).UnixNano()
}

// platform is where bundles wait for the next tick.
type platform struct {
	mu      sync.Mutex
	bundles []*bundle
	took    atomic.Int64 // by the last write that ended, for each of its parts
	writes  atomic.Int64 // unhurried ones that are under way, on a tick or not
}

// board puts the parcels in the bundles of the next tick.
func (c *Client) board(parcels []parcel) {
	p := &c.platform
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.bundles) == 0 {
		c.cfg.Runtime.Go(c.depart)
	}
	for i := range parcels {
		parcels[i].header.Unhurried = true
		b := c.bundleFor(&p.bundles, &parcels[i])
		b.add(&parcels[i])
	}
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
