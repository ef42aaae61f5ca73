package liveness

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// echoingAfter answers every call after a round trip.
type echoingAfter struct {
	rpc.Network
	trip time.Duration
}

func (echoingAfter) Self() cluster.NodeID       { return 1 }
func (echoingAfter) Handle(string, rpc.Handler) {}

func (n echoingAfter) Call(context.Context, cluster.NodeID, string, []byte) ([]byte, error) {
	time.Sleep(n.trip)
	return nil, nil
}

func TestAPauseThatAPingMetDoesNotPassForDistance(t *testing.T) {
	const ping = 100 * time.Millisecond
	for _, echo := range []time.Duration{time.Millisecond, ping, 3 * ping} {
		synctest.Test(t, func(t *testing.T) {
			table := New(Config{Runtime: sched.Real, Net: echoingAfter{trip: echo}})
			table.Answered(2, sched.Real.Now()-ping, 0, Load{})
			table.Echoes(t.Context(), 2, time.Second)
			if got, want := table.travel(2, fullCourse[:1]), 2*min(ping, echo); got != want {
				t.Errorf("after an echo of %v, distance excuses %v of the next, want %v", echo, got, want)
			}
		})
	}
}
