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

// take enters with so much memory, as a request's body does.
func take(p *sim.Process, l *limiter.Limiter, client string, bytes int64) (*limiter.Permit, error) {
	return enter(p, l, client, admission.Cost{Bytes: bytes})
}

func TestARequestOutwaitsACollection(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		ends := p.Now() + 2*time.Second
		l := limiter.New(p, opening, memory.Share{Most: 128 << 20, Spare: func() (int64, bool) { return 1 << 30, p.Now() < ends }})
		if _, err := take(p, l, "", 1<<20); err != nil || p.Now() < ends {
			t.Errorf("%v before the collection's end: %v", ends-p.Now(), err)
		}
	})
}

func TestARequestDoesNotOutwaitOneCollectionAfterAnother(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		began := p.Now()
		l := limiter.New(p, opening, memory.Share{Most: 128 << 20, Spare: func() (int64, bool) {
			return -1 << 30, (p.Now()-began)%(400*time.Millisecond) < 300*time.Millisecond
		}})
		if _, err := take(p, l, "", 64<<20); err == nil || p.Now()-began > 1200*time.Millisecond {
			t.Errorf("after %v: %v", p.Now()-began, err)
		}
	})
}

func TestALoneRequestNeedsRoomInTheHeap(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		spare := int64(-20 << 20)
		share := memory.Share{Most: 64 << 20, Spare: func() (int64, bool) { return spare, false }}
		l := limiter.New(p, time.Second, share)
		fit := func(bytes int64) (write, query bool) {
			body, _ := take(p, l, "", 1)
			write = body.TryGrow(min(bytes, share.Most/4*3))
			body.Release()
			permit, err := take(p, l, "", bytes)
			permit.Release()
			return write, err == nil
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
		l, ends := limiter.New(p, opening, memory.Share{Most: 64 << 20}), p.Now()+5*time.Second
		for range 80 {
			p.Go(func() {
				for p.Now() < ends {
					permit, err := take(p, l, "flood", 1<<20)
					p.Sleep(time.Millisecond)
					if err == nil {
						p.Sleep(400 * time.Millisecond)
					}
					permit.Release()
				}
			})
			p.Sleep(5 * time.Millisecond)
		}
		for range 10 {
			began := p.Now()
			permit, err := take(p, l, "other", 4<<20)
			if err != nil || p.Now() > began {
				t.Errorf("after %v: %v", p.Now()-began, err)
			}
			permit.Release()
			p.Sleep(130 * time.Millisecond)
		}
		p.Sleep(5 * time.Second)
	})
}

// Each holds what the other needs to go on.
func TestOfTwoBodiesThatOutgrowTheMemoryOneIsRefused(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, grown, began := limiter.New(p, opening, memory.Share{Most: 64 << 20}), 0, p.Now()
		for i, client := range []string{"a", "b"} {
			permit, _ := take(p, l, client, 30<<20)
			p.Go(func() {
				defer permit.Release()
				p.Sleep(time.Duration(i) * time.Millisecond)
				if permit.Grow(context.Background(), 40<<20, p.Now()) == nil {
					grown++
				}
			})
		}
		p.Sleep(500 * time.Millisecond)
		if held := l.State().Bytes; held != 60<<20 {
			t.Errorf("they hold %d bytes while they wait", held)
		}
		p.Sleep(began + time.Second - p.Now())
		if s := l.State(); grown != 1 || !s.Idle {
			t.Errorf("%d have grown within a second: %+v", grown, s)
		}
	})
}
