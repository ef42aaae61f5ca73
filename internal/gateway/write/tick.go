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
// writes that are in no hurry leave all gateways together, on a tick of the control leader's clock, and the leaders
// log them together a moment later. The whole cluster then syncs a few times a tick.
const (
	tick = 50 * time.Millisecond
	// A write is in no hurry if its sender has itself kept a point for buffered, and is not behind by more than onTime.
	// One that sends as fast as it is answered is soon behind, and from then on is not slowed.
	buffered = 400 * time.Millisecond
	onTime   = 2 * time.Second
	// While writes take as long as slow anyway, none is in a hurry. Otherwise a cluster that had fallen behind would
	// lose the saving just when it needs it.
	slow = 250 * time.Millisecond
	// Among a crowd of such writes, a small one that is late or repeated waits too. Each would otherwise cost as many
	// syncs as a whole tick. It may need look-ups in files, so it travels alone, and waits at its leader.
	crowd, stragglerPoints = 8, 1024
)

// pace is how soon a write must go.
type pace int

const (
	hurried pace = iota
	unhurried
	straggling
)

func (c *Client) paceOf(parts []batch.Part) pace {
	first, last, points, now := int64(math.MaxInt64), int64(math.MinInt64), 0, c.cfg.Runtime.Wall()
	for i := range parts {
		if parts[i].Points >= c.cfg.BulkPoints {
			return hurried
		}
		first, last, points = min(first, parts[i].First), max(last, parts[i].Last), points+parts[i].Points
	}
	switch {
	case time.Duration(c.platform.took.Load()) >= slow:
		return unhurried
	case first > now.Add(-buffered).UnixNano():
		return hurried
	case last >= now.Add(-onTime).UnixNano():
		return unhurried
	case points <= stragglerPoints && c.cfg.Runtime.Now() < time.Duration(c.platform.crowdedUntil.Load()):
		return straggling
	}
	return hurried
}

// platform is where bundles wait for the next tick.
type platform struct {
	mu           sync.Mutex
	bundles      []*bundle
	took         atomic.Int64 // by the last write that ended, for each of its parts
	crowdedUntil atomic.Int64 // a time.Duration
	writes       atomic.Int64 // unhurried ones that are under way, on a tick or not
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
		parcels[i].header.TickNanos = int64(tick / 4) // one that comes too late does not wait for the whole next tick
		b := c.bundleFor(&p.bundles, &parcels[i])
		b.add(&parcels[i])
	}
}

func (c *Client) depart() {
	rt, p := c.cfg.Runtime, &c.platform
	_ = sched.Sleep(context.Background(), rt, c.cfg.Control.UntilTick(tick, 0))
	if p.writes.Load() >= crowd {
		p.crowdedUntil.Store(int64(rt.Now() + 4*tick))
	}
	p.mu.Lock()
	bundles := p.bundles
	p.bundles = nil
	p.mu.Unlock()
	for _, b := range bundles {
		rt.Go(func() { c.sendBundle(b) })
	}
}
