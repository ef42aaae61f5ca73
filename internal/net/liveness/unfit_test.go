package liveness

import (
	"log/slog"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

func TestANodeIsUnfitOnlyIfTwoPeersComplainWhileItHasCoresToSpare(t *testing.T) {
	const cores = 4
	for name, second := range map[string]struct {
		from    cluster.NodeID
		at, cpu time.Duration
		unfit   bool
	}{
		"another peer":   {2, time.Second, time.Second, true},
		"the same peer":  {1, time.Second, 0, false},
		"much later":     {2, 2 * complaintLife, 0, false},
		"in an overload": {2, time.Second, 3 * time.Second, false},
	} {
		var c complaints
		if c.add(1, time.Millisecond, 0, cores) || c.add(second.from, second.at, second.cpu, cores) != second.unfit {
			t.Errorf("%s: want unfit to be false and then %t", name, second.unfit)
		}
	}
}

func TestNoNodeIsUnfitForALackOfCoresThatAllShare(t *testing.T) {
	const calm, starved = time.Millisecond / 10, 10 * time.Millisecond
	for _, c := range []struct {
		own, others time.Duration
		heeded      bool
	}{{calm, calm, true}, {starved, calm, true}, {starved, starved, false}} {
		table := New(Config{Runtime: sched.Real, Net: selfOnly{}, Log: slog.New(slog.DiscardHandler), Cores: 1 << 20})
		for range 10 * lateSamples {
			table.Pulses.lateness.add(c.own, PulseInterval, []time.Duration{c.others, c.others})
		}
		if table.HearComplaint(2); (table.doubts.complaints.from == 2) != c.heeded {
			t.Errorf("%+v is wrong", c)
		}
	}
}

// selfOnly is a network that makes no calls.
type selfOnly struct{ rpc.Network }

func (selfOnly) Self() cluster.NodeID       { return 1 }
func (selfOnly) Handle(string, rpc.Handler) {}
