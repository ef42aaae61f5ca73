// Package limiter decides at a gateway which requests start, which wait and which are refused.
package limiter

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

var (
	// ErrOverloaded refuses a request because of the others that run and wait.
	ErrOverloaded = errors.New("too much work is waiting")
	// ErrStalled is for a request whose time ran out in a queue that a fault had stopped or filled.
	ErrStalled = errors.New("some nodes or files are out of reach, and waiting for them has left no time for this request")
)

const longAgo = time.Duration(math.MinInt64 / 2)

// look is how often a waiter looks. Nothing wakes it when the heap or the nodes have room again, or an outage ends.
const look = 50 * time.Millisecond

// Request asks a Limiter for a turn.
type Request struct {
	Client  string
	Cost    admission.Cost
	Kind    uint64        // if not zero, the same for requests that probably cost the same
	Began   time.Duration // on the Limiter's clock
	Timeout time.Duration
	// Patient requests are never refused, as they have begun to answer.
	Patient bool
	// Meanwhile, if set, is called now and then while the request waits.
	Meanwhile func()
}

// Limiter lets requests into the cluster, by one rule.
//
// A request starts when its class has less work in flight than its limit, its memory is free, and the queues that it
// would join are short. Otherwise it waits, and it is refused only if the work before it would take over a third of its timeout: see
// Permit.isExcess. That is judged once, after a sixth of its timeout. From the first refusal until the debt is repaid the class
// is overloaded: its queues are kept short, and the rest are refused as they come. Modest clients, whose address or name has
// lately asked for far less than another, go first, may pass the limit, and always get the whole wait.
//
// The limits follow the queues that running requests meet: see class.adapt. Set the exported fields before the first request.
type Limiter struct {
	// Queue, if set, returns how long a request of some class would wait behind others of its size if it started now. The
	// smallest class is never held back by it.
	Queue func(admission.Class) time.Duration
	// Gateways, if set, returns how many Limiters let requests into the same cluster. It must not wait.
	Gateways func() int
	// Patience, if set, returns how long a step of a request may now take. One that takes StuckAfter longer hangs. It must not wait.
	Patience func(admission.Cost) time.Duration
	// Outage, if set, reports one that the requests' waits may not show, as when this node has just been paused or started. It must not wait.
	Outage func() bool
	// Starved, if set, returns how long all of a request's messages would wait for this node's own cores, or zero if
	// those are not full. It must not wait.
	Starved func() time.Duration

	rt sched.Runtime

	mu        sync.Mutex
	memory    memory.Share
	demand    demands
	classes   [admission.Sizes + 1]class
	flows     map[admission.Flow]*line
	addresses admission.Addresses[time.Duration] // the work that each has in flight
	bytes     int64
	holders   map[string]int64 // of those bytes
	heldAt    map[string]int64 // the same by address
	top       string           // a client that holds most, or did
	running   int
	stalls    int // requests that wait for a lost node or file

	answers, answeredWork          meter
	outageEnds, sweptAt, refusedAt time.Duration
}

// New returns a Limiter that lets in so much work while it is calm, and whose requests may hold so much memory.
func New(rt sched.Runtime, opening time.Duration, share memory.Share) *Limiter {
	l := &Limiter{rt: rt, memory: share, flows: map[admission.Flow]*line{}, holders: map[string]int64{}, outageEnds: longAgo, refusedAt: longAgo}
	l.addresses, l.heldAt = admission.Addresses[time.Duration]{}, map[string]int64{}
	for c := range l.classes {
		l.classes[c] = class{limit: opening, opening: opening, lateAt: longAgo, grewAt: longAgo, endedAt: longAgo}
	}
	return l
}

// CheckStream returns ErrOverloaded if a client may not begin another stream: requests are being refused, the client is
// not modest, and its streams, which have a name of their own, wait for turns. One that has begun is never refused, and
// one more would slow them all.
func (l *Limiter) CheckStream(client, streams string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Now()
	modest := l.demand.modest(client, 0, now) && l.demand.modest(streams, 0, now)
	if !modest && now-l.refusedAt < tuning.Jam && l.flows[admission.Flow{Client: streams, Class: admission.Streams}].waits() {
		return ErrOverloaded
	}
	return nil
}

// Enter waits for the request's turn. The caller must release the Permit.
func (l *Limiter) Enter(ctx context.Context, r Request) (*Permit, error) {
	p := &Permit{l: l, req: r}
	if err := p.wait(ctx, nil); err != nil {
		return nil, err
	}
	return p, nil
}

// Pending returns a Permit that holds nothing, for a request that comes from another Limiter. Change waits for its turn.
func (l *Limiter) Pending(r Request) *Permit { return &Permit{l: l, req: r} }

// deadline returns until when a request that comes now may wait.
func (p *Permit) deadline(now time.Duration) time.Duration {
	c, longest := p.class(), p.req.Timeout/tuning.WaitShare
	switch {
	case p.modesty != 0 || !p.inOverload(now):
		return p.req.Began + longest
	case c.full(now):
		return now
	}
	return p.req.Began + longest/tuning.OverloadShare
}

// wait queues a Permit that has no place. After an error it holds what it held before.
// If the request has to wait behind more than a few, it calls beforeLongWait first, unless that is nil.
func (p *Permit) wait(ctx context.Context, beforeLongWait func()) error {
	l, c := p.l, p.class()
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Now()
	l.reprice(p, now)
	l.demand.add(p.req.Client, p.req.Cost.Work(), now)
	p.modesty = l.demand.modesty(p.req.Client, p.req.Cost.Work(), now)
	deadline := p.deadline(now)
	l.join(p)
	if l.grant(); p.running() {
		return nil
	}
	p.owe(p.unit(), now)
	for l.grant(); !p.running(); l.grant() {
		judged := now >= deadline && !p.spared && !p.req.Patient && (c.overloaded(now) || !l.memory.Halted())
		p.spared = p.spared || judged
		if refused := judged && p.isExcess(now); refused || ctx.Err() != nil || p.expired(now) {
			c.dequeue(p)
			l.tidy(p)
			if !refused && (now < deadline || p.hindered || !p.expired(now)) { // a client that leaves proves no excess
				return ErrStalled
			}
			c.refuse(few*p.unit()+p.repayable(time.Second, now), p.req.Timeout)
			l.refusedAt = now
			return ErrOverloaded
		}
		sleep := look
		if now < deadline {
			sleep = min(look, deadline-now)
		}
		if p.granted == nil {
			p.granted = make(chan struct{})
		}
		granted, long := p.granted, c.waiters > few
		l.unlocked(func() {
			if beforeLongWait != nil && long {
				beforeLongWait()
			}
			beforeLongWait = nil
			if p.req.Meanwhile != nil {
				p.req.Meanwhile()
			}
			_ = l.rt.Wait(ctx, granted, sleep)
		})
		now = l.rt.Now()
		p.owe(0, now) // a debt does not lapse while requests wait
	}
	return nil
}

// owe is for a request that has to wait.
func (p *Permit) owe(work, now time.Duration) {
	if !p.class().overloaded(now) && p.l.outage(now) { // a flood can make messages so late that its own queries hang
		p.hindered = true
	} else {
		p.class().owe(work, now)
	}
}

func (p *Permit) expired(now time.Duration) bool {
	return !p.req.Patient && now >= p.req.Began+p.req.Timeout && !p.l.memory.Halted()
}

// unlocked takes l.mu afterwards, also when a simulated process is killed meanwhile.
func (l *Limiter) unlocked(f func()) {
	l.mu.Unlock()
	defer l.mu.Lock()
	f()
}

// join puts a Permit in line.
func (l *Limiter) join(p *Permit) {
	if p.line == nil {
		key := admission.Flow{Client: p.req.Client, Class: p.Class()}
		if l.flows[key] == nil {
			l.flows[key] = &line{key: key, address: l.addresses.Join(key)}
		}
		p.line = l.flows[key]
		p.line.permits++
	}
	p.granted = nil
	p.class().enqueue(p, l.rt.Now())
}

// tidy forgets a Permit if it holds nothing any more, and starts those who can use what it gave back.
func (l *Limiter) tidy(p *Permit) {
	if !p.running() && !p.stalled && p.bytes == 0 {
		p.line.permits--
		if p.line.permits == 0 {
			delete(l.flows, p.line.key)
			l.addresses.Leave(p.line.address)
		}
		p.line = nil
	}
	l.grant()
}

// grant starts waiters until the next does not fit in memory. Only slight ones pass that one, so large ones do not starve.
func (l *Limiter) grant() {
	for p := l.next(); p != nil && p.fits(p.req.Cost.Bytes); p = l.next() {
		p.class().dequeue(p)
		p.start()
		if p.granted != nil {
			close(p.granted)
		}
	}
}

// next returns the waiter whose turn it is, of the class that holds least memory.
func (l *Limiter) next() (next *Permit) {
	for i := range l.classes {
		c := &l.classes[i]
		if c.waiters == 0 {
			continue
		}
		now := l.rt.Now()
		if l.Queue != nil && i > 0 && now-c.askedAt > tuning.PingAfter/2 {
			c.queue, c.askedAt = l.Queue(admission.Class(i)), now
		}
		p := c.next(now)
		switch {
		case p == nil:
		case l.slight(p.req.Cost.Bytes) && p.fits(p.req.Cost.Bytes):
			return p
		case next == nil || c.bytes < next.class().bytes:
			next = p
		}
	}
	return next
}
