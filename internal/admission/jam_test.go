package admission_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/sim"
)

func TestAFloodInSeveralClassesLeavesHalfOfAJammedGate(t *testing.T) {
	const capacity, lasts = 4, 2 * time.Second
	w := sim.NewWorld(1)
	p, turns := w.Main(), map[string]int{}
	g := gate.New(p, capacity)
	ask := func(flow admission.Flow, born time.Duration) {
		for range capacity {
			p.Go(func() {
				for w.Now() < lasts && g.Acquire(context.Background(), flow, born, 1) == nil {
					turns[flow.Client]++
					p.Sleep(time.Millisecond)
					g.Release(flow, 1)
				}
			})
		}
	}
	err := w.Run(func() {
		for class := range admission.Class(4) {
			ask(admission.Flow{Client: "flood", Class: admission.Long + class}, -time.Minute)
		}
		ask(admission.Flow{Client: "other", Class: admission.Long + 2}, 0)
		p.Sleep(lasts + time.Second)
	})
	if err != nil || 10*turns["other"] < 9*turns["flood"] || 10*turns["flood"] < 9*turns["other"] || !g.Idle() {
		t.Errorf("the turns went to %v: %v", turns, err)
	}
}
