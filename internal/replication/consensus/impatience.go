package consensus

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
)

// undecidedLimit is how long such a leader has for a ping, beyond the usual transit.
const undecidedLimit = 40 * time.Millisecond

// WaitDecided is WaitApplied for an entry that may not be committed, and that all readers of the cluster wait for.
//
// Only a leader can decide it. So a follower does not wait for the pulses' verdict on one that answers no ping, but
// campaigns. That succeeds only if a majority has come to the same view. A large cluster has too many callers to redirect.
func (h *Host) WaitDecided(ctx context.Context, group cluster.GroupID, index uint64) error {
	if status := h.Status(group); status.Commit < index && status.Leader != 0 && status.Leader != h.self && !h.peers.Pulses.Large() {
		watch, stop := context.WithCancel(ctx)
		defer stop()
		h.rt.Go(func() { h.forgetIfQuiet(watch, group, status.Leader, index) })
	}
	return h.WaitApplied(ctx, group, index)
}

func (h *Host) forgetIfQuiet(ctx context.Context, group cluster.GroupID, leader cluster.NodeID, index uint64) {
	for pause := tuning.PingAfter / 2; sched.Sleep(ctx, h.rt, pause) == nil; pause *= 2 {
		if !h.missesPing(ctx, leader) {
			continue
		}
		_ = h.with(group, func(r *replica) {
			if r.leader == leader && r.commit < index {
				h.log.Info("the leader answers no ping, and has left an entry undecided", "group", group, "leader", leader)
				r.forgetLeader()
			}
		})
		return
	}
}

// missesPing is false if this node has overslept, as the answer may then be waiting to be read.
func (h *Host) missesPing(ctx context.Context, node cluster.NodeID) bool {
	limit, sent := undecidedLimit+h.peers.Lag()+h.peers.Pulses.Leniency(), h.rt.Now()
	limited, cancel := h.rt.WithTimeout(ctx, limit)
	defer cancel()
	return h.peers.Ping(limited, node) != nil && ctx.Err() == nil && h.rt.Now()-sent < limit+undecidedLimit/4
}
