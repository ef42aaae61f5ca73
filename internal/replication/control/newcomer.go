package control

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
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
