package admission_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/sim"
)

// A starved node takes longer to call a deadlocked replica halted than a chart waits for its turn.
func TestRequestsBehindThoseThatHangAreNoOverload(t *testing.T) {
	for _, hang := range []bool{true, false} {
		simulate(t, func(p *sim.Process) {
			l, cost := limiter.New(p, opening, memory.Share{}), admission.Cost{Cores: time.Second}
			l.Patience = func(c admission.Cost) time.Duration { return c.Cores / 2 }
			for range 3 {
				first, _ := enter(p, l, "a", cost)
				p.Go(func() {
					for range 4 {
						if p.Sleep(500 * time.Millisecond); !hang {
							first.Moves()
						}
					}
					first.Stall()
				})
			}
			if _, err := enter(p, l, "a", cost); (err == nil) != hang {
				t.Errorf("that they hang is %t, and the next request got %v", hang, err)
			}
		})
	}
}

// For five seconds a repair or another program takes the cores, and every message is late.
func TestOthersQueuesGetNoUsualLoadRefused(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, queue, refused := limiter.New(p, opening, memory.Share{}), time.Duration(0), 0
		l.Queue = func(admission.Class) time.Duration { return queue }
		for i := range 500 {
			if queue = 0; 150 <= i && i < 400 {
				queue = 1200 * time.Millisecond
			}
			p.Go(func() {
				permit, err := enter(p, l, "a", admission.Cost{Cores: 5 * time.Millisecond})
				if err != nil {
					refused++
				}
				p.Sleep(10*time.Millisecond + queue/4)
				permit.Queued(queue)
				permit.Finish()
			})
			p.Sleep(20 * time.Millisecond)
		}
		if p.Sleep(5 * time.Second); refused > 0 {
			t.Errorf("%d were refused", refused)
		}
	})
}

func TestAFloodIsRefusedAsItComes(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, refused, atOnce := limiter.New(p, opening, memory.Share{}), 0, 0
		l.Queue = func(admission.Class) time.Duration { return time.Minute }
		p.Sleep(time.Second / 10)
		for range 400 {
			p.Go(func() {
				for ; p.Now() < 10*time.Second; p.Sleep(100 * time.Millisecond) {
					began := p.Now()
					if _, err := enter(p, l, "a", admission.Cost{Cores: time.Second}); err == nil || p.Now()-began > time.Second {
						t.Errorf("got %v after %v", err, p.Now()-began)
					}
					if refused++; p.Now() == began {
						atOnce++
					}
				}
			})
		}
		if p.Sleep(12 * time.Second); atOnce < refused*98/100 {
			t.Errorf("%d of %d were refused at once", atOnce, refused)
		}
	})
}

// One gateway's part of a burst that is a little more than the cores can do. Its long charts take 3 s.
func TestAFewLongRequestsAmongManyAreNoFlood(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, queue := limiter.New(p, opening, memory.Share{}), time.Duration(0)
		l.Queue = func(admission.Class) time.Duration { return queue }
		for i := range 300 {
			if queue = 0; 100 <= i && i < 250 {
				queue = 2500 * time.Millisecond
			}
			work, queued := 30*time.Millisecond, queue/4
			if i%25 == 0 {
				work, queued = 600*time.Millisecond, queue
			}
			p.Go(func() {
				permit, err := enter(p, l, "a", admission.Cost{Cores: work})
				if err != nil {
					t.Errorf("request %d, of %v, got %v", i, work, err)
				}
				p.Sleep(work/2 + queued)
				permit.Queued(queued)
				permit.Finish()
			})
			p.Sleep(40 * time.Millisecond)
		}
		p.Sleep(10 * time.Second)
	})
}

// Where messages fill the cores, a flood's own queries stand still for seconds.
func TestAFloodWhoseQueriesHangIsStillRefusedEarly(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, late := limiter.New(p, opening, memory.Share{}), 0
		l.Patience = func(admission.Cost) time.Duration { return time.Second }
		for range 500 {
			p.Go(func() {
				began := p.Now()
				permit, err := enter(p, l, "a", admission.Cost{Cores: time.Second})
				if err != nil && p.Now()-began > time.Second {
					late++
				}
				p.Sleep(5 * time.Second)
				permit.Release()
			})
			p.Sleep(20 * time.Millisecond)
		}
		if p.Sleep(11 * time.Second); late > 0 {
			t.Errorf("%d were turned away late", late)
		}
	})
}

// Each comes at the cost of its plan. Those that are planned late stay in that class, and end as far more work.
func TestAFloodOfNewKindsIsRefusedEarly(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, late := limiter.New(p, 3*time.Millisecond, memory.Share{}), 0
		for range 500 {
			p.Go(func() {
				began := p.Now()
				permit, err := enter(p, l, "a", admission.Cost{Cores: time.Millisecond})
				if err == nil {
					p.Sleep(200 * time.Millisecond)
					err = permit.Change(t.Context(), admission.Cost{Cores: 100 * time.Millisecond, Size: time.Millisecond}, nil)
					permit.Release()
				}
				if err != nil && p.Now()-began > time.Second {
					late++
				}
			})
			p.Sleep(10 * time.Millisecond)
		}
		if p.Sleep(6 * time.Second); late > 0 {
			t.Errorf("%d were turned away late", late)
		}
	})
}

// fill starts requests that never end until one is refused, and returns how long that one took.
func fill(p *sim.Process, l *limiter.Limiter, cost admission.Cost) time.Duration {
	for {
		began := p.Now()
		if _, err := enter(p, l, "a", cost); err != nil {
			return p.Now() - began
		}
	}
}

func TestALimitThatGrewLongAgoDelaysNoRefusal(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, cost := limiter.New(p, opening, memory.Share{}), admission.Cost{Transit: 400 * time.Millisecond}
		first, _ := enter(p, l, "a", cost)
		first.Finish()
		p.Sleep(3 * time.Second)
		if took := fill(p, l, cost); took > time.Second {
			t.Errorf("the refusal took %v", took)
		}
	})
}

// A flood's first wave never waited, but its ends repay the debt of those behind it.
func TestALongQueueIsRefusedThoughItsDebtIsRepaid(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, queue, refused := limiter.New(p, time.Minute, memory.Share{}), time.Duration(0), 0
		l.Queue = func(admission.Class) time.Duration { return queue }
		for _, wave := range []int{40, 70} {
			for range wave {
				p.Go(func() {
					permit, err := enter(p, l, "a", admission.Cost{Cores: 100 * time.Millisecond})
					if err != nil {
						refused++
					}
					p.Sleep(200 * time.Millisecond)
					permit.Release()
				})
			}
			p.Sleep(100 * time.Millisecond)
			queue = time.Minute
		}
		if p.Sleep(time.Second); refused == 0 {
			t.Error("none was refused within a second")
		}
	})
}
