package holder

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/sim"
)

func TestRepairsGiveWayToQueriesOnlyWhileNothingIsAtRisk(t *testing.T) {
	for name, c := range map[string]struct {
		restored   bool
		lastCopies int32
		yields     bool
	}{"safe": {true, 0, true}, "not ready": {false, 0, false}, "last copy": {true, 1, false}} {
		w := sim.NewWorld(1)
		err := w.Run(func() {
			p := w.Main()
			cores := gate.NewCores(p, 1)
			for range 4 {
				p.Go(func() {
					for p.Now() < 5*time.Second {
						turn, _ := cores.Take(context.Background(), admission.Flow{Class: 1}, p.Now())
						p.Sleep(5 * time.Millisecond)
						turn.Leave()
					}
				})
			}
			p.Sleep(time.Second)
			s := &Store{Restored: func() bool { return c.restored }, cfg: Config{Turns: cores, Background: pace.New(p, nil, nil)}}
			s.lastCopies.Store(c.lastCopies)
			s.rest(100 * time.Millisecond)
			if rested := p.Now() - time.Second; (rested > time.Second) != c.yields {
				t.Errorf("%s: a burst of 100 ms rested for %v", name, rested)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
