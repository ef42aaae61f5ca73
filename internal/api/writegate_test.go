package api

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// gateRun offers writes to a cluster that stores one after another, and counts what becomes of them.
type gateRun struct {
	gate *writeGate
	each time.Duration // the cluster's time for one write

	mu                 sync.Mutex
	freeAt             time.Time
	stored, shed, late int
	slowest            time.Duration
}

func (r *gateRun) offer(t *testing.T, writes int, every time.Duration) {
	var all sync.WaitGroup
	for range writes {
		all.Go(func() { r.write(t) })
		time.Sleep(every)
	}
	all.Wait()
}

func (r *gateRun) write(t *testing.T) {
	began, outcome := time.Now(), &r.stored
	if r.gate.crowded() {
		outcome = &r.shed
	} else if ticket, err := r.gate.enter(t.Context(), 12_000); err != nil {
		outcome = &r.late
	} else {
		r.mu.Lock()
		wait := max(time.Until(r.freeAt), 0) + r.each
		r.freeAt = time.Now().Add(wait)
		r.mu.Unlock()
		time.Sleep(wait)
		r.gate.leave(ticket, true)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	*outcome++
	r.slowest = max(r.slowest, time.Since(began))
}

func TestOverloadIsShedEarlyAndKeepsTheClusterBusy(t *testing.T) {
	for _, each := range []time.Duration{2 * time.Millisecond, 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const capacity = 5000
			r := &gateRun{gate: &newWriteGates().small, each: each}
			r.offer(t, 3*capacity, each/3)
			if r.stored < capacity || r.late > r.shed/10 || r.slowest >= writeTimeout {
				t.Errorf("at %v a write: %d stored, %d shed, %d refused after a wait, the slowest in %v", each, r.stored, r.shed, r.late, r.slowest)
			}
			before := r.stored
			if r.offer(t, 100, 2*each); r.stored != before+100 {
				t.Errorf("after the overload, %d writes of 100 were stored", r.stored-before)
			}
		})
	}
}

func TestABurstAndATakeOverRefuseNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &gateRun{gate: &newWriteGates().small, each: 2 * time.Millisecond}
		r.offer(t, 500, 100*time.Microsecond)
		r.freeAt = time.Now().Add(700 * time.Millisecond)
		if r.offer(t, 1000, 4*time.Millisecond); r.stored != 1500 {
			t.Errorf("%d writes of 1,500 were stored", r.stored)
		}
	})
}
