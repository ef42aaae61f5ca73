package overload

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// The cores are idle, and each write takes over two seconds, however few there are.
func TestSlowLinksAreNoOverload(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 16, func(r *rig) {
			next := agentWrites(1000)
			r.gateways = r.gateways[:1]
			r.offer(10*time.Second, &stream{rate: 8, next: next})
			r.World.Main().Go(func() {
				for delay := time.Duration(0); delay <= 250*time.Millisecond; delay += 5 * time.Millisecond {
					r.Network.MinDelay, r.Network.MaxDelay = delay, delay+time.Millisecond
					r.Sleep(200 * time.Millisecond)
				}
			})
			during := &stream{rate: 8, next: next}
			r.offer(35*time.Second, during)
			if len(during.refused) > 0 || slowest(during.answered) < 2*time.Second {
				r.World.Failf("%d were refused, and the slowest of %d took %v", len(during.refused), len(during.answered), slowest(during.answered))
			}
		})
	})
}

// No usual rate helps here, as the gateway has seen no write before.
func TestWritesBeginOverSlowLinks(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 16, func(r *rig) {
			r.gateways = r.gateways[:1]
			for delay := time.Duration(0); delay <= 150*time.Millisecond; delay += 5 * time.Millisecond {
				r.Network.MinDelay, r.Network.MaxDelay = delay, delay+5*time.Millisecond
				r.Sleep(200 * time.Millisecond)
			}
			next := agentWrites(1000)
			r.send(10*time.Second, 8, next)
			r.Must(r.send(10*time.Second, 8, next).failures())
		})
	})
}

// A delay that varies as much as it lasts looks like a queue on the way.
// These links are so slow that hardly a write ends in time.
func TestUnevenSlowLinksAreNoOverload(t *testing.T) {
	t.Parallel()
	onSeeds(t, 3, 16, overUnevenLinks(500*time.Millisecond))
}

func TestWritesBeginOverUnevenLinks(t *testing.T) {
	t.Parallel()
	onSeeds(t, 3, 16, overUnevenLinks(250*time.Millisecond))
}

func overUnevenLinks(longest time.Duration) func(*rig) error {
	return func(r *rig) error {
		r.gateways = r.gateways[:1]
		for delay := time.Duration(0); delay <= longest; delay += 5 * time.Millisecond {
			r.Network.MinDelay, r.Network.MaxDelay = 0, delay+time.Millisecond
			r.Sleep(200 * time.Millisecond)
		}
		return r.send(20*time.Second, 16, agentWrites(1000)).wantNone("were refused as overloaded", outcome.overloaded)
	}
}

// onSeeds runs a case that returns what has gone wrong.
func onSeeds(t *testing.T, machines, groups int, run func(*rig) error) {
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, machines, groups, func(r *rig) { r.Must(run(r)) })
	})
}
