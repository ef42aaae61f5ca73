// Package sched is the only door from protocol code to time, concurrency and chance, so that a
// simulation can run that code from one seed.
//
// Code that takes a Runtime keeps four rules:
//   - It starts goroutines with Go, and blocks only in Wait. Channel operations that cannot block are fine.
//   - It holds no mutex across Wait, a network call or a file sync.
//   - It takes time and randomness from the Runtime, and deadlines from WithTimeout.
//   - It never lets the order of a map decide what it sends or stores.
package sched

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
)

// ErrTimeout is what Wait returns when its time limit passes.
var ErrTimeout = errors.New("wait timed out")

// Forever is the time limit of a Wait that has none.
const Forever time.Duration = -1

// Runtime runs goroutines and tells the time.
type Runtime interface {
	// Now is the monotonic time since some fixed moment.
	Now() time.Duration
	// Wall is the machine's clock, which may jump. No promise rests on it.
	Wall() time.Time
	// Rand returns random bits.
	Rand() uint64
	// Go runs f concurrently.
	Go(f func())
	// Wait receives once from ch, which may be nil. It fails with ErrTimeout after limit, or with ctx's error.
	Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) error
	// WithTimeout is context.WithTimeout on this Runtime's clock.
	WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc)
}

// Spender is a Runtime on which computing takes no time unless it is told so.
type Spender interface{ Spend(d time.Duration) }

// Spend tells a simulation about how long the caller has just computed. It may block, as Wait does.
func Spend(rt Runtime, d time.Duration) {
	if s, ok := rt.(Spender); ok {
		s.Spend(d)
	}
}

// Real is the Runtime of a running node.
var Real Runtime = realRuntime{start: time.Now()}

type realRuntime struct{ start time.Time }

func (r realRuntime) Now() time.Duration { return time.Since(r.start) }
func (realRuntime) Wall() time.Time      { return time.Now() }
func (realRuntime) Rand() uint64         { return rand.Uint64() }
func (realRuntime) Go(f func())          { go f() }

func (realRuntime) WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, limit)
}

func (realRuntime) Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) error {
	locks.CheckNoneHeld()
	var expired <-chan time.Time
	if limit != Forever {
		timer := time.NewTimer(limit)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-ch:
		return nil
	case <-expired:
		return ErrTimeout
	case <-ctx.Done():
		return ctx.Err()
	}
}
