package admission

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

// Permit is a running request's share of cores, disks and memory. Its methods are safe for concurrent use, and
// those that give something back may be called any number of times, also on nil.
type Permit struct {
	l   *Limiter
	req Request

	line            *line // nil once it holds nothing
	inClass, inLine int   // its numbers among the waiters
	granted         chan struct{}

	running   bool // it holds its cores and disks
	resting   bool // it has ended, and they stay unused for a while
	stalled   bool
	stalledAt time.Duration
	bytes     int64
	since     time.Duration
	beside    work // what was in flight when it started
	queued    work
}

func (p *Permit) class() *class { return &p.l.classes[p.line.key.Class] }

// start takes what the request costs.
func (p *Permit) start() {
	l, c, now := p.l, p.class(), p.l.rt.Now()
	c.running, c.starts = c.running+1, c.starts+now
	if p.line.running == 0 {
		c.flows++
	}
	p.line.running++
	p.running, p.stalled, p.since, p.queued = true, false, now, work{}
	p.addWork(1)
	p.setBytes(p.req.Cost.Bytes)
	p.beside = l.busiest()
}

func (p *Permit) addWork(times int) {
	p.line.work.add(p.req.Cost.work(), times)
	p.class().work.add(p.req.Cost.work(), times)
}

func (p *Permit) setBytes(bytes int64) {
	for _, h := range []*holding{&p.l.bytes, &p.line.client.bytes} {
		h.held += bytes - p.bytes
		if p.stalled {
			h.stalled += bytes - p.bytes
		}
	}
	p.bytes = bytes
	if p.line.client.bytes.held > p.l.top.bytes.held {
		p.l.top = p.line.client
	}
}

// stop gives back the cores and disks.
func (p *Permit) stop() {
	if p.running {
		c := p.class()
		p.addWork(-1)
		c.starts, p.line.running = c.starts-p.since, p.line.running-1
		if p.line.running == 0 {
			c.flows--
		}
		p.running, c.running = false, c.running-1
	}
}

// update runs f if the Permit holds anything, and then starts those who can use what it gave back.
func (p *Permit) update(f func()) {
	if p == nil {
		return
	}
	p.l.mu.Lock()
	defer p.l.mu.Unlock()
	p.updateLocked(f)
}

func (p *Permit) updateLocked(f func()) {
	if p.line == nil {
		return
	}
	f()
	if !p.running && p.bytes == 0 {
		p.l.forget(p)
	}
	p.l.grant()
}

// Class returns the class that the request runs in.
func (p *Permit) Class() Class { return p.req.Cost.Class() }

// Change is for a request that has found out what it costs. If it has become of another class or its memory does not
// fit, it queues again, keeping its age, and calls beforeWait if it has to wait. After an error it holds nothing.
func (p *Permit) Change(ctx context.Context, cost Cost, beforeWait func()) error {
	kept := false
	p.update(func() {
		p.setBytes(0)
		kept = p.running && cost.Class() == p.Class() && p.l.fits(cost.Bytes) && p.l.fitsClient(p.line, cost.Bytes)
		if !kept {
			p.stop()
			return
		}
		p.addWork(-1)
		p.req.Cost = cost
		p.addWork(1)
		p.setBytes(cost.Bytes)
	})
	if kept {
		return nil
	}
	p.req.Cost, p.req.Patient = cost, p.req.Patient || p.stalled
	p.stalled = false
	return p.wait(ctx, beforeWait)
}

// Queued adds to the time that the request has waited for cores, and says how long a disk's queue was.
func (p *Permit) Queued(forCores, forDisk time.Duration) {
	p.update(func() {
		p.queued = work{cores: p.queued[cores] + forCores, disk: max(p.queued[disk], forDisk)}
		p.heed(p.queued)
	})
}

// Meets says that the nodes which the request is waiting for have so long a queue.
func (p *Permit) Meets(wait time.Duration) { p.update(func() { p.heed(work{cores: wait}) }) }

// heed stops the growth of what is in flight. A flood's first requests take long to end, and the limit cannot wait for that.
func (p *Permit) heed(waits work) {
	for r, cost := range p.req.Cost.work() {
		if limit := &p.l.limits[r]; p.running && !p.req.Backlog && !p.req.Cost.Stream && cost > 0 && waits[r] > limit.target(cost) {
			limit.trim(p.congested(r, waits[r]), p.l.rt.Now())
		}
	}
}

func (p *Permit) congested(resource int, queued time.Duration) congested {
	c := congested{cost: p.req.Cost.work()[resource], queued: queued, floor: tuning.LeastLimit}
	for i := range p.l.classes {
		if other := &p.l.classes[i]; other != p.class() && i != streams {
			c.others = max(c.others, other.work[resource]/2, min(other.work[resource], tuning.LeastLimit))
		}
	}
	c.inFlight = max(c.others, p.line.work[resource], p.class().work[resource]/2, p.beside[resource]/2)
	return c
}

// Crowded reports whether requests of this one's class are waiting.
func (p *Permit) Crowded() bool {
	if p == nil {
		return false
	}
	p.l.mu.Lock()
	defer p.l.mu.Unlock()
	return len(p.l.classes[p.Class()].lines) > 0
}

// Excess reports whether the request is a stream, or a large one that is among too many: its client has more than a
// modest number here or is being refused, or a crowd is being refused in its class. Such work takes what others leave of the cores.
func (p *Permit) Excess() bool {
	if p == nil {
		return false
	}
	p.l.mu.Lock()
	defer p.l.mu.Unlock()
	if p.line == nil || p.Class() == 0 {
		return false
	}
	crowd := p.l.rt.Now()-p.class().crowdAt < tuning.Calm
	return p.req.Cost.Stream || crowd || p.line.client.large > modest || p.l.refuses(p.req.Client)
}

// Stall gives back the cores and disks of a request that waits for a lost node or file. That costs the cluster
// nothing and says nothing of its queues, so an outage never looks like an overload.
func (p *Permit) Stall() {
	p.update(func() {
		if p.running && !p.resting {
			bytes := p.bytes
			p.stop()
			p.setBytes(0)
			p.stalled, p.stalledAt = true, p.l.rt.Now()
			p.l.stalls++
			p.setBytes(bytes)
		}
	})
}

// Keep gives back all memory but so many bytes.
func (p *Permit) Keep(bytes int64) { p.update(func() { p.setBytes(min(bytes, p.bytes)) }) }

// Finish gives back the cores and disks of a request that has done all its work.
func (p *Permit) Finish() { p.update(func() { p.settle(true) }) }

// Release gives back everything.
func (p *Permit) Release() {
	if p == nil {
		return
	}
	p.l.mu.Lock()
	defer p.l.mu.Unlock()
	if p.stalled { // a stalled write holds nothing, so update would pass it over
		p.l.heldUp(p.stalledAt)
	}
	p.updateLocked(func() {
		p.settle(false)
		p.setBytes(0)
	})
}

// settle adapts the limits to a request that has ended. One that did not finish might have queued for longer.
func (p *Permit) settle(finished bool) {
	if !p.running || p.resting {
		return
	}
	l, c, now := p.l, p.class(), p.l.rt.Now()
	var rest time.Duration
	busiest := l.busiest()
	for r, cost := range p.req.Cost.work() {
		limit, inFlight := &l.limits[r], max(p.beside[r], busiest[r])
		switch {
		case cost == 0 || p.req.Backlog:
		case p.req.Cost.Stream: // one step meets one queue, where a chart or a write meets many
			rest = max(rest, tuning.RestFactor*min(p.queued[r]-tuning.StreamTarget, tuning.Jam))
		case p.queued[r] > limit.target(cost):
			rest = max(rest, limit.shrink(p.congested(r, p.queued[r]), now))
		case finished:
			limit.grow(cost, p.queued[r], inFlight, now)
		}
	}
	if !p.req.Cost.Stream && !c.floods(p.req.Client, now) && (!p.req.Patient || len(p.line.waiters) == 0) { // the queues that it met were others' doing
		rest = 0
	}
	if finished {
		c.turn += (now - p.since + rest - c.turn) / 4
	}
	if rest == 0 {
		p.stop()
		return
	}
	p.resting = true
	l.rt.Go(func() {
		_ = sched.Sleep(context.Background(), l.rt, rest)
		p.update(p.stop)
	})
}
