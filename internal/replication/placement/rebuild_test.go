package placement

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func anyGroup(cluster.GroupID) bool { return true }

func TestADeadNodeIsReplacedWhateverTheLimit(t *testing.T) {
	for state, want := range map[cluster.NodeState]int{cluster.Dead: leastRebuilds, cluster.Draining: 0} {
		top, started := layout(5, 5), 0
		top.Nodes[0].State = state
		Rebalance(top, nil, 0, anyGroup)
		for _, id := range top.GroupIDs() {
			started += len(top.Group(id).Leaving)
		}
		if started != want {
			t.Errorf("%d moves began from a node that is %v, want %d", started, state, want)
		}
	}
}

func TestAMoveIsTakenBack(t *testing.T) {
	for _, state := range []cluster.NodeState{cluster.Dead, cluster.Draining} {
		top := grow(layout(3, 3), "new")
		Rebalance(top, nil, 2, anyGroup)
		id := cluster.GroupID(slices.IndexFunc(top.Groups, func(g cluster.Group) bool { return len(g.Leaving) > 0 }))
		top.Nodes[3].State = state
		Rebalance(top, nil, 2, anyGroup)
		if g := top.Group(id); !slices.Equal(g.Leaving, []cluster.NodeID{4}) || len(g.Replicas) != 3 {
			t.Errorf("with a joiner that is %v: %+v", state, g)
		}
	}
}
