package sched

import (
	"context"

	"github.com/shardline/shardline/internal/base/locks"
)

// Slots is a Semaphore that live work shares, so no holder may wait for an object store. The checked build sees to that.
type Slots struct{ free Semaphore }

// NewSlots returns n free Slots.
func NewSlots(n int) Slots { return Slots{NewSemaphore(n)} }

// Acquire takes a slot, or fails when ctx ends.
func (s Slots) Acquire(ctx context.Context, rt Runtime) error {
	err := s.free.Acquire(ctx, rt)
	if err == nil {
		locks.NoteSlots(1)
	}
	return err
}

// Release must be called by the goroutine that acquired.
func (s Slots) Release() {
	locks.NoteSlots(-1)
	s.free.Release()
}

// Places is Slots or a Semaphore, for work that takes one or the other.
type Places interface {
	Acquire(ctx context.Context, rt Runtime) error
	Release()
}
