package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// newIntake returns the limiter for requests that are still arriving. They need memory, and large ones a turn to be parsed.
func newIntake(cfg *Config) *limiter.Limiter {
	const anyWork = 1000 * time.Hour // a sender may be slow, so bodies have no limit of their own
	l := limiter.New(cfg.Runtime, anyWork, memory.Share{Most: cfg.MemoryBytes, Spare: cfg.Spare})
	l.Queue = func(admission.Class) time.Duration { return cfg.Turns.ParseQueue() }
	return l
}

// writeCost sorts a write by its probable length. Those that need no turn on the cores are of the smallest class, with the queries.
func writeCost(r *http.Request) admission.Cost {
	const compression = 16 // the most that is usual
	bytes := min(r.ContentLength, maxWriteBytes)
	if bytes < 0 {
		bytes = maxWriteBytes
	} else if r.Header.Get("Content-Encoding") != "" {
		bytes *= compression
	}
	return admission.Cost{Cores: admission.Smallest * time.Duration(bytes) / largeText}
}

// lease is the memory that one request holds. It takes that as its bytes come, never on the strength of a header.
type lease struct {
	server *server
	req    limiter.Request
	post   *post // nil unless it is a write that comes in one piece
	permit *limiter.Permit
	held   int64
	ahead  int64         // of that, for bytes that holdRest has taken and its caller has not
	wanted int64         // by the latest call of grow
	waited time.Duration // in all, since a request has one deadline however often it queues
}

// atLeast grows the lease in steps, so that it is cheap to call often.
func (l *lease) atLeast(ctx context.Context, bytes int64) error {
	if bytes += l.ahead; bytes <= l.held {
		return nil
	}
	return l.grow(ctx, bytes+bytes/8)
}

// largest leaves room for small requests.
func (l *lease) largest() int64 { return l.server.MemoryBytes / 4 * 3 }

func (l *lease) tooLarge() error {
	return failf(http.StatusRequestEntityTooLarge,
		"the request needs more than the %d bytes of memory that this node allows one: send it in smaller pieces", l.largest())
}

var errNoMemory = cluster.Errorf(cluster.Overloaded, "requests are coming faster than this node can take them in: try again")

func (l *lease) grow(ctx context.Context, bytes int64) error {
	if bytes > l.largest() {
		return l.tooLarge()
	}
	l.wanted = bytes
	rt := l.server.Runtime
	for began := rt.Now(); ; l.waited = 0 {
		if l.permit != nil && l.post != nil && l.post.Departed() {
			return l.growDeparted(ctx, bytes, began)
		}
		err := l.queue(ctx, bytes, func() { l.evictFor(l.wanted) })
		if err == nil || l.post == nil || !l.post.Departed() || rt.Now()-began > departedMemoryWait {
			return err
		}
		_ = sched.Sleep(ctx, rt, write.CloseGrace) // an overloaded queue refuses at once
	}
}

// growDeparted is for a write that no refusal makes give back what it holds. Several could wait for each other, as streams can.
func (l *lease) growDeparted(ctx context.Context, bytes int64, began time.Duration) error {
	rt := l.server.Runtime
	for !l.tryGrow(bytes) && !l.server.streams.overdraw(l, bytes) {
		l.evictFor(bytes)
		if rt.Now()-began > departedMemoryWait || sched.Sleep(ctx, rt, memoryLook) != nil {
			return errNoMemory
		}
	}
	return nil
}

// queue waits for memory. The first call's meanwhile serves all later ones.
func (l *lease) queue(ctx context.Context, bytes int64, meanwhile func()) (err error) {
	rt := l.server.Runtime
	began := rt.Now() - l.waited
	if l.permit == nil {
		l.req.Cost.Bytes, l.req.Began, l.req.Timeout, l.req.Meanwhile = bytes, began, chart.DefaultTimeout, meanwhile
		l.permit, err = l.server.intake.Enter(ctx, l.req)
	} else {
		err = l.permit.Grow(ctx, bytes, began)
	}
	if err != nil && l.server.Spare.Exhausted() {
		return memory.ErrExhausted
	}
	if err != nil {
		return errNoMemory
	}
	l.held, l.waited = bytes, rt.Now()-began
	return nil
}

// tryGrow is grow without waiting.
func (l *lease) tryGrow(bytes int64) bool {
	if bytes > l.largest() || !l.permit.TryGrow(bytes) {
		return false
	}
	l.held = bytes
	return true
}

func (l *lease) keep(bytes int64) {
	l.held = min(l.held, bytes)
	l.permit.Keep(bytes)
}

// evictFor cuts off the slow senders whose memory keeps the lease from growing to so many bytes. A client's bulk
// writes take turns with its other requests, so neither cuts off the other.
func (l *lease) evictFor(bytes int64) {
	want := limiter.Want{Client: l.req.Client, Held: l.held, Bytes: bytes}
	for key := range l.server.bodies.Range {
		b := key.(*body)
		b.evictIfSlow(func() bool {
			holder := b.w.client
			return (holder != want.Client || !l.req.Patient && !b.patient) && l.server.intake.Obstructs(holder, want)
		})
	}
}

// pool is a typed sync.Pool of values whose zero is ready for use.
type pool[T any] struct{ sync.Pool }

func (p *pool[T]) get() *T {
	if v, ok := p.Get().(*T); ok {
		return v
	}
	return new(T)
}
