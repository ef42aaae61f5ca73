package consensus

import "github.com/shardline/shardline/internal/model/cluster"

// Pulses divides the nodes that share a group with this one by whether pulses pass in both directions. Both lists are sorted.
func (h *Host) Pulses() (passing, failing []cluster.NodeID) {
	return h.peers.matching(func(p *peer) bool { return p.watched && !p.unheard && !p.deaf }),
		h.peers.matching(func(p *peer) bool { return p.watched && (p.unheard || p.deaf) })
}
