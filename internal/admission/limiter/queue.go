package limiter

import (
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/tuning"
)

// few requests of any size may run side by side, as the panels of one dashboard do.
const few = 3

// class is the requests of one size at a gateway.
type class struct {
	lines   []*line // those with waiters
	waiters int

	running                      list.List     // of *Permit, in the order in which they started
	modestNames, modestAddresses int           // of those
	work                         time.Duration // in flight
	bytes                        int64

	limit, opening time.Duration // of work
	met            time.Duration // the queue that a request has last met
	grewAt         time.Duration // when the limit did by that request, if that met hardly any
	lateAt         time.Duration // when one was last over its target
	queue, askedAt time.Duration // see Limiter.Queue

	took    [2]time.Duration // the last requests that have finished
	endedAt time.Duration    // the later of those

	account
}

// line is a flow's requests.
type line struct {
	key     admission.Flow
	permits int
	work    time.Duration // in flight
	address *admission.Shared[time.Duration]
	waiters []*Permit // oldest first
}

func (f *line) waits() bool { return f != nil && len(f.waiters) > 0 }

// full reports whether an overloaded class has as many waiters as it needs to keep its places taken.
func (c *class) full(now time.Duration) bool {
	return c.overloaded(now) && 2*c.waiters > c.running.Len()
}

// hasRoom reports whether the work in flight and the queues let a request start.
func (c *class) hasRoom(p *Permit, now time.Duration) bool {
	switch {
	case p.isFutile(now):
		return false
	case p.req.Cost.Stream: // it takes only what others leave
		return c.work < c.limit && now-p.req.Began >= tuning.RestFactor*min(c.met-tuning.StreamTarget, tuning.Jam)
	case p.modesty != 0:
		return c.work < 2*c.limit || *c.asModest(p) <= few
	case !p.strained(now) && p.isUsual(now), p.isBlameless():
		return true
	case !p.spared && c.queue > c.bearable(now-p.req.Began): // other gateways could keep that long until its timeout
		return false
	case p.spared && c.running.Len()-c.modestNames-c.modestAddresses < few: // it was spared as if it had so many places: see ahead
		return true
	}
	// A few large requests may meet by chance.
	return c.work < c.limit || c.running.Len()+c.waiters <= few && !c.overloaded(now) && c.met < tuning.BurstTarget
}

// asModest returns the count of running requests that are modest as this one is. A flood can make names look modest,
// and those must not use up what is kept for addresses.
func (c *class) asModest(p *Permit) *int {
	if p.modesty&byAddress != 0 {
		return &c.modestAddresses
	}
	return &c.modestNames
}

// bearable returns the longest queue that a request of some age may join. It grows with age, so gateways do not all start
// theirs at once, and the oldest go first. Nodes report too little where they share cores or disks, so it also shrinks
// steeply once the class's requests really meet more.
func (c *class) bearable(age time.Duration) time.Duration {
	const most = 2 * tuning.Jam
	return time.Duration(float64(min(tuning.Jam+age, most)) / max(1, math.Pow(float64(c.met)/float64(most), 2)))
}

func (c *class) enqueue(p *Permit, now time.Duration) {
	c.open(now)
	f := p.line
	if !f.waits() {
		c.lines = append(c.lines, f)
	}
	at := len(f.waiters)
	for at > 0 && f.waiters[at-1].req.Began > p.req.Began {
		at--
	}
	f.waiters = slices.Insert(f.waiters, at, p)
	c.waiters++
}

func (c *class) dequeue(p *Permit) {
	f := p.line
	i := slices.Index(f.waiters, p)
	f.waiters = slices.Delete(f.waiters, i, i+1)
	if !f.waits() {
		i = slices.Index(c.lines, f)
		c.lines = slices.Delete(c.lines, i, i+1)
	}
	c.waiters--
}

// next returns the waiter that may start first, if any: a modest client's, then that of the address and the flow with
// least in flight, then the oldest.
//
// A request that is too late to be refused is passed only by modest clients. Cheaper ones could otherwise keep finding room
// until its timeout, and their ends would repay the debt that should have had others refused.
func (c *class) next(now time.Duration) (next *Permit) {
	overdue := slices.ContainsFunc(c.lines, func(f *line) bool {
		p := f.waiters[0]
		return p.spared && !p.req.Cost.Stream && p.fitsClient(p.req.Cost.Bytes)
	})
	for _, f := range c.lines {
		if p := f.waiters[0]; (!overdue || p.spared || p.modesty != 0) && (next == nil || p.precedes(next)) && c.hasRoom(p, now) && p.fitsClient(p.req.Cost.Bytes) {
			next = p
		}
	}
	return next
}

func (p *Permit) precedes(other *Permit) bool {
	switch {
	case p.modesty != other.modesty:
		return p.modesty > other.modesty
	case p.line.address.Amount != other.line.address.Amount:
		return p.line.address.Amount < other.line.address.Amount
	case p.line.work != other.line.work:
		return p.line.work < other.line.work
	}
	return p.req.Began < other.req.Began
}
