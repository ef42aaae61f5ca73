package admission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

const hopePeriod = 100 * time.Millisecond

// Flow names the queries that share one place in line.
type Flow struct {
	Client string
	Class  Class
}

// Gate shares out a resource. Of the flows that wait, the one that holds least goes next, and within a
// flow the oldest query. So a flood delays only its own kind, and a query that has begun is finished
// before newer ones are started.
type Gate struct {
	rt      sched.Runtime
	Overdue time.Duration // if set, queries older than this go first, the oldest first

	mu       sync.Mutex
	capacity int64
	perFlow  func(Class) int64 // the most that a flow may hold
	free     int64
	flows    map[Flow]*flow
	waiting  []*flow // those with waiters, in the order of their last turn
	waiters  int
}

type flow struct {
	key     Flow
	held    int64
	waiters []*waiter // oldest first
}

type waiter struct {
	born, came time.Duration
	size       int64
	granted    chan struct{}
}

// NewGate returns a Gate with all of its capacity free.
func NewGate(rt sched.Runtime, capacity int64, perFlow func(Class) int64) *Gate {
	return &Gate{rt: rt, capacity: capacity, free: capacity, perFlow: perFlow, flows: map[Flow]*flow{}}
}

// Delay returns how long a flow's first waiter has been here.
func (g *Gate) Delay(key Flow) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f := g.flows[key]; f != nil && len(f.waiters) > 0 {
		return g.rt.Now() - f.waiters[0].came
	}
	return 0
}

// ahead returns about how many would go before a waiter of a flow, or if that is nil, before a new one.
func (g *Gate) ahead(key Flow, w *waiter) (n int) {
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

// TryAcquire takes size if that needs no waiting.
func (g *Gate) TryAcquire(key Flow, size int64) bool {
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

// Acquire waits for size, for a query that began at born. It fails when ctx ends, or when hopeless says so,
// which if not nil is told now and then how many are ahead.
func (g *Gate) Acquire(ctx context.Context, key Flow, born time.Duration, size int64, hopeless func(ahead int) bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if g.TryAcquire(key, size) {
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

// Release gives size back.
func (g *Gate) Release(key Flow, size int64) { g.Exchange(key, size, key, 0) }

// Exchange gives back what one flow holds, and lets another keep a part of it.
func (g *Gate) Exchange(from Flow, size int64, to Flow, kept int64) {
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

// Resize changes the capacity. If that takes away what is held, nothing is granted until it is given back.
func (g *Gate) Resize(capacity int64, perFlow func(Class) int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.capacity, g.free, g.perFlow = capacity, g.free+capacity-g.capacity, perFlow
	g.grant()
}

// grant serves waiters until the next in line does not fit. Nobody passes it, so large ones do not starve.
func (g *Gate) grant() {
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
func (g *Gate) next() int {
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
	if g.Overdue > 0 && oldest >= 0 && g.rt.Now()-g.waiting[oldest].waiters[0].born > g.Overdue {
		return oldest
	}
	return best
}

func (g *Gate) mayGrow(f *flow, size int64) bool {
	return f.held == 0 || f.held+size <= g.perFlow(f.key.Class)
}

func (g *Gate) flow(key Flow) *flow {
	f := g.flows[key]
	if f == nil {
		f = &flow{key: key}
		g.flows[key] = f
	}
	return f
}

func (g *Gate) forgetIfIdle(f *flow) {
	if f.held == 0 && len(f.waiters) == 0 {
		delete(g.flows, f.key)
	}
}

// State returns how much is held, and how many wait.
func (g *Gate) State() (held int64, waiters int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.capacity - g.free, g.waiters
}

// Ahead returns about how many would go before a new waiter of a flow.
func (g *Gate) Ahead(key Flow) int { return g.ahead(key, nil) }

// Idle reports whether no flow holds or waits for anything.
func (g *Gate) Idle() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.flows) == 0 && g.free == g.capacity
}
