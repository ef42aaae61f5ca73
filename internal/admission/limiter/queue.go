package limiter

import (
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

	running                      int
	modestNames, modestAddresses int           // of those
	work                         time.Duration // in flight
	bytes                        int64

	limit, opening time.Duration // of work
	met            time.Duration // the queue that a request has last met
	lateAt         time.Duration // when one was last over its target
	queue, askedAt time.Duration // see Limiter.Queue

	overloadEnds     time.Duration // zero if there is none
	started, refused int           // since that was set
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

// overloaded holds from a refusal on, for a while at a time, as long as over a tenth are refused or the cluster is jammed.
// A short queue refuses some requests by chance, and that must not keep it short.
func (c *class) overloaded(now time.Duration) bool {
	for c.overloadEnds != 0 && now >= c.overloadEnds {
		if 10*c.refused > c.started || c.started > 0 && c.met > tuning.Jam {
			c.overloadEnds += tuning.Calm
		} else {
			c.overloadEnds = 0
		}
		c.started, c.refused = 0, 0
	}
	return c.overloadEnds != 0
}

func (c *class) refuse(now time.Duration) {
	if !c.overloaded(now) {
		c.overloadEnds, c.started = now+tuning.Calm, 0
	}
	c.refused++
}

// full reports whether an overloaded class has as many waiters as it needs to keep its places taken.
func (c *class) full(now time.Duration) bool { return c.overloaded(now) && 2*c.waiters > c.running }

// hasRoom reports whether the work in flight and the queues let a request start.
func (c *class) hasRoom(p *Permit, now time.Duration) bool {
	switch {
	case p.req.Cost.Stream: // it takes only what others leave
		return c.work < c.limit && now-p.req.Began >= tuning.RestFactor*min(c.met-tuning.StreamTarget, tuning.Jam)
	case p.modesty != 0:
		return c.work < 2*c.limit || *c.asModest(p) <= few
	}
	if c.queue > c.bearable(now-p.req.Began) { // slow messages can pass for such a queue, and one request alone is no flood
		return c.running+c.waiters == 1 && now-p.req.Began > 2*tuning.Jam && !c.overloaded(now) && p.l.blind()
	}
	// A few large requests may meet by chance. By the time that one has waited a little, a flood has shown itself.
	// Short ones could do little harm, and need not wait for that.
	waited := now-p.req.Began >= tuning.Jam/2 || 2*few*p.req.Cost.Work() <= c.opening && c.met < tuning.Jam
	byChance := !c.overloaded(now) && c.running+c.waiters <= few && waited && c.met < 2*tuning.Jam
	return c.work < c.limit || byChance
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
	c.open(p, now)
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
func (c *class) next(now time.Duration) (next *Permit) {
	for _, f := range c.lines {
		if p := f.waiters[0]; (next == nil || p.precedes(next)) && c.hasRoom(p, now) && p.fitsClient(p.req.Cost.Bytes) {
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
