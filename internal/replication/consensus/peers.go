package consensus

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// Peers returns the table that this node's pulses feed.
func (h *Host) Peers() *liveness.Table { return h.peers }

// DiskLag returns how long the log's writes now take. It never waits.
func (h *Host) DiskLag() time.Duration { return h.writer.lag(h.rt.Now()) }

// Silent reports whether a node that shares a group with this one has stopped answering, or is stuck, or its disk is.
func (h *Host) Silent(node cluster.NodeID) bool { return h.peers.Pulses.Failing(node, h.DiskLag()) }

// Echoes is liveness.Table.Echoes.
func (h *Host) Echoes(ctx context.Context, node cluster.NodeID, within time.Duration) bool {
	return h.peers.Echoes(ctx, node, within)
}

// DoubtLink says that a call to a leader is late. That node then has its peers sound their links to it. It does not wait.
func (h *Host) DoubtLink(leader cluster.NodeID) {
	switch {
	case !h.peers.MayDoubt(leader):
	case leader != h.self:
		h.tell(kindDoubt, leader)
	default:
		nodes, busy := h.peers.Sounders()
		for _, node := range nodes {
			message := envelope(kindSoundMe, 0, 1)
			if !busy {
				message = append(message, 1)
			}
			h.net.Send(node, quickLane, message)
		}
	}
}

func (h *Host) complain(to cluster.NodeID) { h.tell(kindComplaint, to) }

func (h *Host) giveWay(to []cluster.NodeID) { h.tell(kindUnfit, to...) }

// tell sends a message that has only a kind.
func (h *Host) tell(kind byte, nodes ...cluster.NodeID) {
	for _, node := range nodes {
		h.net.Send(node, quickLane, envelope(kind, 0, 0))
	}
}
