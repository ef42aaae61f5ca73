package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Sleep waits for d. It fails only when ctx ends.
func Sleep(ctx context.Context, rt Runtime, d time.Duration) error {
	_ = rt.Wait(ctx, nil, max(d, 0))
	return ctx.Err()
}

// Beat returns the time until the Runtime's clock next passes a multiple of period. Loops that wait for beats wake
// together, and waking an idle process costs far more than what most of them then do.
func Beat(rt Runtime, period time.Duration) time.Duration { return period - rt.Now()%period }

// Signal wakes one waiter. Notifications that arrive before it waits count as one.
type Signal chan struct{}

// NewSignal returns a Signal that has not been notified.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Semaphore limits how many goroutines do something at once.
type Semaphore chan struct{}

// NewSemaphore returns a Semaphore with n free places.
func NewSemaphore(n int) Semaphore {
	s := make(Semaphore, n)
	for range n {
		s.Release()
	}
	return s
}

// Acquire takes a place, or fails when ctx ends.
func (s Semaphore) Acquire(ctx context.Context, rt Runtime) error { return rt.Wait(ctx, s, Forever) }

// Release gives a place back.
func (s Semaphore) Release() { s <- struct{}{} }

// Each calls f(0) to f(n-1), at most width at a time, and returns the first error once all have returned.
func Each(rt Runtime, n, width int, f func(i int) error) error {
	var (
		next, running atomic.Int64
		once          sync.Once
		first         error
		done          = make(chan struct{})
	)
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			if err := f(i); err != nil {
				once.Do(func() { first = err })
			}
		}
		if running.Add(-1) == 0 {
			close(done)
		}
	}
	workers := max(1, min(n, width))
	running.Store(int64(workers))
	for range workers - 1 {
		rt.Go(work)
	}
	work()
	_ = rt.Wait(context.Background(), done, Forever)
	return first
}
