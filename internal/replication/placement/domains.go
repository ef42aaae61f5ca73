package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// domains gives the number of each node's failure domain, indexed by NodeID.
type domains []int

func domainsOf(t *cluster.Topology) domains {
	numbers := map[string]int{}
	d := make(domains, len(t.Nodes)+1)
	for _, n := range t.Nodes {
		if _, ok := numbers[n.Domain]; !ok {
			numbers[n.Domain] = len(numbers)
		}
		d[n.ID] = numbers[n.Domain]
	}
	return d
}

// has reports whether one of the nodes shares n's domain.
func (d domains) has(nodes []cluster.NodeID, n cluster.NodeID) bool {
	return slices.ContainsFunc(nodes, func(m cluster.NodeID) bool { return d[m] == d[n] })
}

// count returns how many of the nodes are in n's domain.
func (d domains) count(nodes []cluster.NodeID, n cluster.NodeID) (count int) {
	for _, m := range nodes {
		if d[m] == d[n] {
			count++
		}
	}
	return count
}

// span counts the nodes' domains, up to cluster.Copies.
func (d domains) span(nodes []cluster.NodeID) int {
	distinct := make([]cluster.NodeID, 0, cluster.Copies)
	for _, n := range nodes {
		if len(distinct) == cluster.Copies {
			break
		}
		if !d.has(distinct, n) {
			distinct = append(distinct, n)
		}
	}
	return len(distinct)
}

// activeNodes returns those that should be given data.
func activeNodes(t *cluster.Topology) []cluster.NodeID {
	var ids []cluster.NodeID
	for _, n := range t.Nodes {
		if t.Stores(n.ID) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}
