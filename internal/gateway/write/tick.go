// Package write takes the parts of a write request to their groups' leaders.
package write

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A small write costs far less than the messages, wake-ups and syncs that carry it, and those can be shared. So
// writes that are in no hurry leave all gateways together, on a tick of the control leader's clock, and the leaders
// log them together a moment later. The whole cluster then syncs a few times a tick.
const (
	tick = 64 * time.Millisecond
	// A write is in no hurry if its sender has itself kept a point for buffered, and is not behind by more than onTime.
	// One that sends as fast as it is answered is soon behind, and from then on is not slowed.
	buffered = 400 * time.Millisecond
	onTime   = 2 * time.Second
	// While writes take as long as slow anyway, none is in a hurry. Otherwise a cluster that had fallen behind would
	// lose the saving just when it needs it.
	slow = 250 * time.Millisecond
	// Among a crowd of such writes, a small one that is late or repeated waits too. Each would otherwise cost as many
	// syncs as a whole tick. It may need look-ups in files, so it travels alone, and waits at its leader.
	liveCrowd, smallPoints = 8, 1024
	// A crowd of small writes that are behind is a backfill. Its senders wait for their answers, so its tick is
	// halved for as long as that leaves time for a trip, down to shortestTick. Gateways that differ still meet.
	backfillCrowd, shortestTick = 16, tick / 8
)

// pace is how soon a write must go.
type pace int

const (
	hurried pace = iota
	unhurried
	behind
	straggling
)

// paceOf goes by the parts alone.
func (c *Client) paceOf(parts []batch.Part) pace {
	first, last, points, now := int64(math.MaxInt64), int64(math.MinInt64), 0, c.cfg.Runtime.Wall()
	for i := range parts {
		if parts[i].Points >= c.cfg.BulkPoints {
			return hurried
		}
		first, last, points = min(first, parts[i].First), max(last, parts[i].Last), points+parts[i].Points
	}
	switch {
	case time.Duration(c.took.Load()) >= slow:
		return unhurried
	case first > now.Add(-buffered).UnixNano():
		return hurried
	case last >= now.Add(-onTime).UnixNano():
		return unhurried
	case points <= smallPoints:
		return behind
	}
	return hurried
}

// inCompany returns the pace of a write among the others that are under way. The caller must leave the platform, if
// there is one, when the write ends.
func (c *Client) inCompany(alone pace, now time.Duration) (pace, *platform) {
	switch alone {
	case unhurried:
		if others := c.live.enter(now); others == 0 && !c.live.crowded(now) {
			return hurried, &c.live // a lone sender would wait for nobody
		}
		return unhurried, &c.live
	case behind:
		c.backfill.enter(now)
		switch {
		case c.backfill.crowded(now):
			return behind, &c.backfill
		case c.live.crowded(now):
			return straggling, &c.backfill
		}
		return hurried, &c.backfill
	default:
		return alone, nil
	}
}

// platform is where bundles wait for the next tick.
type platform struct {
	crowd             int64
	shortest, longest time.Duration // of its ticks
	patience          time.Duration // for which a tick's writes wait for each other's leaders

	writes       atomic.Int64 // of its kind that are under way, on a tick or not
	crowdedUntil atomic.Int64 // a time.Duration

	mu      locks.Mutex[platform]
	bundles []*bundle
	tick    time.Duration // on which they leave
	trip    time.Duration // from a tick to its cut, of late
}

func (p *platform) enter(now time.Duration) (others int64) {
	writes := p.writes.Add(1)
	if writes >= p.crowd {
		p.crowdedUntil.Store(int64(now + 4*tick))
	}
	return writes - 1
}

func (p *platform) leave() { p.writes.Add(-1) }

func (p *platform) crowded(now time.Duration) bool { return now < time.Duration(p.crowdedUntil.Load()) }

// board puts the parcels in the bundles of the next tick.
func (c *Client) board(p *platform, parcels []parcel) {
	p.mu.Lock()
	defer p.mu.Unlock()
	idle := len(p.bundles) == 0
	if idle {
		every := p.shortest
		for every < min(p.trip, p.longest) {
			every *= 2
		}
		p.tick = every
	}
	for i := range parcels {
		if parcel := &parcels[i]; parcel.bundle == nil {
			parcel.Header.TickNanos = int64(p.tick / 4) // one that comes too late does not wait for the whole next tick
			if p == &c.hub {
				parcel.Header.TickNanos = 0 // no other node sends that leader such parts
			}
			c.bundleFor(&p.bundles, parcel.Header.Group).add(parcel)
		}
	}
	if every := p.tick; idle && len(p.bundles) > 0 {
		c.cfg.Runtime.Go(func() { c.depart(p, every) })
	}
}

func (c *Client) depart(p *platform, every time.Duration) {
	rt := c.cfg.Runtime
	_ = sched.Sleep(context.Background(), rt, c.cfg.Control.UntilTick(every, 0))
	p.mu.Lock()
	bundles := p.bundles
	p.bundles = nil
	p.mu.Unlock()

	left := rt.Now()
	c.convoy(bundles, left+p.patience)

	p.mu.Lock()
	defer p.mu.Unlock()
	p.trip += (min(rt.Now()-left, p.longest) - p.trip) / 8
}

// convoy sends bundles, and asks for one cut that covers all those which are back by a time. Their writes then wake
// only once, and need no cut of their own. A bundle that is late holds up no other.
func (c *Client) convoy(bundles []*bundle, by time.Duration) {
	rt, replies := c.cfg.Runtime, make([]chan struct{}, len(bundles))
	for i, b := range bundles {
		replies[i] = make(chan struct{})
		rt.Go(func() { c.sendBundle(b, replies[i]) })
	}
	var positions []cluster.Position
	for i, b := range bundles {
		if rt.Wait(context.Background(), replies[i], max(by-rt.Now(), 0)) != nil {
			rt.Go(func() {
				_ = rt.Wait(context.Background(), replies[i], sched.Forever) // its parcels end the call
				close(b.done)
			})
			continue
		}
		defer close(b.done)
		for _, receipt := range b.receipts {
			if receipt != nil {
				positions = append(positions, receipt.Position)
			}
		}
	}
	c.coverTick(positions)
}

// coverTick is only a first try.
func (c *Client) coverTick(positions []cluster.Position) {
	ctx, cancel := c.cfg.Runtime.WithTimeout(context.Background(), 2*tick)
	defer cancel()
	c.cfg.Control.CoverTick(ctx, positions)
}
