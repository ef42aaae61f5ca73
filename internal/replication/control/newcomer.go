package control

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
)

// awaitsNewcomer reports whether a cluster that still runs on one node has admitted another that it has never heard. A sole
// voter that restarts waits for every node of its layout, so a newcomer gets no place before it has come, or counts as dead.
func (s *Service) awaitsNewcomer(t *cluster.Topology) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(t.Control.Members()) == 1 && slices.ContainsFunc(t.Nodes, func(n cluster.Node) bool {
		_, heard := s.heard[n.ID]
		return n.State == cluster.Active && !heard && ReplicasOn(t, n.ID) == 0
	})
}

// withoutDeadNewcomer takes a group's second place back from a node that died before it could vote, and reports whether
// it did. The node is then leaving, so it is waited for until the group has settled without it.
func withoutDeadNewcomer(t *cluster.Topology, g cluster.Group, views []route.Replica) (cluster.Group, bool) {
	leader := slices.IndexFunc(views, func(v route.Replica) bool { return v.Leading })
	if !hasDeadSecond(t, g) || leader < 0 || len(views[leader].Voters) != 1 {
		return g, false
	}
	voter := slices.Index(g.Replicas, views[leader].Voters[0])
	if voter < 0 || !t.Node(g.Replicas[1-voter]).Gone() {
		return g, false
	}
	return cluster.Group{Replicas: []cluster.NodeID{g.Replicas[voter]}, Leaving: append(slices.Clone(g.Leaving), g.Replicas[1-voter])}, true
}

// hasDeadSecond reports whether a group has two places, one of which is a dead node's.
func hasDeadSecond(t *cluster.Topology, g cluster.Group) bool {
	return len(g.Replicas) == 2 && slices.ContainsFunc(g.Replicas, func(n cluster.NodeID) bool { return t.Node(n).Gone() })
}
