package admission_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/sim"
)

func TestChoresPauseForABurstOfQueriesAndHalfOfAFlood(t *testing.T) {
	const work = 20 * time.Second
	for name, c := range map[string]struct {
		class        admission.Class
		lasts, delay time.Duration
	}{
		"burst":  {1, 5 * time.Second, 5 * time.Second},
		"flood":  {1, time.Minute, gate.MostYield + work},
		"writes": {admission.Parses, time.Minute, 0},
		"export": {admission.Streams, time.Minute, 0},
	} {
		simulate(t, func(p *sim.Process) {
			g := gate.NewCores(p, 2)
			for range 10 {
				p.Go(func() {
					for p.Now() < c.lasts {
						turn, _ := g.Take(context.Background(), admission.Flow{Class: c.class}, p.Now())
						p.Sleep(5 * time.Millisecond)
						turn.Leave()
					}
				})
			}
			for range 3 {
				p.Go(func() {
					for range work / (10 * time.Millisecond) {
						p.Sleep(10 * time.Millisecond)
						_ = g.Yield(context.Background())
					}
					if delay := p.Now() - work; (delay - c.delay).Abs() > 500*time.Millisecond {
						t.Errorf("%s: a chore was held up for %v, want %v", name, delay, c.delay)
					}
				})
			}
			p.Sleep(2 * time.Minute)
		})
	}
}
