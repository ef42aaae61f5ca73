package home

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

// layout is where files belong under one topology.
type layout struct {
	*cluster.Topology
	holders *placement.Holders
	members int // the nodes that are meant to hold data, whether or not they are up
}

func (s *Service) currentLayout() *layout {
	topology := s.Control.Topology()
	l := s.layout.Load()
	if l == nil || l.Topology != topology {
		l = &layout{Topology: topology, holders: placement.NewHolders(topology)}
		for _, node := range topology.Nodes {
			if node.State == cluster.Active || node.State == cluster.Dead {
				l.members++
			}
		}
		s.layout.Store(l)
	}
	return l
}

// durableCopies is how many copies a file needs to outlast the loss of any one node.
func (l *layout) durableCopies() int { return max(1, min(2, l.members)) }

// activeCopies counts the holders of a file that are not known to be lost.
func (l *layout) activeCopies(ref *cluster.FileRef) (n int) {
	for _, node := range ref.Holders {
		// A holder that this topology lacks has only just joined.
		if int(node) > len(l.Nodes) || l.Nodes[node-1].State == cluster.Active || l.Nodes[node-1].State == cluster.Draining {
			n++
		}
	}
	return n
}
