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
func TestRequestsBehindAFalteringReplicaAreNoOverload(t *testing.T) {
	for _, falters := range []bool{true, false} {
		simulate(t, func(p *sim.Process) {
			l, cost := limiter.New(p, opening, memory.Share{}), admission.Cost{Cores: time.Second}
			l.Faltering = func() bool { return falters }
			for range 3 {
				hung, _ := enter(p, l, "a", cost)
				p.Go(func() {
					p.Sleep(2 * time.Second)
					hung.Stall()
				})
			}
			if _, err := enter(p, l, "a", cost); (err == nil) != falters {
				t.Errorf("that a replica falters is %t, and the next request got %v", falters, err)
			}
		})
	}
}
