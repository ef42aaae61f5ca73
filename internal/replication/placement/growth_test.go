package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func bornAndJoined(born, nodes int) *cluster.Topology {
	members := make([]cluster.Node, nodes)
	for i := range members {
		members[i] = cluster.Node{ID: cluster.NodeID(i + 1), Domain: fmt.Sprint(i)}
	}
	t := NewTopology(1, members[:born], DefaultGroups(born), DefaultSlice)
	t.Nodes = append(t.Nodes, members[born:]...)
	return t
}

func TestGroupsDoubleAsNodesJoin(t *testing.T) {
	asOldRelease := func(t *cluster.Topology) { t.FirstGroups = 0 }
	for _, c := range []struct {
		born, nodes, want int
		change            func(*cluster.Topology)
	}{
		{3, 11, 16, nil}, {3, 12, 32, nil}, {3, 95, 128, nil}, {3, 100, 256, nil}, {3, 1000, 1024, nil}, {100, 1000, 800, nil}, {9, 1000, 576, nil}, {10, 15, 40, nil},
		{3, 12, 32, asOldRelease},
		{3, 12, 4, func(t *cluster.Topology) { t.FirstGroups, t.Groups = 0, t.Groups[:4] }},
		{3, 12, 16, func(t *cluster.Topology) { t.FixedGroups = true }},
		{3, 12, 16, func(t *cluster.Topology) { t.Restore.Unfinished = true }},
		{3, 12, 16, func(t *cluster.Topology) { t.Nodes[11].State = cluster.Dead }},
		{3, 3, 32, func(t *cluster.Topology) { t.Groups = append(t.Groups, t.Groups[0]) }},
	} {
		topo := bornAndJoined(c.born, c.nodes)
		if c.change != nil {
			c.change(topo)
		}
		for parent, ok := NextParent(topo); ok; parent, ok = NextParent(topo) {
			BeginSplit(topo, parent)
			if _, again := NextParent(topo); again {
				t.Fatal("two splits are under way")
			}
			topo.Splitting = false
		}
		if len(topo.Groups) != c.want {
			t.Errorf("born with %d nodes, and now with %d: %d groups, want %d", c.born, c.nodes, len(topo.Groups), c.want)
		}
	}
}

func TestASplitHoldsItsGroupsInPlace(t *testing.T) {
	topo := bornAndJoined(3, 100)
	BeginSplit(topo, 0)
	Rebalance(topo, nil, nil, 100, func(cluster.GroupID) bool { return true })
	var staying []int
	for g, group := range topo.Groups {
		if len(group.Leaving) == 0 {
			staying = append(staying, g)
		}
	}
	if want := []int{0, 16}; !slices.Equal(staying, want) {
		t.Errorf("the groups that stay are %v, want %v", staying, want)
	}
}

func TestAFullGroupSplitsOnlyOntoNodesOfItsOwn(t *testing.T) {
	if few, many := bornAndJoined(3, 12), bornAndJoined(3, 60); !RoomToSplit(few, 0.6) || RoomToSplit(few, 0.7) || !RoomToSplit(many, 1) {
		t.Error("a full group must wait until the cluster has spare nodes, and no other")
	}
}
