package liveness

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestATrialEndsWithAPeerThatIsForgotten(t *testing.T) {
	const peer = 1
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	table := &Table{rt: sched.Real}
	table.Attach(Replicas{Ctx: ctx})
	table.Pulses.Watch([]cluster.NodeID{peer}, nil, 0) // anew, and so with no trial and no pause
	table.Pulses.update(peer, func(p *partner) { p.unheard = true })
	if table.try(peer); ctx.Err() != nil {
		t.Error("the trial went on")
	}
}
