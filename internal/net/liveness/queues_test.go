package liveness

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// All 60 answers of one query come late, from idle nodes. Pings would take over a second to reach them all.
func TestOneHiccupIsSoonNoQueue(t *testing.T) {
	const class, rounds, nodes = 3, 2, 60
	w := sim.NewWorld(1)
	err := w.Run(func() {
		p := w.Main()
		table := New(Config{Runtime: p, Net: w.NewNetwork().Attach(1, p)})
		for _, late := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
			sent := p.Now()
			p.Sleep(late)
			for id := range cluster.NodeID(nodes) {
				table.Answered(id+2, sent, time.Microsecond, Load{Classes: 1 << class})
			}
		}
		fresh := table.Queue(class, rounds)
		p.Sleep(tuning.ReportLife + time.Millisecond)
		if later := table.Queue(class, rounds); fresh < tuning.Jam || later > 0 {
			t.Errorf("a queue of %v at first and of %v later, want a long one and none", fresh, later)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
