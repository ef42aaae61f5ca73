package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

// checkVoters requires a control group of three or five that outlasts any one domain, wherever there are three.
func checkVoters(t *testing.T, top *cluster.Topology) {
	t.Helper()
	voters, d, active := top.Control.Replicas, domainsOf(top), candidates(top, cluster.ControlGroup)
	live := slices.DeleteFunc(slices.Clone(voters), func(n cluster.NodeID) bool { return !slices.Contains(active, n) })
	allUp := !slices.ContainsFunc(top.Nodes, func(n cluster.Node) bool { return n.State == cluster.Dead })
	switch {
	case len(live) != min(len(voters), len(active)), Crowded(top, cluster.ControlGroup):
	case len(voters) != min(cluster.Copies, len(active)) && len(voters) != ControlVoters:
	case allUp && len(voters) != WantedReplicas(top, cluster.ControlGroup):
	case allUp && d.span(active) == cluster.Copies && slices.ContainsFunc(voters, func(n cluster.NodeID) bool { return 2*d.count(voters, n) >= len(voters) }):
	default:
		return
	}
	t.Fatalf("the control group is on %v, in a cluster of %v", voters, top.Nodes)
}

// zones returns a new cluster with a node for each letter, which names its domain. Capitals hold no points.
func zones(letters string) *cluster.Topology {
	var nodes []cluster.Node
	for _, letter := range letters {
		nodes = append(nodes, cluster.Node{Domain: fmt.Sprint(letter | ' '), VoterOnly: letter < 'a'})
	}
	return NewTopology(1, nodes, leastGroups, DefaultSlice)
}

func TestTheControlGroupHasFiveVotersWhereNoDomainWouldHaveThree(t *testing.T) {
	for letters, want := range map[string]int{
		"abcd": 3, "abcde": 5, "aabbc": 5, "aaabc": 3, "aaaaabc": 3, "aaabbbccc": 5, "aaaaa": 5, "aaaab": 5, "abcDE": 5, "abcD": 3, "aaabcB": 5,
	} {
		top := zones(letters)
		checkVoters(t, top)
		if got := len(top.Control.Replicas); got != want || Rebalance(top, nil, nil, 100, anyGroup) {
			t.Errorf("%s: %d voters, want %d and no move", letters, got, want)
		}
	}
}

func TestAnUpgradedClusterGrowsToFiveVoters(t *testing.T) {
	top := zones("abcabcabc")
	top.Control.Replicas = []cluster.NodeID{1, 2, 3}
	settle(t, top)
	checkVoters(t, top)
}

func TestVotersSpreadAgainWhenADomainReturns(t *testing.T) {
	top := zones("abcabcabc")
	for _, state := range []cluster.NodeState{cluster.Dead, cluster.Active} {
		for i := 0; i < len(top.Nodes); i += 3 {
			top.Nodes[i].State = state
		}
		if state == cluster.Active && !Crowded(top, cluster.ControlGroup) {
			t.Error("five voters in two of three domains are not crowded")
		}
		settle(t, top)
		checkVoters(t, top)
	}
}

func TestSmallVotersHoldNothingElse(t *testing.T) {
	grown := zones("abc")
	for _, domain := range []string{"d", "e"} {
		grown = grow(grown, domain)
		grown.Nodes[len(grown.Nodes)-1].VoterOnly = true
		settle(t, grown)
	}
	for _, top := range []*cluster.Topology{zones("abcDE"), grown} {
		checkVoters(t, top)
		if Members(top) != 3 || len(top.Control.Replicas) != 5 || !top.Node(top.Control.Replicas[0]).Stores() {
			t.Errorf("%d nodes hold data, and the voters are %v", Members(top), top.Control.Replicas)
		}
		for g, group := range top.Groups {
			if nodes := slices.Concat(group.Replicas, NewHolders(top).Of(cluster.GroupID(g), 7)); slices.Max(nodes) > 3 {
				t.Errorf("group %d has data on %v", g, nodes)
			}
		}
	}
}

func TestOnlyAClusterOfThreeVotersDropsADeadOne(t *testing.T) {
	for letters, want := range map[string][2]int{"abc": {2, 2}, "abcd": {3, 3}, "abcDE": {5, 3}} {
		top := zones(letters)
		top.Nodes[0].State = cluster.Dead
		settle(t, top)
		if got := [2]int{len(top.Control.Replicas), len(top.Groups[0].Replicas)}; got != want {
			t.Errorf("%s: the control group and a home group have %v replicas, want %v", letters, got, want)
		}
		top.Nodes[0].State = cluster.Active
		settle(t, top)
		checkVoters(t, top)
		checkCopies(t, top, top.Groups[0].Replicas)
	}
}

func TestAVoterOfFiveCanBeDrained(t *testing.T) {
	for _, state := range []cluster.NodeState{cluster.Draining, cluster.Removed} {
		top := zones("abcde")
		top.Nodes[2].State = state
		settle(t, top)
		checkVoters(t, top)
	}
}
