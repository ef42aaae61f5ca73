package admission_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/sim"
)

const opening = 500 * time.Millisecond

func simulate(t *testing.T, main func(p *sim.Process)) {
	t.Helper()
	simulateWorld(t, func(_ *sim.World, p *sim.Process) { main(p) })
}

func enter(p *sim.Process, l *limiter.Limiter, client string, cost admission.Cost) (*limiter.Permit, error) {
	ctx, cancel := p.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	return l.Enter(ctx, limiter.Request{Client: client, Cost: cost, Began: p.Now(), Timeout: 5 * time.Second})
}

func TestFullFlowHoldsUpOnlyItself(t *testing.T) {
	for _, long := range []admission.Cost{{Cores: time.Second}, {Cores: time.Millisecond, Disk: time.Second}, {Bytes: 40 << 20}} {
		simulate(t, func(p *sim.Process) {
			l := limiter.New(p, opening, memory.Share{Most: 128 << 20})
			var held []*limiter.Permit
			for long.Bytes == 0 && len(held) < 3 || len(held) == 0 {
				permit, _ := enter(p, l, "flood", long)
				held = append(held, permit)
			}
			if _, err := enter(p, l, "flood", long); !errors.Is(err, limiter.ErrOverloaded) {
				t.Errorf("%+v: one more got %v", long, err)
			}
			began := p.Now()
			other, _ := enter(p, l, "other", long)
			small, _ := enter(p, l, "flood", admission.Cost{Cores: 10 * time.Millisecond, Bytes: 1 << 10})
			if other == nil || small == nil || p.Now() > began {
				t.Errorf("%+v: another client or a small request had to wait", long)
			}
			for _, permit := range append(held, other, small) {
				permit.Release()
			}
			if s := l.State(); !s.Idle {
				t.Errorf("at the end: %+v", s)
			}
		})
	}
}

func TestOutageIsNoOverload(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, cost := limiter.New(p, opening, memory.Share{Most: 128 << 20}), admission.Cost{Cores: time.Second, Bytes: 10 << 20}
		for range 6 {
			permit, err := enter(p, l, "a", cost)
			if err != nil {
				t.Errorf("behind requests that wait for a lost node: %v", err)
			}
			permit.Stall()
		}
		if _, err := enter(p, l, "a", cost); !errors.Is(err, limiter.ErrStalled) {
			t.Errorf("once they hold its memory: %v", err)
		}
	})
}

func TestMemoryFollowsTheHeap(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		spare, behind := int64(-1), false
		l := limiter.New(p, opening, memory.Share{Most: 128 << 20, Spare: func() (int64, bool) { return spare, behind }})
		large, _ := take(p, l, "a", 1)
		second, _ := take(p, l, "b", 1)
		small, _ := take(p, l, "c", 1)
		if !large.TryGrow(60<<20) || second.TryGrow(20<<20) || !small.TryGrow(1<<20) {
			t.Error("a full heap should take one large request, and small ones beside it")
		}
		spare, behind = 1<<30, true
		if second.TryGrow(20 << 20) {
			t.Error("a large request grew while the collector was behind")
		}
		behind = false
		if !second.TryGrow(20 << 20) {
			t.Error("the room did not come back")
		}
	})
}

func TestGateServesWhoHoldsLeast(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		g, flood := gate.New(p, 2), admission.Flow{Client: "flood"}
		var order []string
		for age, client := range []string{"flood", "flood", "flood", "other"} {
			p.Go(func() {
				_ = g.Acquire(context.Background(), admission.Flow{Client: client}, time.Duration(age), 1)
				order = append(order, client)
			})
			p.Sleep(time.Millisecond)
		}
		g.Release(flood, 1)
		p.Sleep(time.Millisecond)
		if !slices.Equal(order, []string{"flood", "flood", "other"}) {
			t.Errorf("got %v", order)
		}
	})
}

func TestStreamsTakeWhatOthersLeave(t *testing.T) {
	const streams, step, lasting = 16, 20 * time.Millisecond, 10 * time.Second
	running := func(queued time.Duration) (mean float64) {
		simulate(t, func(p *sim.Process) {
			l := limiter.New(p, opening, memory.Share{Most: 128 << 20})
			for range streams {
				p.Go(func() {
					for p.Now() < lasting {
						req := limiter.Request{Client: "a", Cost: admission.Cost{Cores: time.Millisecond, Stream: true}, Began: p.Now(), Patient: true}
						permit, _ := l.Enter(context.Background(), req)
						p.Sleep(step)
						mean += step.Seconds() / lasting.Seconds()
						permit.Queued(queued)
						permit.Release()
					}
				})
			}
			p.Sleep(2 * lasting)
			if s := l.State(); !s.Idle || s.Limit != opening {
				t.Errorf("at the end: %+v", s)
			}
		})
		return mean
	}
	if calm, busy := running(time.Millisecond), running(50*time.Millisecond); calm < streams-1 || busy < 1 || busy > streams/4 {
		t.Errorf("%.1f ran at once on a calm cluster, and %.1f on a busy one", calm, busy)
	}
}

func TestQueueForMemoryThatDoesNotMoveIsRefusedPromptly(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, cost := limiter.New(p, opening, memory.Share{Most: 128 << 20}), admission.Cost{Cores: time.Millisecond, Bytes: 50 << 20}
		sending, _ := enter(p, l, "a", cost)
		sending.Finish()
		refused := 0
		for range 10 {
			p.Go(func() {
				if _, err := enter(p, l, "a", cost); errors.Is(err, limiter.ErrOverloaded) {
					refused++
				}
			})
		}
		p.Sleep(time.Second)
		if refused != 10 {
			t.Errorf("%d of 10 were refused within a second", refused)
		}
	})
}

func TestLargeWritesAndQueriesTakeTurns(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		const step = time.Millisecond
		g, running, most := gate.NewCores(p, 2), 0, 0
		for range 50 {
			p.Go(func() {
				g.Apply(true, func() {
					running++
					most = max(most, running)
					p.Sleep(step)
					running--
				})
			})
		}
		p.Sleep(step / 2)
		began := p.Now()
		g.Apply(false, func() {})
		small := p.Now() - began
		turn, _ := g.Take(context.Background(), admission.Flow{}, began)
		query := p.Now() - began
		turn.Leave()
		p.Sleep(time.Second)
		if most != 2 || small > 0 || query > step || !g.Idle() {
			t.Errorf("%d large writes ran at once; a small one waited %v, and a query %v", most, small, query)
		}
	})
}

func TestNoStreamBeginsBehindItsClientsOthersInAnOverload(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l := limiter.New(p, opening, memory.Share{Most: 128 << 20})
		step := limiter.Request{Client: "a", Cost: admission.Cost{Cores: time.Second, Stream: true}, Patient: true}
		ctx, cancel := p.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		for range 4 {
			p.Go(func() { _, _ = l.Enter(ctx, step) })
		}
		p.Sleep(time.Millisecond)
		if err := l.CheckStream("a", "a"); err != nil {
			t.Errorf("with nothing refused: %v", err)
		}
		for err := error(nil); err == nil; {
			_, err = enter(p, l, "a", admission.Cost{Cores: time.Second})
		}
		if own, other := l.CheckStream("a", "a"), l.CheckStream("b", "b"); own == nil || other != nil {
			t.Errorf("its client got %v, and another %v", own, other)
		}
		p.Sleep(500 * time.Millisecond)
		if err := l.CheckStream("a", "a"); err != nil {
			t.Errorf("once the refusals have ended: %v", err)
		}
	})
}

func TestModestClientBeginsStreamsInAnOverload(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l := limiter.New(p, opening, memory.Share{Most: 128 << 20})
		ctx, cancel := p.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		for _, client := range []string{"flood", "flood", "other"} {
			p.Go(func() {
				_, _ = l.Enter(ctx, limiter.Request{Client: client + " exports", Cost: admission.Cost{Cores: opening, Stream: true}, Patient: true})
			})
			p.Sleep(time.Millisecond)
		}
		for err := error(nil); err == nil; {
			_, err = enter(p, l, "flood", admission.Cost{Cores: time.Second})
		}
		if own, other := l.CheckStream("flood", "flood exports"), l.CheckStream("other", "other exports"); own == nil || other != nil {
			t.Errorf("the flood's client got %v, and the other %v", own, other)
		}
	})
}

// One of many gateways sees a few requests a second of a flood that five clients make alike.
func TestFewOfEqualClientsAreModestByChance(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		const requests = 2000
		l, passed := limiter.New(p, opening, memory.Share{}), 0
		l.Queue = func(admission.Class) time.Duration { return time.Minute }
		for range requests {
			p.Go(func() {
				if permit, err := enter(p, l, strconv.Itoa(int(p.Rand()%5)), admission.Cost{Cores: time.Second}); err == nil {
					passed++
					permit.Release()
				}
			})
			p.Sleep(250 * time.Millisecond)
		}
		if passed > 3*requests/100 {
			t.Errorf("%d of %d passed the nodes' queues", passed, requests)
		}
	})
}

// A burst is being worked off when a flood comes.
func TestNoRefusalComesLate(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, refused := limiter.New(p, time.Second, memory.Share{}), 0
		ask := func(count int) {
			for range count {
				p.Go(func() {
					began := p.Now()
					permit, err := enter(p, l, "a", admission.Cost{Cores: time.Second})
					if err != nil {
						refused++
						if wait := p.Now() - began; wait > time.Second {
							t.Errorf("refused after %v", wait)
						}
					}
					p.Sleep(10 * time.Millisecond)
					permit.Release()
				})
				p.Sleep(time.Microsecond)
			}
		}
		ask(150)
		p.Sleep(1100 * time.Millisecond)
		ask(300)
		p.Sleep(5 * time.Second)
		if refused == 0 {
			t.Error("none was refused")
		}
	})
}

// One request ends every 10 ms. The last of a burst of 150 waits well past its deadline, but the queue is shrinking by then.
func TestOnlyAQueueThatHasNotShrunkRefuses(t *testing.T) {
	for burst, refuses := range map[int]bool{150: false, 300: true} {
		simulate(t, func(p *sim.Process) {
			l, refused := limiter.New(p, time.Second, memory.Share{}), 0
			for range burst {
				p.Go(func() {
					permit, err := enter(p, l, "a", admission.Cost{Cores: time.Second})
					if err != nil {
						refused++
					}
					p.Sleep(10 * time.Millisecond)
					permit.Release()
				})
				p.Sleep(time.Microsecond)
			}
			p.Sleep(5 * time.Second)
			if refused > 0 != refuses {
				t.Errorf("%d of %d were refused", refused, burst)
			}
		})
	}
}
