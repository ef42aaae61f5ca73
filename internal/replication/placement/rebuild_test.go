package placement

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func anyGroup(cluster.GroupID) bool { return true }

func TestADeadNodeIsReplacedWhateverTheLimit(t *testing.T) {
	for _, state := range []cluster.NodeState{cluster.Dead, cluster.Draining} {
		top, started, want := layout(5, 5), 0, 0
		if top.Nodes[0].State = state; state == cluster.Dead {
			want = HomeReplicasOn(top, 1)
		}
		Rebalance(top, nil, nil, 0, anyGroup)
		for _, g := range top.Groups {
			started += len(g.Leaving)
		}
		if started != want {
			t.Errorf("%d moves began from a node that is %v, want %d", started, state, want)
		}
	}
}

// rebuildWave begins the rebuilds that idle nodes allow, and ends them. It returns their groups.
func rebuildWave(t *testing.T, top *cluster.Topology) (rebuilt []cluster.GroupID, waiting bool) {
	t.Helper()
	paced := &Rebuilds{Leaders: map[cluster.GroupID]cluster.NodeID{}, Busy: map[cluster.NodeID]bool{}}
	for g, group := range top.Groups {
		paced.Leaders[cluster.GroupID(g)] = group.Replicas[slices.IndexFunc(group.Replicas, top.Stores)]
	}
	Rebalance(top, nil, paced, 0, anyGroup)
	var busy []cluster.NodeID
	for _, id := range top.GroupIDs()[1:] {
		if g := top.Group(id); len(g.Leaving) > 0 {
			rebuilt, busy = append(rebuilt, id), append(busy, paced.Leaders[id], g.Replicas[len(g.Replicas)-1])
			top.SetGroup(id, cluster.Group{Replicas: g.Replicas})
		}
	}
	if slices.Sort(busy); len(slices.Compact(slices.Clone(busy))) < len(busy) {
		t.Fatalf("some of the nodes %v have a part in two rebuilds", busy)
	}
	return rebuilt, paced.Waiting
}

func TestANodeHasAPartInOneRebuildAtATime(t *testing.T) {
	for _, nodes := range []int{6, 18, 48, 300} {
		for _, top := range []*cluster.Topology{layout(nodes, 3), placedLayout(nodes, 3)} {
			for i, n := range top.Nodes {
				if n.Domain == top.Nodes[0].Domain {
					top.Nodes[i].State = cluster.Dead
				}
			}
			waves, rebuilt := 0, 0
			for waiting := true; waiting; waves++ {
				var groups []cluster.GroupID
				if groups, waiting = rebuildWave(t, top); len(groups) == 0 {
					t.Fatal("a wave rebuilt nothing")
				}
				rebuilt += len(groups)
			}
			// Each takes two of the nodes that are left.
			if least := len(top.Groups) * 3 / nodes; rebuilt != len(top.Groups) || waves > 3*least {
				t.Errorf("%d nodes rebuilt %d of %d groups in %d waves, and could have in %d", nodes, rebuilt, len(top.Groups), waves, least)
			}
		}
	}
}

func TestTheLeastSafeGroupIsRebuiltFirst(t *testing.T) {
	top := layout(6, 3)
	for g := range top.Groups {
		top.Groups[g].Replicas = []cluster.NodeID{1, 2, 3}
	}
	top.Groups[7].Replicas, top.Groups[9].Replicas = []cluster.NodeID{1, 4, 3}, []cluster.NodeID{1, 6, 3}
	top.Nodes[2].State, top.Nodes[5].State = cluster.Dead, cluster.Dead
	if rebuilt, _ := rebuildWave(t, top); !slices.Equal(rebuilt, []cluster.GroupID{9}) {
		t.Errorf("the groups %v went before the one with one replica", rebuilt)
	}
	top.Groups[9].Replicas = []cluster.NodeID{1, 2, 4}
	if rebuilt, _ := rebuildWave(t, top); !slices.Equal(rebuilt, []cluster.GroupID{7}) {
		t.Errorf("the groups %v went before the one that is left in one domain", rebuilt)
	}
}

func TestAMoveIsTakenBack(t *testing.T) {
	for _, state := range []cluster.NodeState{cluster.Dead, cluster.Draining} {
		top := grow(layout(3, 3), "new")
		Rebalance(top, nil, nil, 2, anyGroup)
		id := cluster.GroupID(slices.IndexFunc(top.Groups, func(g cluster.Group) bool { return len(g.Leaving) > 0 }))
		top.Nodes[3].State = state
		Rebalance(top, nil, nil, 2, anyGroup)
		if g := top.Group(id); !slices.Equal(g.Leaving, []cluster.NodeID{4}) || len(g.Replicas) != 3 {
			t.Errorf("with a joiner that is %v: %+v", state, g)
		}
	}
}
