package placement

import "github.com/shardline/shardline/internal/model/cluster"

// Layout is where files belong under one topology.
type Layout struct {
	*cluster.Topology
	Holders *Holders
	Members int
}

// NewLayout works out the layout of a topology.
func NewLayout(t *cluster.Topology) *Layout {
	return &Layout{Topology: t, Holders: NewHolders(t), Members: Members(t)}
}

// Members counts the nodes that are meant to hold data, whether or not they are up.
func Members(t *cluster.Topology) (count int) {
	for _, node := range t.Nodes {
		if node.State == cluster.Active || node.State == cluster.Dead {
			count++
		}
	}
	return count
}

// DurableCopies is how many copies a file needs to outlast the loss of any one node.
func (l *Layout) DurableCopies() int { return max(1, min(2, l.Members)) }

// ActiveCopies counts the holders of a file that are not known to be lost.
func (l *Layout) ActiveCopies(ref *cluster.FileRef) (n int) {
	for _, node := range ref.Holders {
		// A holder that this topology lacks has only just joined.
		if int(node) > len(l.Nodes) || l.Nodes[node-1].State == cluster.Active || l.Nodes[node-1].State == cluster.Draining {
			n++
		}
	}
	return n
}
