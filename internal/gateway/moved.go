package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/scatter"
)

// errReplicasMoved starts a query again.
var errReplicasMoved = cluster.Errorf(cluster.Overtaken, "a group's replicas have moved")

// replicaSites returns where a group can be read. The newcomer of a move is a last resort, as it has nothing until it has caught up.
func replicaSites(g cluster.Group) *scatter.Sites {
	if len(g.Leaving) == 0 || len(g.Replicas) < cluster.Copies {
		return scatter.AnyOf(g.Members())
	}
	last := len(g.Replicas) - 1
	return &scatter.Sites{Nodes: slices.Concat(g.Replicas[:last], g.Leaving, g.Replicas[last:]), Near: last + len(g.Leaving)}
}

// replicasMoved reports whether some nodes were a group's members when the query began, and it now has a replica elsewhere.
func (q *query) replicasMoved(nodes []cluster.NodeID) bool {
	now := q.gw.cfg.Control.Topology()
	if now == q.topo {
		return false
	}
	for g := range q.topo.Groups {
		if sameNodes(q.topo.Groups[g].Members(), nodes) && gainedReplica(now, cluster.GroupID(g), nodes) {
			return true
		}
	}
	return false
}

// gainedReplica reports whether a group has one on none of some nodes.
func gainedReplica(now *cluster.Topology, group cluster.GroupID, nodes []cluster.NodeID) bool {
	elsewhere := func(id cluster.NodeID) bool { return !slices.Contains(nodes, id) }
	return int(group) < len(now.Groups) && slices.ContainsFunc(now.Groups[group].Replicas, elsewhere)
}

// groupsOn returns the groups whose members are one of some sets of nodes.
func (q *query) groupsOn(sets [][]cluster.NodeID) (groups []cluster.GroupID) {
	for g := range q.cut {
		members := q.topo.Groups[g].Members()
		if slices.ContainsFunc(sets, func(nodes []cluster.NodeID) bool { return sameNodes(members, nodes) }) {
			groups = append(groups, cluster.GroupID(g))
		}
	}
	return groups
}

func sameNodes(a, b []cluster.NodeID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(id cluster.NodeID) bool { return !slices.Contains(b, id) })
}
