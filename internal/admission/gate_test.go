package admission_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/sim"
)

func TestOnlyALongAndLastingQueueOfWritesIsAJam(t *testing.T) {
	for steps, want := range map[int]bool{100: false, 200: true} {
		simulate(t, func(p *sim.Process) {
			g := gate.NewCores(p, 2)
			for range steps {
				p.Go(func() { g.Parse("agent", true, func() { p.Sleep(20 * time.Millisecond) }) })
			}
			p.Sleep(700 * time.Millisecond)
			early := g.WritesJam()
			p.Sleep(100 * time.Millisecond)
			late := g.WritesJam()
			p.Sleep(3 * time.Second)
			if early || late != want || g.WritesJam() {
				t.Errorf("%d steps: a jam at first is %v, later %v, and at the end %v", steps, early, late, g.WritesJam())
			}
		})
	}
}
