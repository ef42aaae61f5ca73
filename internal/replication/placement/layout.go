package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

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

// Following is NewLayout, but keeps what l has worked out and still holds. l may be nil.
func (l *Layout) Following(t *cluster.Topology) *Layout {
	if l == nil {
		return NewLayout(t)
	}
	return &Layout{Topology: t, Holders: holdersAfter(l.Holders, t), Members: Members(t)}
}

// Members counts the nodes that are meant to hold data, whether or not they are up. A cluster that still runs on one node
// does not count a joiner that died before it had a place.
func Members(t *cluster.Topology) (count int) {
	alone := runsOnOne(t)
	for _, node := range t.Nodes {
		if node.VoterOnly {
			continue
		}
		if node.State == cluster.Active || node.State == cluster.Dead && (!alone || node.ID == t.Control.Replicas[0]) {
			count++
		}
	}
	return count
}

func runsOnOne(t *cluster.Topology) bool {
	first := t.Control.Members()
	return len(first) == 1 && !slices.ContainsFunc(t.Groups, func(g cluster.Group) bool { return !slices.Equal(g.Members(), first) })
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
