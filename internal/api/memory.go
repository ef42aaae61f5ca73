package api

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/model/cluster"
)

// memoryWait is how long a request waits for others to finish, or to be evicted, before its 503.
const memoryWait = 100 * time.Millisecond

// lease is the memory that one request holds, with HTTP's errors.
type lease struct {
	*memory.Lease
	from *memory.Allowance
}

func (l lease) resize(ctx context.Context, bytes int64, limit time.Duration) error {
	switch err := l.Resize(ctx, bytes, limit); {
	case errors.Is(err, memory.ErrTooLarge):
		return failf(http.StatusRequestEntityTooLarge,
			"the request needs more than the %d bytes of memory that this node allows one: send it in smaller pieces", l.from.Largest(bytes))
	case err != nil:
		return cluster.Errorf(cluster.Overloaded, "%v: try again", err)
	}
	return nil
}

// atLeast grows the lease in steps, so that it is cheap to call often.
func (l lease) atLeast(ctx context.Context, bytes int64) error {
	if bytes <= l.Held() {
		return nil
	}
	return l.resize(ctx, bytes+bytes/8, memoryWait)
}

// pool is a typed sync.Pool of values whose zero is ready for use.
type pool[T any] struct{ sync.Pool }

func (p *pool[T]) get() *T {
	if v, ok := p.Get().(*T); ok {
		return v
	}
	return new(T)
}
