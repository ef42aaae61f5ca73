package placement

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Gateways returns the nodes of a large cluster in the order in which clients should take them as gateways, and how many
// to begin with. All clients get the same, so that those stay warm. The domains take turns, and no control voter is among them.
func Gateways(t *cluster.Topology) (order []cluster.NodeID, first int) {
	const least, nodesEach = 8, 32
	if !t.IsLarge() {
		return nil, 0
	}
	nodes := slices.DeleteFunc(activeNodes(t), func(n cluster.NodeID) bool { return slices.Contains(t.Control.Replicas, n) })
	order, domain := rank(nodes, t.ClusterID, len(nodes)), domainsOf(t)
	turn, taken := make([]int, len(domain)), make([]int, len(domain))
	for _, n := range order {
		turn[n] = taken[domain[n]]
		taken[domain[n]]++
	}
	slices.SortStableFunc(order, func(a, b cluster.NodeID) int { return cmp.Compare(turn[a], turn[b]) })
	return order, min(len(order), max(least, len(order)/nodesEach))
}
