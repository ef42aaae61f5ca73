package control

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// The functions here are an operator's changes, for Client.Edit.

// Join adds a node, unless one has its name.
func Join(t *cluster.Topology, n cluster.Node) {
	if _, ok := t.Named(n.Name); !ok {
		n.ID, n.State = cluster.NodeID(len(t.Nodes)+1), cluster.Active
		t.Nodes = append(t.Nodes, n)
	}
}

// Drain starts moving a node's copies away. One that is dead and has no replicas can always go.
func Drain(t *cluster.Topology, id cluster.NodeID) error {
	n := &t.Nodes[id-1]
	if n.State == cluster.Draining || n.State == cluster.Removed {
		return nil
	}
	others := 0
	for _, m := range t.Nodes {
		if m.ID != id && m.Stores() {
			others++
		}
	}
	if others < cluster.Copies && !n.VoterOnly && (n.State != cluster.Dead || ReplicasOn(t, id) > 0) {
		return cluster.Errorf(cluster.BadRequest,
			"without %s, %d active nodes are left for %d copies; add a node first", n.Name, others, cluster.Copies)
	}
	n.State = cluster.Draining
	return nil
}

// Undrain lets a draining node take copies again.
func Undrain(t *cluster.Topology, id cluster.NodeID) error {
	if n := &t.Nodes[id-1]; n.State == cluster.Draining {
		n.State = cluster.Active
	}
	return nil
}

// Remove ends the membership of a drained node. The caller checks that it holds no file.
func Remove(t *cluster.Topology, id cluster.NodeID) error {
	n := &t.Nodes[id-1]
	if n.State == cluster.Active || ReplicasOn(t, id) > 0 {
		return cluster.Errorf(cluster.BadRequest, "%s is not drained", n.Name)
	}
	n.State = cluster.Removed
	return nil
}

// ReplicasOn counts the groups that the node may be a member of.
func ReplicasOn(t *cluster.Topology, id cluster.NodeID) (count int) {
	for _, g := range t.GroupIDs() {
		if slices.Contains(t.Group(g).Members(), id) {
			count++
		}
	}
	return count
}
