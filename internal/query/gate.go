package query

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

const hopePeriod = 100 * time.Millisecond

// flowKey names the queries that share one place in line.
type flowKey struct {
	client string
	class  class
}

// gate shares out a resource. Of the flows that wait, the one that holds least goes next, and within a
// flow the oldest query. So a flood delays only its own kind, and a query that has begun is finished
// before newer ones are started.
type gate struct {
	rt      sched.Runtime
	overdue time.Duration // if set, queries older than this go first, the oldest first

	mu       sync.Mutex
	capacity int64
	perFlow  func(class) int64 // the most that a flow may hold
	free     int64
	flows    map[flowKey]*flow
	waiting  []*flow // those with waiters, in the order of their last turn
	waiters  int
}

type flow struct {
	key     flowKey
	held    int64
	waiters []*waiter // oldest first
}

type waiter struct {
	born, came time.Duration
	size       int64
	granted    chan struct{}
}

func newGate(rt sched.Runtime, capacity int64, perFlow func(class) int64) *gate {
	return &gate{rt: rt, capacity: capacity, free: capacity, perFlow: perFlow, flows: map[flowKey]*flow{}}
}

// delay returns how long a flow's first waiter has been here.
func (g *gate) delay(key flowKey) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f := g.flows[key]; f != nil && len(f.waiters) > 0 {
		return g.rt.Now() - f.waiters[0].came
	}
	return 0
}

// ahead returns about how many would go before a waiter of a flow, or if that is nil, before a new one.
func (g *gate) ahead(key flowKey, w *waiter) (n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := g.flows[key]
	if own != nil {
		if n = len(own.waiters); w != nil {
			n = max(0, slices.Index(own.waiters, w))
		}
	}
	turns := n + 1
	for _, f := range g.waiting {
		if f == own && w != nil {
			turns-- // the flows after its own in line
		} else if f != own && g.mayGrow(f, f.waiters[0].size) {
			n += min(len(f.waiters), turns)
		}
	}
	return n
}

// tryAcquire takes size if that needs no waiting.
func (g *gate) tryAcquire(key flowKey, size int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	f := g.flow(key)
	defer g.forgetIfIdle(f)
	if len(f.waiters) > 0 {
		return false
	}
	if next := g.next(); size > g.free || !g.mayGrow(f, size) || next >= 0 && g.waiting[next].held <= f.held {
		return false
	}
	f.held, g.free = f.held+size, g.free-size
	return true
}

// acquire waits for size, for a query that began at born. It fails when ctx ends, or when hopeless says so,
// which if not nil is told now and then how many are ahead.
func (g *gate) acquire(ctx context.Context, key flowKey, born time.Duration, size int64, hopeless func(ahead int) bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if g.tryAcquire(key, size) {
		return nil
	}
	w := &waiter{born: born, came: g.rt.Now(), size: size, granted: make(chan struct{})}
	g.mu.Lock()
	f := g.flow(key)
	if len(f.waiters) == 0 {
		g.waiting = append(g.waiting, f)
	}
	at := len(f.waiters)
	for at > 0 && f.waiters[at-1].born > born {
		at--
	}
	f.waiters = slices.Insert(f.waiters, at, w)
	g.waiters++
	g.grant()
	g.mu.Unlock()

	limit := sched.Forever
	if hopeless != nil {
		limit = hopePeriod
	}
	err := g.rt.Wait(ctx, w.granted, limit)
	for errors.Is(err, sched.ErrTimeout) && !hopeless(g.ahead(key, w)) {
		err = g.rt.Wait(ctx, w.granted, limit)
	}
	if err == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.Index(f.waiters, w); i < 0 {
		f.held, g.free = f.held-size, g.free+size
	} else {
		f.waiters = slices.Delete(f.waiters, i, i+1)
		g.waiters--
		g.waiting = slices.DeleteFunc(g.waiting, func(f *flow) bool { return len(f.waiters) == 0 })
	}
	g.forgetIfIdle(f)
	g.grant()
	return err
}

func (g *gate) release(key flowKey, size int64) { g.exchange(key, size, key, 0) }

// exchange gives back what one flow holds, and lets another keep a part of it.
func (g *gate) exchange(from flowKey, size int64, to flowKey, kept int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if kept > 0 {
		g.flow(to).held += kept
	}
	f := g.flow(from)
	f.held, g.free = f.held-size, g.free+size-kept
	g.forgetIfIdle(f)
	g.grant()
}

// resize changes the capacity. If that takes away what is held, nothing is granted until it is given back.
func (g *gate) resize(capacity int64, perFlow func(class) int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.capacity, g.free, g.perFlow = capacity, g.free+capacity-g.capacity, perFlow
	g.grant()
}

// grant serves waiters until the next in line does not fit. Nobody passes it, so large ones do not starve.
func (g *gate) grant() {
	for i := g.next(); i >= 0 && g.waiting[i].waiters[0].size <= g.free; i = g.next() {
		f := g.waiting[i]
		w := f.waiters[0]
		f.waiters[0], f.waiters = nil, f.waiters[1:]
		f.held, g.free = f.held+w.size, g.free-w.size
		g.waiters--
		if g.waiting = slices.Delete(g.waiting, i, i+1); len(f.waiters) > 0 {
			g.waiting = append(g.waiting, f)
		}
		close(w.granted)
	}
}

// next returns the index of the waiting flow whose turn it is, or -1.
func (g *gate) next() int {
	best, oldest := -1, -1
	for i, f := range g.waiting {
		if !g.mayGrow(f, f.waiters[0].size) {
			continue
		}
		if best < 0 || f.held < g.waiting[best].held {
			best = i
		}
		if oldest < 0 || f.waiters[0].born < g.waiting[oldest].waiters[0].born {
			oldest = i
		}
	}
	if g.overdue > 0 && oldest >= 0 && g.rt.Now()-g.waiting[oldest].waiters[0].born > g.overdue {
		return oldest
	}
	return best
}

func (g *gate) mayGrow(f *flow, size int64) bool {
	return f.held == 0 || f.held+size <= g.perFlow(f.key.class)
}

func (g *gate) flow(key flowKey) *flow {
	f := g.flows[key]
	if f == nil {
		f = &flow{key: key}
		g.flows[key] = f
	}
	return f
}

func (g *gate) forgetIfIdle(f *flow) {
	if f.held == 0 && len(f.waiters) == 0 {
		delete(g.flows, f.key)
	}
}

func (g *gate) state() (held int64, waiters int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.capacity - g.free, g.waiters
}
