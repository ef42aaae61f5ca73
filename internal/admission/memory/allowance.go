package memory

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

var (
	// ErrNoMemory refuses a request because of what others hold.
	ErrNoMemory = errors.New("this node's memory for requests is full")
	// ErrTooLarge refuses one that needs more than Allowance.Largest.
	ErrTooLarge = errors.New("the request needs too much memory")
)

// Allowance is the memory for requests that are still arriving, and whose cost is not known yet. A request takes it as
// its bytes come, never on the strength of a header. The more a request holds, the sooner it is turned away, so that
// a backfill leaves room for live writes, and those for queries. A client that holds little waits longer, and goes first.
type Allowance struct {
	rt sched.Runtime

	mu     locks.Mutex[Allowance]
	memory Share
	used   int64
	leases []*Lease      // those that hold any
	freed  chan struct{} // closed when memory is returned; nil if nobody waits
	owed   int           // waiters whose clients hold little
}

// NewAllowance returns an Allowance of which nothing is used.
func NewAllowance(rt sched.Runtime, memory Share) *Allowance {
	return &Allowance{rt: rt, memory: memory}
}

const smallLease = 256 << 10

// ceiling returns how full a capacity may get for the sake of a request that holds so much.
func ceiling(capacity, held int64) int64 {
	switch {
	case held <= smallLease:
		return capacity
	case held <= 8<<20:
		return capacity / 16 * 15
	default:
		return capacity / 4 * 3
	}
}

// Largest returns the most that a request of about so many bytes may hold.
func (a *Allowance) Largest(bytes int64) int64 { return ceiling(a.memory.Most, bytes) }

// InUse returns what all requests hold.
func (a *Allowance) InUse() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.used
}

func (a *Allowance) halted() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.memory.halted
}

// Lease is what one request holds. Only that request's goroutine calls its methods.
type Lease struct {
	from   *Allowance
	client string
	hurry  func()
	held   int64
	index  int // in from.leases
}

// Lease returns one that holds nothing. When memory is short, hurry is called from any goroutine: it should end the
// request if its sender is slow.
func (a *Allowance) Lease(client string, hurry func()) *Lease {
	return &Lease{from: a, client: client, hurry: hurry}
}

// Held returns the bytes that the lease holds.
func (l *Lease) Held() int64 { return l.held }

// Resize makes the lease hold so many bytes, waiting for them up to the limit. A wait for one collection does not
// count, as it says nothing of what others hold.
func (l *Lease) Resize(ctx context.Context, bytes int64, limit time.Duration) error {
	if bytes > l.from.Largest(bytes) {
		return ErrTooLarge
	}
	rt := l.from.rt
	freed := l.tryResize(bytes)
	if freed != nil && l.claimTurn() {
		defer l.from.endTurn()
		limit = max(limit, tuning.Jam)
	}
	deadline, braked, released := rt.Now()+limit, false, false
	for ; freed != nil; freed = l.tryResize(bytes) {
		halted := l.from.halted()
		braked, released = braked || halted, released || braked && !halted
		if halted && !released {
			deadline = rt.Now() + limit
		}
		left := deadline - rt.Now()
		if left <= 0 || ctx.Err() != nil {
			return ErrNoMemory
		}
		_ = rt.Wait(ctx, freed, min(left, tuning.HedgeAfter)) // the end of a collection wakes nobody
	}
	return nil
}

// claimTurn reports whether the lease's client holds little. If so, those who hold most grow no further until endTurn.
func (l *Lease) claimTurn() bool {
	a := l.from
	a.mu.Lock()
	defer a.mu.Unlock()
	little := 4*a.heldBy(l.client) < a.used
	if little {
		a.owed++
	}
	return little
}

func (a *Allowance) endTurn() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.owed--
}

// heldBy needs a.mu.
func (a *Allowance) heldBy(client string) (held int64) {
	for _, l := range a.leases {
		if l.client == client {
			held += l.held
		}
	}
	return held
}

// TryResize is Resize without waiting. Shrinking always succeeds.
func (l *Lease) TryResize(bytes int64) bool { return l.tryResize(bytes) == nil }

// tryResize returns nil on success. Otherwise it hurries the senders, and returns what to wait on.
func (l *Lease) tryResize(bytes int64) <-chan struct{} {
	a := l.from
	a.mu.Lock()
	defer a.mu.Unlock()
	if bytes > l.held && !a.fits(l, bytes) {
		for _, other := range a.leases {
			other.hurry()
		}
		if a.freed == nil {
			a.freed = make(chan struct{})
		}
		return a.freed
	}
	if bytes < l.held && a.freed != nil {
		close(a.freed)
		a.freed = nil
	}
	switch last := len(a.leases) - 1; {
	case l.held == 0 && bytes > 0:
		l.index, a.leases = last+1, append(a.leases, l)
	case l.held > 0 && bytes == 0:
		a.leases[l.index], a.leases[last].index = a.leases[last], l.index
		a.leases = slices.Delete(a.leases, last, last+1)
	}
	a.used, l.held = a.used+bytes-l.held, bytes
	return nil
}

// fits reports whether a lease may grow to so many bytes. While the heap is short, the largest lease is left out of the
// count. Otherwise it would never be served, or would keep all others out.
func (a *Allowance) fits(l *Lease, bytes int64) bool {
	used, room := a.used-l.held+bytes, ceiling(a.memory.Capacity(a.used), bytes)
	if a.memory.Bars(a.used, bytes-l.held) && bytes > smallLease {
		return false
	}
	if a.owed > 0 && bytes > smallLease && 2*a.heldBy(l.client) > a.used {
		return false
	}
	if used <= room {
		return true
	}
	largest := bytes
	for _, other := range a.leases {
		largest = max(largest, other.held)
	}
	return used-largest <= room/2 && used <= a.Largest(bytes)
}
