package home

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// keepsForLaggard reports whether a node is to keep the group's dead files, since a voter's manifest may still name them.
// An override could make that voter the heir. It lasts until the voter counts as dead, or the node's disk is short of room.
func (r *replica) keepsForLaggard(holder cluster.NodeID) bool {
	if slices.ContainsFunc(r.svc.Space.Short(), func(disk space.Report) bool { return disk.Node == holder }) {
		return false
	}
	l, behind := r.svc.currentLayout(), r.svc.Host.Behind(r.group, r.state.Stats().Floor)
	if slices.Contains(r.svc.Host.Status(r.group).Voters, holder) && !slices.Contains(behind, holder) {
		return false // if it survives, its own replica is the better heir
	}
	return slices.ContainsFunc(behind, func(voter cluster.NodeID) bool {
		return int(voter) <= len(l.Nodes) && (l.Node(voter).State == cluster.Active || l.Node(voter).State == cluster.Draining)
	})
}
