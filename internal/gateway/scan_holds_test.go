package gateway

import (
	"testing"

	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/derived"
)

func TestEachInputHoldsForItsOwnLimit(t *testing.T) {
	sim.Seeds(t, 150, func(seed uint64) sim.Result {
		w := newWorld(seed, 1+int(seed%9), 1+int(seed%5))
		w.addDevices(1 + w.rng.IntN(1<<(3+w.rng.IntN(10))))
		return sim.Result{Err: w.Run(func() {
			for range 12 {
				q, ok := derived.New(w.rng, everyDevice, w.raw())
				if !ok {
					return
				}
				q.OwnHolds = map[string]int64{}
				for _, name := range q.Names() {
					if other, _ := derived.New(w.rng, everyDevice, w.raw()); other.InputHold > 0 {
						q.OwnHolds[name] = other.InputHold
					}
				}
				w.nodes[0].checkDerived(q)
			}
		})}
	})
}
