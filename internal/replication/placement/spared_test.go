package placement

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func checkSpared(t *testing.T, top *cluster.Topology, when string) {
	t.Helper()
	h, voters := NewHolders(top), top.Control.Replicas
	if len(top.Spared()) != ControlVoters {
		t.Fatalf("%s, %v of %v are spared", when, top.Spared(), voters)
	}
	for g, group := range top.Groups {
		checkCopies(t, top, group.Replicas)
		for _, n := range slices.Concat(group.Members(), h.Of(cluster.GroupID(g), -1), h.Of(cluster.GroupID(g), -2)) {
			if slices.Contains(voters, n) {
				t.Fatalf("%s, the voter %d has work of group %d", when, n, g)
			}
		}
	}
}

func TestTheVotersOfALargeClusterHaveNoOtherWork(t *testing.T) {
	for _, born := range []func(int, int) *cluster.Topology{layout, placedLayout} {
		top := born(199, 3)
		if top.Spared() != nil {
			t.Fatal("199 nodes spare their voters")
		}
		top = grow(top.Next(), "0")
		reform(t, top)
		checkSpared(t, top, "after growing")
		lost := top.Control.Replicas[0]
		for _, state := range []cluster.NodeState{cluster.Dead, cluster.Active} {
			top.Nodes[lost-1].State = state
			reform(t, top)
			checkSpared(t, top, "with a former voter "+state.String())
		}
	}
	checkSpared(t, layout(200, 3), "in a new cluster")
}

func TestALayoutThatFollowsAnotherIsLikeANewOne(t *testing.T) {
	top := layout(30, 4)
	last := NewLayout(top)
	for i, change := range []func(*cluster.Topology){
		func(t *cluster.Topology) { t.SharedBefore = nil },
		func(t *cluster.Topology) { t.Nodes[3].State, t.Nodes[3].Awaited = cluster.Dead, true },
		func(t *cluster.Topology) { t.Nodes[3].Awaited = false },
		func(t *cluster.Topology) { t.Nodes[3].State, t.Nodes[4].State = cluster.Active, cluster.Draining },
		func(t *cluster.Topology) { t.Nodes[7].Domain = t.Nodes[8].Domain },
		func(t *cluster.Topology) { BeginSplit(t, 0) },
	} {
		last.Holders.Of(0, 0)
		top = top.Next()
		change(top)
		last = last.Following(top)
		for g, fresh := cluster.GroupID(0), NewHolders(top); int(g) < len(top.Groups); g++ {
			for window := range int64(4) {
				if got, want := last.Holders.Of(g, window), fresh.Of(g, window); !slices.Equal(got, want) {
					t.Fatalf("after change %d, window %d of group %d is on %v, want %v", i, window, g, got, want)
				}
			}
		}
	}
}

func TestTheFirstGatewaysSpanTheDomainsAndSeldomChange(t *testing.T) {
	if order, _ := Gateways(layout(cluster.MostSmall, 3)); order != nil {
		t.Errorf("a small cluster lists %v", order)
	}
	top := layout(96, 4)
	order, first := Gateways(top)
	if len(order) != 96-ControlVoters || first != 8 || domainsOf(top).fullest(order[:first]) != 2 || slices.Contains(order, top.Control.Replicas[0]) {
		t.Fatalf("got %d of %v", first, order)
	}
	top.Nodes[order[0]-1].State = cluster.Dead
	after, _ := Gateways(top)
	if kept := slices.DeleteFunc(after[:first], func(n cluster.NodeID) bool { return !slices.Contains(order[:first], n) }); len(kept) != first-1 {
		t.Errorf("of %v, the death of one left %v", order[:first], kept)
	}
}
