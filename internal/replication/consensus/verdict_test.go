package consensus

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

func TestWhoIsTheHeir(t *testing.T) {
	const acknowledged = 50
	replica := func(term, last, commit uint64, diverged bool) Standing {
		return Standing{Last: raftlog.Position{Term: term, Index: last}, Commit: commit, Diverged: diverged}
	}
	for name, c := range map[string]struct {
		all  Survivors
		want cluster.NodeID
	}{
		"no data":                         {Survivors{1: {Commit: 40}}, 0},
		"a tail that was never committed": {Survivors{1: replica(2, 60, 30, false), 2: replica(3, 40, 35, false)}, 2},
		"a removed replica's memory":      {Survivors{1: {Commit: 50}, 2: replica(3, 40, 35, false)}, 2},
		"later terms on an old disk":      {Survivors{1: replica(9, 20, 20, false), 2: replica(3, 50, 50, false)}, 2},
		"a long false history":            {Survivors{1: replica(9, 90, 90, true), 2: replica(3, 50, 48, false)}, 2},
		"a diverged one that has the cut": {Survivors{1: replica(9, 20, 20, false), 2: replica(3, 50, 50, true)}, 2},
		"all have diverged":               {Survivors{1: replica(4, 20, 20, true), 2: replica(5, 21, 20, true)}, 2},
	} {
		if got := c.all.Heir(acknowledged); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
