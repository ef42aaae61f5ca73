package control

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/replication/route"
)

// batcher runs one round at a time, for all who arrived before the round began. A caller never shares a
// round that is under way: a read sent before it arrived could miss a write acknowledged before it arrived.
type batcher[In, Out any] struct {
	rt        sched.Runtime
	run       func(ctx context.Context, in []In) (Out, error)
	unawaited bool // see route.Unawaited

	mu      locks.Mutex[batching]
	next    *round[In, Out]
	running bool
}

type round[In, Out any] struct {
	in      []In
	waiters int
	cancel  context.CancelFunc // nil until the round begins
	done    chan struct{}
	out     Out
	err     error
}

// do joins the next round. A round is cancelled when all its callers have left.
func (b *batcher[In, Out]) do(ctx context.Context, in In) (Out, error) { return b.doWithin(ctx, in, 0) }

// doWithin is do for a caller that expects others. If no round is under way, the next waits so long for them.
func (b *batcher[In, Out]) doWithin(ctx context.Context, in In, wait time.Duration) (out Out, err error) {
	b.mu.Lock()
	if b.next == nil {
		b.next = &round[In, Out]{done: make(chan struct{})}
	}
	r, idle := b.next, !b.running
	r.in, r.waiters, b.running = append(r.in, in), r.waiters+1, true
	b.mu.Unlock()
	if idle {
		b.rt.Go(func() { b.drain(wait) })
	}
	err = b.rt.Wait(ctx, r.done, sched.Forever)
	if err == nil {
		return r.out, r.err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	r.waiters--
	if r.waiters == 0 {
		if r.cancel != nil {
			r.cancel()
		} else {
			b.next = nil
		}
	}
	return out, err
}

func (b *batcher[In, Out]) drain(after time.Duration) {
	if after > 0 {
		_ = sched.Sleep(context.Background(), b.rt, after) // that context never ends
	}
	for {
		b.mu.Lock()
		r := b.next
		b.next, b.running = nil, r != nil
		if r == nil {
			b.mu.Unlock()
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		if r.cancel = cancel; b.unawaited {
			ctx = route.Unawaited(ctx)
		}
		b.mu.Unlock()
		r.out, r.err = b.run(ctx, r.in)
		cancel()
		close(r.done)
	}
}

// batching is the class of all batchers' locks.
type batching struct{}
