package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// allowance is the memory for requests in progress. A request takes it as its bytes arrive, never on the
// strength of a header. The more a request holds, the sooner it is turned away, so that a backfill leaves room for
// live writes, and those for queries.
type allowance struct {
	total int64

	mu     sync.Mutex
	used   int64
	leases map[*lease]struct{}
	freed  chan struct{} // closed when memory is returned; nil if nobody waits
}

func newAllowance(total int64) *allowance {
	return &allowance{total: total, leases: map[*lease]struct{}{}}
}

// ceiling returns how full the allowance may get for the sake of a request that holds this much.
func (a *allowance) ceiling(held int64) int64 {
	switch {
	case held <= 256<<10:
		return a.total
	case held <= 8<<20:
		return a.total / 16 * 15
	default:
		return a.total / 4 * 3
	}
}

func (a *allowance) inUse() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.used
}

// lease is what one request holds. Only that request's goroutine calls its methods.
type lease struct {
	from *allowance
	body *body
	held int64
}

func (a *allowance) lease(b *body) *lease { return &lease{from: a, body: b} }

// memoryWait is how long a request waits for others to finish, or to be evicted, before its 503.
const memoryWait = 100 * time.Millisecond

var errNoMemory = cluster.Errorf(cluster.Overloaded, "this node's memory for requests is full: try again")

// resize makes the lease hold this many bytes, waiting for them up to the limit.
func (l *lease) resize(ctx context.Context, bytes int64, limit time.Duration) error {
	if most := l.from.ceiling(bytes); bytes > most {
		return failf(http.StatusRequestEntityTooLarge,
			"the request needs more than the %d bytes of memory that this node allows one: send it in smaller pieces", most)
	}
	freed := l.tryResize(bytes)
	if freed == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for ; freed != nil; freed = l.tryResize(bytes) {
		select {
		case <-freed:
		case <-ctx.Done():
			return errNoMemory
		}
	}
	return nil
}

// atLeast grows the lease in steps, so that it is cheap to call often.
func (l *lease) atLeast(ctx context.Context, bytes int64) error {
	if bytes <= l.held {
		return nil
	}
	return l.resize(ctx, bytes+bytes/8, memoryWait)
}

func (l *lease) release() { l.tryResize(0) }

// tryResize returns nil on success. Otherwise it evicts slow senders, and returns what to wait on.
func (l *lease) tryResize(bytes int64) <-chan struct{} {
	a := l.from
	a.mu.Lock()
	defer a.mu.Unlock()
	if bytes > l.held && a.used+bytes-l.held > a.ceiling(bytes) {
		now := time.Now()
		for other := range a.leases {
			other.body.evictIfSlow(now)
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
	a.used, l.held = a.used+bytes-l.held, bytes
	if a.leases[l] = struct{}{}; bytes == 0 {
		delete(a.leases, l)
	}
	return nil
}

// pool is a typed sync.Pool of values whose zero is ready for use.
type pool[T any] struct{ sync.Pool }

func (p *pool[T]) get() *T {
	if v, ok := p.Get().(*T); ok {
		return v
	}
	return new(T)
}
