package admission_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/sim"
)

func askFor(main *sim.Process, timeout time.Duration) limiter.Request {
	return limiter.Request{Cost: admission.Cost{Cores: 200 * time.Millisecond}, Began: main.Now(), Timeout: timeout}
}

func TestAStarvedGatewayStartsOnlyWhatCanEndInTime(t *testing.T) {
	simulateWorld(t, func(w *sim.World, main *sim.Process) {
		l := limiter.New(main, time.Second, memory.Share{})
		for range 200 {
			wait, timeout, began := w.Between(time.Second, 10*time.Second), w.Between(time.Second, 10*time.Second), main.Now()
			l.Starved = func() time.Duration { return wait }
			p, err := l.Enter(context.Background(), askFor(main, timeout))
			p.Release()
			if errors.Is(err, limiter.ErrOverloaded) != (wait > timeout) || main.Now()-began > timeout/5 {
				w.Failf("with messages of %v and a timeout of %v: %v after %v", wait, timeout, err, main.Now()-began)
			}
			main.Sleep(3 * time.Second)
		}
	})
}

func TestAStarvedGatewayTakesSilenceForNoOutage(t *testing.T) {
	simulateWorld(t, func(w *sim.World, main *sim.Process) {
		l := limiter.New(main, 100*time.Millisecond, memory.Share{})
		l.Starved = func() time.Duration { return 2 * time.Second }
		l.Held(3 * time.Second)
		if refused := refusalsOfACrowd(main, l); refused == 0 {
			w.Failf("none was refused")
		}
	})
}

// refusalsOfACrowd asks for a dozen requests at once, of which those that start hold their places past their timeouts.
func refusalsOfACrowd(main *sim.Process, l *limiter.Limiter) (refused int) {
	for range 12 {
		main.Go(func() {
			p, err := l.Enter(context.Background(), askFor(main, 5*time.Second))
			if errors.Is(err, limiter.ErrOverloaded) {
				refused++
			}
			main.Sleep(6 * time.Second)
			p.Release()
		})
	}
	main.Sleep(time.Second)
	return refused
}

func TestRequestsThatTimeOutRepayNoDebt(t *testing.T) {
	simulateWorld(t, func(w *sim.World, main *sim.Process) {
		l := limiter.New(main, time.Second, memory.Share{})
		var hung []*limiter.Permit
		for range 5 {
			p, _ := l.Enter(context.Background(), askFor(main, time.Second))
			hung = append(hung, p)
		}
		refusalsOfACrowd(main, l)
		main.Sleep(100 * time.Millisecond)
		for _, p := range hung {
			p.Release()
		}
		if !l.State().Overloaded {
			w.Failf("timeouts have ended the overload")
		}
	})
}
