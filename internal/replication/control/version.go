package control

import "github.com/shardline/shardline/internal/model/cluster"

// raiseVersion moves the cluster to the newest version that all members know, and reports whether that is a change.
// Each must be running: one that is down may be on its way back to an older release. It needs s.mu.
func (s *Service) raiseVersion(t *cluster.Topology) bool {
	if !t.Has(cluster.OldestVersion) { // all nodes were stopped for this upgrade, and it has no way back
		t.Raise(cluster.OldestVersion)
		return true
	}
	common := t.Common()
	if t.HoldVersion || common == t.InUse() {
		return false
	}
	for _, n := range t.Nodes {
		if n.State != cluster.Removed && !s.roll.Of(t, n).Present {
			return false
		}
	}
	t.Raise(common)
	return true
}
