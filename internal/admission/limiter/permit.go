package limiter

import (
	"cmp"
	"container/list"
	"context"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/tuning"
)

// Permit is a running request's place and memory. Its methods are safe for concurrent use, and those that give
// something back may be called any number of times, also on nil.
type Permit struct {
	l   *Limiter
	req Request

	line    *line // nil once it holds nothing
	granted chan struct{}
	modesty modesty // of its client, when it came

	place    *list.Element // among those of its class that run, or nil
	stalled  bool
	hindered bool          // see Hindered
	spared   bool          // it is too late to refuse it
	since    time.Duration // when it started
	movedAt  time.Duration // see Moves
	bytes    int64
	waited   time.Duration // see Queued

	surcharge surcharge
}

// Class returns the class that the request runs in.
func (p *Permit) Class() admission.Class { return p.req.Cost.Class() }

func (p *Permit) class() *class { return &p.l.classes[p.Class()] }

func (p *Permit) running() bool { return p.place != nil }

func (p *Permit) start() {
	p.since, p.waited = p.l.rt.Now(), 0
	p.movedAt = p.since
	p.setRunning(true)
	p.setBytes(p.req.Cost.Bytes)
}

func (p *Permit) setRunning(running bool) {
	if p.running() == running {
		return
	}
	c, n := p.class(), 1
	if running {
		p.place = c.running.PushBack(p)
	} else {
		c.running.Remove(p.place)
		p.place, n = nil, -1
		p.surcharge.end()
	}
	work := time.Duration(n) * p.req.Cost.Weight()
	p.l.running, p.line.work = p.l.running+n, p.line.work+work
	p.line.address.Amount += work
	if p.modesty != 0 {
		*c.asModest(p) += n
	}
	c.work += work
}

// leave gives back the place of a request that needs it no more. One that has run out of time has repaid nothing.
func (p *Permit) leave() {
	if now := p.l.rt.Now(); p.running() && !p.expired(now) {
		p.class().pay(p.unit(), now)
	}
	p.setRunning(false)
}

// update runs f if the Permit holds anything, and then starts those who can use what it gave back.
func (p *Permit) update(f func()) {
	if p == nil {
		return
	}
	p.l.mu.Lock()
	defer p.l.mu.Unlock()
	if p.line == nil {
		return
	}
	f()
	p.l.tidy(p)
}

// Change is for a request that has found out what it costs. If it has become of another class or its memory does not
// fit, it queues again, keeping its age, and calls beforeLongWait if many are before it. After an error it holds nothing.
// Once its time to wait is up it stays in its class, as a refusal would come late, and waste what it has cost.
func (p *Permit) Change(ctx context.Context, cost admission.Cost, beforeLongWait func()) error {
	kept := false
	p.update(func() {
		p.setBytes(0)
		p.spared = p.l.rt.Now() > p.req.Began+p.req.Timeout/tuning.WaitShare
		if p.spared && !p.l.outage(p.l.rt.Now()) {
			cost.Size = cmp.Or(p.req.Cost.Size, p.req.Cost.Work())
		}
		kept = p.running() && cost.Class() == p.Class() && p.fits(cost.Bytes) && p.fitsClient(cost.Bytes)
		p.unstall()
		if kept {
			p.setRunning(false)
			p.req.Cost = cost
			p.setRunning(true)
			p.setBytes(cost.Bytes)
		} else {
			p.leave()
		}
	})
	if kept {
		return nil
	}
	p.req.Cost = cost
	return p.wait(ctx, beforeLongWait)
}

// Queued is for a step of the request that has ended, and has waited so long behind others.
func (p *Permit) Queued(wait time.Duration) {
	p.update(func() {
		if p.l.stallHung(p.l.rt.Now()); p.stalled {
			p.unstall()
			p.setRunning(true)
		}
		p.waited, p.movedAt = p.waited+wait, p.l.rt.Now()
		p.heed(p.waited)
	})
}

// Meets says that the nodes which the request is waiting for have so long a queue. A small request passes most of that.
func (p *Permit) Meets(wait time.Duration) {
	p.update(func() { p.heed(p.waited + min(wait, p.req.Cost.Work()+p.l.rt.Now()-p.since)) })
}

// yields reports whether the request's class is the one to back off from a queue: no larger one has as much in flight.
func (p *Permit) yields() bool {
	for larger := p.Class() + 1; larger < admission.Sizes; larger++ {
		if p.l.classes[larger].work >= p.class().work {
			return false
		}
	}
	return true
}

// heed stops the growth of what is in flight. A flood's first requests take long to end, and the limit cannot wait for that.
func (p *Permit) heed(wait time.Duration) {
	if c := p.class(); p.running() && !p.req.Cost.Stream && wait > p.target() && p.yields() {
		c.met = max(c.met, wait)
		c.trim(p.req.Cost.Weight(), wait, p.l.rt.Now())
	}
}

// Crowded reports whether the request's class has waiters or is overloaded.
func (p *Permit) Crowded() bool {
	if p == nil {
		return false
	}
	p.l.mu.Lock()
	defer p.l.mu.Unlock()
	return p.class().waiters > 0 || p.class().overloaded(p.l.rt.Now())
}

// Modest reports whether the request's client had lately asked for far less than another when it came.
func (p *Permit) Modest() bool {
	if p == nil {
		return false
	}
	p.l.mu.Lock()
	defer p.l.mu.Unlock()
	return p.modesty != 0
}

// Finish gives back the place of a request that has done all its work.
func (p *Permit) Finish() { p.update(func() { p.settle(true) }) }

// Release gives back everything.
func (p *Permit) Release() {
	p.update(func() {
		p.settle(false)
		p.setBytes(0)
	})
}

// settle adapts the limit to a request that has ended. One that did not finish might have queued for longer.
func (p *Permit) settle(finished bool) {
	p.unstall()
	if !p.running() {
		return
	}
	c, queued, now := p.class(), p.waited, p.l.rt.Now()
	if p.req.Cost.Stream { // one step meets one queue, where a chart meets many
		c.met, c.lateAt = queued, now
	} else if late := queued > p.target(); late && p.yields() || !late && finished {
		c.adapt(p.req.Cost.Weight(), queued, p.target(), now)
	}
	if finished {
		c.took, c.endedAt = [2]time.Duration{now - p.since, c.took[0]}, now
		p.l.answers.add(1, now)
		p.l.answeredWork.add(float64(p.req.Cost.Work()), now)
	}
	p.leave()
}
