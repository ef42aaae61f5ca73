package admission_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/sim"
)

// askBehindThree returns the refusals that some queries get from a gateway of so many nodes. Three of their size keep their
// places for a quarter of the timeout, and the cluster then answers at once.
func askBehindThree(t *testing.T, nodes, waiters int) (refusals error) {
	simulate(t, func(p *sim.Process) {
		const timeout = 5 * time.Second // that of enter
		l, cost := limiter.New(p, opening, memory.Share{}), admission.Cost{Cores: time.Second}
		l.Gateways = func() int { return nodes }
		ask := func(takes time.Duration) {
			permit, err := enter(p, l, "a", cost)
			if refusals = errors.Join(refusals, err); err == nil {
				p.Sleep(takes)
				permit.Finish()
			}
		}
		ask(0) // the limit opens after a first answer
		for range 3 {
			p.Go(func() { ask(timeout / 4) })
		}
		p.Sleep(time.Millisecond)
		for range waiters {
			p.Go(func() { ask(0) })
		}
		p.Sleep(2 * timeout)
	})
	return refusals
}

func TestAFewWaitersOfARareSizeAreNotRefused(t *testing.T) {
	for _, nodes := range []int{3, 33, 65, 1000} {
		for waiters := 1; waiters <= 6; waiters++ {
			if err := askBehindThree(t, nodes, waiters); err != nil {
				t.Errorf("%d waiters on %d nodes: %v", waiters, nodes, err)
			}
		}
	}
	knownbug.Expect(t, "rare_queries_refused_too_soon", askBehindThree(t, 3, 7), `(too much work is waiting\n?)+`)
}
