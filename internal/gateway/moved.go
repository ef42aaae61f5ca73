package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// errReplicasMoved starts a query again.
var errReplicasMoved = cluster.Errorf(cluster.Overtaken, "a group's replicas have moved")

// replicasMoved reports whether some nodes were a group's members when the query began, and it now has a replica elsewhere.
func (q *query) replicasMoved(nodes []cluster.NodeID) bool {
	now := q.gw.cfg.Control.Topology()
	if now == q.topo {
		return false
	}
	elsewhere := func(id cluster.NodeID) bool { return !slices.Contains(nodes, id) }
	for g := range min(len(q.topo.Groups), len(now.Groups)) {
		were := q.topo.Groups[g].Members()
		if len(were) == len(nodes) && !slices.ContainsFunc(were, elsewhere) && slices.ContainsFunc(now.Groups[g].Replicas, elsewhere) {
			return true
		}
	}
	return false
}
