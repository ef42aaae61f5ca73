package control

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
)

func TestAMoveThatNeverEndsHoldsUpRebuildsOnlyForAWhile(t *testing.T) {
	top := &cluster.Topology{
		Nodes:  []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3, State: cluster.Dead}, {ID: 4}},
		Groups: []cluster.Group{{Replicas: []cluster.NodeID{1, 2, 4}, Leaving: []cluster.NodeID{3}}},
	}
	old := route.Replica{Applied: 9, Voters: []cluster.NodeID{1, 2, 3}}
	views := []route.Replica{old, old, {}}
	var a arrivals
	for _, c := range []struct {
		at      time.Duration
		leading bool
		busy    int
	}{{0, true, 2}, {time.Second, false, 2}, {arrivalPatience, true, 0}} {
		views[0].Leading = c.leading
		busy := a.follow(top, []cluster.GroupID{0}, [][]route.Replica{views}, c.at).Busy
		if len(busy) != c.busy || c.busy > 0 && (!busy[1] || !busy[4]) {
			t.Errorf("after %v the busy nodes are %v", c.at, busy)
		}
	}
}
