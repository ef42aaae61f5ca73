package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

const stopPoll = 5 * time.Millisecond

// HandOver says that the node is about to stop. From now on it gives every lead away, and its pulses ask for none to be
// given to it. It returns once it has none that another node could take.
func (h *Host) HandOver(ctx context.Context) error {
	h.stopping.Store(true)
	h.Rouse()
	for slices.ContainsFunc(h.all(), (*replica).hasLeadToGive) {
		if err := sched.Sleep(ctx, h.rt, stopPoll); err != nil {
			return err
		}
	}
	return nil
}

// Stopping reports whether a node, which is this one or shares a group with it, has said that it is about to stop.
func (h *Host) Stopping(node cluster.NodeID) bool {
	if node == h.self {
		return h.stopping.Load()
	}
	return h.peers.Pulses.Of(node, h.rt.Now()).Stopping
}

// hasLeadToGive also holds while the election that a hand-over began needs this replica's vote.
func (r *replica) hasLeadToGive() bool {
	v := r.view.Load()
	others := 0
	for _, node := range v.Voters {
		if node != r.host.self && !r.host.Stopping(node) && !r.host.peers.Pulses.Silent(node) {
			others++
		}
	}
	return v.Running && (v.Leader == r.host.self || v.Leader == 0) && others > len(v.Voters)/2
}

// successor returns who should lead in place of a node that is stopping: the most wanted voter that keeps up.
func (s situation) successor() cluster.NodeID {
	for _, node := range s.want {
		if f, _ := s.follower(node); f.keepsUp && !f.behind && !f.leaving && !f.stopping && s.members.IsVoter(node) {
			return node
		}
	}
	return s.fittest(false)
}
