package admission_test

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/sim"
)

func TestOnlyALastingQueueAtTheCoresRefusesALargeWrite(t *testing.T) {
	for steps, refuses := range map[int]bool{200: false, 400: true} {
		simulate(t, func(p *sim.Process) {
			g, l := gate.NewCores(p, 2), limiter.New(p, opening, memory.Share{})
			l.Queue = func(admission.Class) time.Duration { return g.ParseQueue() }
			for range steps {
				p.Go(func() { g.Parse("agent", true, func() { p.Sleep(20 * time.Millisecond) }) })
			}
			p.Sleep(1500 * time.Millisecond)
			began := p.Now()
			if _, err := enter(p, l, "agent", admission.Cost{}); err != nil || p.Now() > began {
				t.Errorf("behind %d steps, a small write waited %v: %v", steps, p.Now()-began, err)
			}
			_, err := enter(p, l, "agent", admission.Cost{Cores: time.Second})
			if waited := p.Now() - began; errors.Is(err, limiter.ErrOverloaded) != refuses || waited < 400*time.Millisecond || waited > time.Second {
				t.Errorf("behind %d steps, a large one waited %v: %v", steps, waited, err)
			}
		})
	}
}

func TestAGateKnowsWhoseItsQueueIs(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		g, small, large, larger := gate.New(p, 1), admission.Flow{Class: 1}, admission.Flow{Class: 6}, admission.Flow{Class: 7}
		for _, flow := range []admission.Flow{small, larger, larger, large, larger, larger, large} {
			p.Go(func() {
				_ = g.Acquire(context.Background(), flow, 0, 1)
				p.Sleep(time.Second)
				g.Release(flow, 1)
			})
			p.Sleep(time.Microsecond)
		}
		during := g.Common()
		p.Sleep(10 * time.Second)
		_ = g.Acquire(context.Background(), small, 0, 1)
		if during != 1<<large.Class|1<<larger.Class || g.Common() != 1<<small.Class {
			t.Errorf("classes %b in the flood, and %b after it", during, g.Common())
		}
	})
}

func TestNoSizeStarvesAnother(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		g, turns := gate.New(p, 2), map[admission.Class]int{}
		for i := range 20 {
			flow := admission.Flow{Class: admission.Class(i % 2 * (admission.Sizes - 1))}
			p.Go(func() {
				for p.Now() < 5*time.Second {
					_ = g.Acquire(context.Background(), flow, p.Now(), 1)
					p.Sleep(time.Millisecond)
					turns[flow.Class]++
					g.Release(flow, 1)
				}
			})
		}
		p.Sleep(6 * time.Second)
		if small, large := turns[0], turns[admission.Sizes-1]; 2*small < 3*large || small > 3*large {
			t.Errorf("the smallest class had %d turns, and the largest %d", small, large)
		}
	})
}

func TestAShortChartPassesATickOfPosts(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		g, step := gate.NewCores(p, 4), func() { p.Sleep(time.Millisecond) }
		for range 600 {
			p.Go(func() {
				g.Parse("turbine", true, step)
				g.Apply(true, step)
			})
		}
		p.Sleep(5 * time.Millisecond)
		for range 20 {
			turn, _ := g.Take(context.Background(), admission.Flow{Class: admission.Cost{Cores: 40 * time.Millisecond}.Class()}, 0)
			step()
			turn.Leave()
		}
		if p.Now() > 50*time.Millisecond {
			t.Errorf("20 steps had ended after %v", p.Now())
		}
		p.Sleep(time.Second)
	})
}

func TestAChoreGivesWayToChartsAndStillEnds(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		g, ended := gate.NewCores(p, 2), time.Duration(0)
		for range 10 {
			p.Go(func() {
				for p.Now() < 5*time.Second {
					turn, _ := g.Take(context.Background(), admission.Flow{Class: 1}, p.Now())
					p.Sleep(time.Millisecond)
					turn.Leave()
				}
			})
		}
		var since time.Duration
		for range 100 {
			p.Sleep(2 * time.Millisecond)
			g.GiveWay(&since)
			ended = p.Now()
		}
		if ended < 230*time.Millisecond || ended > time.Second {
			t.Errorf("200 ms of work ended after %v", ended)
		}
		p.Sleep(6 * time.Second)
	})
}

// waitAmong returns how long a step waits while twenty queries of another class and age keep a gate full.
func waitAmong(t *testing.T, class, others admission.Class, age, othersAge time.Duration) (wait time.Duration) {
	simulate(t, func(p *sim.Process) {
		g := gate.New(p, 2)
		step := func(class admission.Class, age time.Duration) {
			_ = g.Acquire(context.Background(), admission.Flow{Class: class}, p.Now()-age, 1)
			p.Sleep(time.Millisecond)
			g.Release(admission.Flow{Class: class}, 1)
		}
		for range 20 {
			p.Go(func() {
				for p.Now() < 3*time.Second {
					step(others, othersAge)
				}
			})
		}
		if othersAge > 0 {
			p.Sleep(time.Second)
		}
		p.Sleep(time.Millisecond)
		began := p.Now()
		step(class, age)
		wait = p.Now() - began
		p.Sleep(4 * time.Second)
	})
	return wait
}

func TestAnOldLongChartPassesNewShortOnes(t *testing.T) {
	young, old := waitAmong(t, admission.Sizes-1, 0, 0, 0), waitAmong(t, admission.Sizes-1, 0, 1500*time.Millisecond, 0)
	if young < 20*time.Millisecond || old > 3*time.Millisecond {
		t.Errorf("a new one waited %v, and an old one %v", young, old)
	}
}

func TestNoOldFloodPassesABystander(t *testing.T) {
	for _, class := range []admission.Class{0, admission.Sizes - 1, admission.Applies} {
		if wait := waitAmong(t, class, 5, 0, time.Minute); wait > 3*time.Millisecond {
			t.Errorf("class %d waited %v", class, wait)
		}
	}
}

// endsOfLongQueries starts some queries of their own clients and sizes, a moment apart. Each has four goroutines.
func endsOfLongQueries(t *testing.T, steps ...int) []time.Duration {
	ends := make([]time.Duration, len(steps))
	simulate(t, func(p *sim.Process) {
		g := gate.New(p, 2)
		for i, left := range steps {
			flow, born := admission.Flow{Client: strconv.Itoa(i), Class: admission.Class(8 - i)}, p.Now()
			for range 4 {
				p.Go(func() {
					for left > 0 {
						left--
						_ = g.Acquire(context.Background(), flow, born, 1)
						p.Sleep(time.Millisecond)
						g.Release(flow, 1)
					}
					ends[i] = p.Now()
				})
			}
			p.Sleep(time.Millisecond)
		}
		p.Sleep(time.Minute)
	})
	return ends
}

func TestLongQueriesEndInTheOrderInWhichTheyBegan(t *testing.T) {
	for i, end := range endsOfLongQueries(t, 200, 200, 200) {
		if want := time.Duration(i+1) * 100 * time.Millisecond; (end - want).Abs() > 3*time.Millisecond {
			t.Errorf("query %d ended after %v, want %v", i, end, want)
		}
	}
}

func TestAHugeQueryHoldsUpALongOneOnlyForAMoment(t *testing.T) {
	if ends := endsOfLongQueries(t, 10_000, 200); ends[1] > 800*time.Millisecond {
		t.Errorf("they ended after %v", ends)
	}
}
