package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

func TestAStarvedNodeSoonSeesAReplicaFalter(t *testing.T) {
	p := new(plodder)
	result := sim.Simulate(1, p, func(f *sim.Fleet) {
		m := f.Add()
		p.work = func() { m.Process.Sleep(2 * time.Second) }
		f.Sleep(2 * time.Second)
		for range 10 { // its timers have been as late as it allows for
			p.host.peers.Pulses.Judge(m.Process.Now(), time.Second, 0, false)
		}
		m.Process.Go(func() { _, _, _ = p.host.Propose(context.Background(), 0, []byte{1}) })
		if f.Sleep(600 * time.Millisecond); !p.host.Faltering() || p.host.Halted(m.ID) {
			f.World.Failf("faltering is %t, and halted %t", p.host.Faltering(), p.host.Halted(m.ID))
		}
		if f.Sleep(2 * time.Second); p.host.Faltering() {
			f.World.Failf("it falters after its work is done")
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}
