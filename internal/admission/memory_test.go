package admission_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/sim"
)

func TestALeaseOutwaitsACollection(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		ends := p.Now() + time.Second
		a := memory.NewAllowance(p, memory.Share{Most: 128 << 20, Spare: func() (int64, bool) { return 1 << 30, p.Now() < ends }})
		if err := a.Lease("", func() {}).Resize(context.Background(), 1<<20, 100*time.Millisecond); err != nil || p.Now() < ends {
			t.Errorf("%v before the collection's end: %v", ends-p.Now(), err)
		}
	})
}

func TestALeaseDoesNotOutwaitOneCollectionAfterAnother(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		began := p.Now()
		a := memory.NewAllowance(p, memory.Share{Most: 128 << 20, Spare: func() (int64, bool) {
			return -1 << 30, (p.Now()-began)%(400*time.Millisecond) < 300*time.Millisecond
		}})
		ctx, cancel := p.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		if err := a.Lease("", func() {}).Resize(ctx, 64<<20, 200*time.Millisecond); err == nil || p.Now()-began > time.Second {
			t.Errorf("after %v: %v", p.Now()-began, err)
		}
	})
}

func TestALoneRequestNeedsRoomInTheHeap(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		spare := int64(-20 << 20)
		share := memory.Share{Most: 64 << 20, Spare: func() (int64, bool) { return spare, false }}
		a, l := memory.NewAllowance(p, share), limiter.New(p, time.Second, share)
		fit := func(bytes int64) (write, query bool) {
			lease := a.Lease("", func() {})
			defer lease.TryResize(0)
			ctx, cancel := p.WithTimeout(context.Background(), time.Second)
			defer cancel()
			permit, err := l.Enter(ctx, limiter.Request{Cost: admission.Cost{Bytes: bytes}, Began: p.Now(), Timeout: time.Second})
			permit.Release()
			return lease.TryResize(min(bytes, a.Largest(bytes))), err == nil
		}
		if write, query := fit(40 << 20); write || query {
			t.Errorf("a full heap took a large write: %t; a large query: %t", write, query)
		}
		if write, query := fit(20 << 20); !write || !query {
			t.Errorf("it took a smaller write: %t; a smaller query: %t", write, query)
		}
		spare = -1 << 30 // a node that was reopened with less memory than its index takes
		if write, query := fit(share.Most / tuning.LeastShare); !write || !query {
			t.Errorf("a heap that stays full took an ordinary write: %t; an ordinary query: %t", write, query)
		}
		_, live := tuning.Heap(256 << 20)
		spare = live - 5*tuning.Split(256<<20).Heads/2 - 16<<20 // a full store, and the runtime
		if write, query := fit(64 << 20); !write || !query {
			t.Errorf("the smallest node took the largest write: %t; the largest query: %t", write, query)
		}
	})
}

func TestNoTurnBeginsWhileTheBrakeIsOn(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		cores, ends := gate.NewCores(p, 2), p.Now()+time.Second
		cores.Brake = func() { p.Sleep(max(0, ends-p.Now())) }
		cores.Apply(false, func() {})
		if p.Now() >= ends {
			t.Error("a small write waited")
		}
		cores.Apply(true, func() {
			if p.Now() < ends {
				t.Error("a large write did not wait")
			}
		})
	})
}

func TestAClientThatHoldsLittleGetsMemoryInAnothersFlood(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		a := memory.NewAllowance(p, memory.Share{Most: 64 << 20})
		ctx, ends := context.Background(), p.Now()+5*time.Second
		for range 80 {
			p.Go(func() {
				for lease := a.Lease("flood", func() {}); p.Now() < ends; lease.TryResize(0) {
					if lease.Resize(ctx, 1<<20, 100*time.Millisecond) == nil {
						p.Sleep(400 * time.Millisecond)
					}
				}
			})
			p.Sleep(5 * time.Millisecond)
		}
		for range 10 {
			lease := a.Lease("other", func() {})
			if err := lease.Resize(ctx, 4<<20, 100*time.Millisecond); err != nil {
				t.Errorf("at %v: %v", p.Now(), err)
			}
			lease.TryResize(0)
			p.Sleep(130 * time.Millisecond)
		}
		p.Sleep(5 * time.Second)
	})
}
