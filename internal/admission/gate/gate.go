// Package gate shares out a node's cores and disk in short turns, fairly between classes and flows.
package gate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

// Gate shares out a resource in short turns. Each class puts forward the address and then the flow that holds least, and
// then its oldest query. Of those, the one with the earliest deadline goes next, which is later the more its class has
// lately used. So a flood delays only its own kind, and a query that has begun is finished before newer ones are started.
// Unless the gate is jammed, all long classes together put forward only their oldest query.
//
// A turn cannot be interrupted. So while all turns are long ones, a class that has none may take one beyond the capacity.
type Gate struct {
	rt     sched.Runtime
	wait   atomic.Int64  // see Wait
	common atomic.Uint32 // see Common

	mu        locks.Mutex[Gate]
	capacity  int64
	free      int64
	flows     map[admission.Flow]*flow
	addresses admission.Addresses[int64] // what each holds
	longs     admission.Addresses[int64] // the same, in all long classes together
	waiting   []*flow                    // those with waiters
	waiters   int
	classes   [admission.Classes]share
	usage     usage
	jamEnds   time.Duration // see jammed
	filledAt  time.Duration // when the latest turn within the capacity began
}

type share struct {
	held   int64
	askers int // that hold or wait
}

type flow struct {
	key     admission.Flow
	held    int64
	address *admission.Shared[int64]
	long    *admission.Shared[int64] // if its class is
	waiters []*waiter                // oldest first
}

type waiter struct {
	born, came time.Duration
	size       int64
	granted    chan struct{}
}

// New returns a Gate with all of its capacity free.
func New(rt sched.Runtime, capacity int64) *Gate {
	return &Gate{
		rt: rt, capacity: capacity, free: capacity, flows: map[admission.Flow]*flow{},
		addresses: admission.Addresses[int64]{}, longs: admission.Addresses[int64]{},
	}
}

// Acquire waits for size, for a query that began at born. It fails only when ctx ends. A query that
// gives its share back and asks again keeps its age, and so its place.
func (g *Gate) Acquire(ctx context.Context, key admission.Flow, born time.Duration, size int64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	f, w := g.join(key, born, size)
	if w == nil {
		return nil
	}
	err := g.rt.Wait(ctx, w.granted, tuning.LongTurn)
	if errors.Is(err, sched.ErrTimeout) {
		g.regrant()
		err = g.rt.Wait(ctx, w.granted, sched.Forever)
	}
	if err != nil {
		g.leave(f, w)
	}
	return err
}

func (g *Gate) longestWait(class admission.Class) (longest time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.rt.Now()
	for _, f := range g.waiting {
		if f.key.Class == class {
			longest = max(longest, now-f.waiters[0].came)
		}
	}
	return longest
}

// join returns no waiter if it could take size at once.
func (g *Gate) join(key admission.Flow, born time.Duration, size int64) (*flow, *waiter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f, now := g.flows[key], g.rt.Now()
	if f == nil {
		f = &flow{key: key, address: g.addresses.Join(key)}
		if f.isLong() {
			f.long = g.longs.Join(admission.Flow{Client: key.Client})
		}
		g.flows[key] = f
	}
	g.shareOf(f).askers++
	g.noteCommon()
	if size <= g.free && g.waiters == 0 {
		g.take(f, size, now)
		return f, nil
	}
	if len(f.waiters) == 0 {
		g.waiting = append(g.waiting, f)
	}
	at := len(f.waiters)
	for at > 0 && f.waiters[at-1].born > born {
		at--
	}
	w := &waiter{born: born, came: now, size: size, granted: make(chan struct{})}
	f.waiters = slices.Insert(f.waiters, at, w)
	g.waiters++
	g.grant()
	return f, w
}

// leave is for a waiter that has given up, perhaps just after it got its turn.
func (g *Gate) leave(f *flow, w *waiter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.Index(f.waiters, w)
	if i < 0 {
		g.giveBack(f, w.size)
		return
	}
	g.noteWait(g.rt.Now() - w.came) // or a queue in which all time out would look short
	f.waiters = slices.Delete(f.waiters, i, i+1)
	g.waiters--
	g.waiting = slices.DeleteFunc(g.waiting, func(f *flow) bool { return len(f.waiters) == 0 })
	g.giveBack(f, 0)
}

// Release gives size back.
func (g *Gate) Release(key admission.Flow, size int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.giveBack(g.flows[key], size)
}

func (g *Gate) take(f *flow, size int64, now time.Duration) {
	s := g.shareOf(f)
	g.account(now)
	s.held, g.free = s.held+size, g.free-size
	f.hold(size)
	if g.free >= 0 {
		g.filledAt = now
	}
}

func (g *Gate) giveBack(f *flow, size int64) {
	s := g.shareOf(f)
	g.account(g.rt.Now())
	s.held, s.askers = s.held-size, s.askers-1
	g.free += size
	f.hold(-size)
	if f.held == 0 && len(f.waiters) == 0 {
		delete(g.flows, f.key)
		g.addresses.Leave(f.address)
		if f.long != nil {
			g.longs.Leave(f.long)
		}
	}
	g.grant()
}

// Resize sets the capacity. Turns that no longer fit go on to their ends.
func (g *Gate) Resize(capacity int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.account(g.rt.Now())
	g.capacity, g.free = capacity, g.free+capacity-g.capacity
	g.grant()
}

func (f *flow) hold(size int64) {
	f.held, f.address.Amount = f.held+size, f.address.Amount+size
	if f.long != nil {
		f.long.Amount += size
	}
}

func (g *Gate) regrant() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.grant()
}

// grant serves waiters until the next in line does not fit. Nobody passes it, so large ones do not starve.
func (g *Gate) grant() {
	for g.free >= 0 && g.waiters > 0 {
		now := g.rt.Now()
		f := g.next(now)
		w := f.waiters[0]
		beyond := g.free == 0 && g.shareOf(f).held == 0 && now-g.filledAt >= tuning.LongTurn
		if w.size > g.free && !beyond {
			return
		}
		f.waiters[0], f.waiters = nil, f.waiters[1:]
		g.waiters--
		if len(f.waiters) == 0 {
			g.waiting = slices.DeleteFunc(g.waiting, func(other *flow) bool { return other == f })
		}
		g.take(f, w.size, now)
		g.noteWait(now - w.came)
		g.noteJam(f, w, now)
		close(w.granted)
	}
	if g.free > 0 {
		g.wait.Store(0)
	}
}

func (g *Gate) noteWait(wait time.Duration) { g.wait.Add((int64(wait) - g.wait.Load()) / 4) }

// next returns the flow whose turn it is. Some must be waiting.
func (g *Gate) next(now time.Duration) (next *flow) {
	var firsts [admission.Classes]*flow
	jammed := g.jammed(now)
	contested := jammed && slices.ContainsFunc(g.waiting, func(f *flow) bool { return f.isLong() && !g.hasHalf(f) })
	for _, f := range g.waiting {
		if contested && g.hasHalf(f) {
			continue
		}
		if f.isLong() && !jammed {
			if first := &firsts[admission.Long]; *first == nil || f.born() < (*first).born() {
				*first = f
			}
		} else if first := &firsts[f.class()]; *first == nil || compareInClass(f, *first) < 0 {
			*first = f
		}
	}
	for _, f := range firsts[:admission.Sizes] {
		if f != nil && (next == nil || g.deadline(f, now) < g.deadline(next, now)) {
			next = f
		}
	}
	for _, f := range firsts[admission.Sizes:] { // no age gets a query past writes, which all queries wait for
		if f != nil && (next == nil || g.rank(f.class()) < g.rank(next.class())) {
			next = f
		}
	}
	return next
}

func compareInClass(a, b *flow) int {
	return cmp.Or(cmp.Compare(a.address.Amount, b.address.Amount), cmp.Compare(a.held, b.held), cmp.Compare(a.born(), b.born()))
}

// born returns when the query of its first waiter began.
func (f *flow) born() time.Duration { return f.waiters[0].born }

// class takes any, as it is another node that names it.
func (f *flow) class() admission.Class { return min(f.key.Class, admission.Classes-1) }

func (g *Gate) shareOf(f *flow) *share { return &g.classes[f.class()] }

// Wait returns how long the latest waiters have waited, or zero if some is free. It takes no lock.
func (g *Gate) Wait() time.Duration { return time.Duration(g.wait.Load()) }

// Common returns a bit for each class that had a good part of the holders and waiters when the latest came. A flood's
// requests may fall in several. It takes no lock.
func (g *Gate) Common() uint16 { return uint16(g.common.Load()) }

func (g *Gate) noteCommon() {
	most, common := 0, uint32(0)
	for c := range g.classes {
		most = max(most, g.classes[c].askers)
	}
	for c := range g.classes {
		if 3*g.classes[c].askers > most {
			common |= 1 << c
		}
	}
	g.common.Store(common)
}

// State returns how much is held, and how many wait.
func (g *Gate) State() (held int64, waiters int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.capacity - g.free, g.waiters
}

// Idle reports whether no flow holds or waits for anything.
func (g *Gate) Idle() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.flows)+len(g.addresses)+len(g.longs) == 0 && g.free == g.capacity
}
