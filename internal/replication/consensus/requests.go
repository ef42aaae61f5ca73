package consensus

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// Propose commits and applies data, and returns its index and Apply's result. On a follower it fails
// with cluster.NotLeader. After any error the entry may or may not commit.
func (h *Host) Propose(ctx context.Context, group cluster.GroupID, data []byte) (uint64, any, error) {
	return h.ProposeWithin(ctx, group, data, 0)
}

// ProposeWithin is Propose for an entry that may wait so long for others, to share their messages and syncs.
func (h *Host) ProposeWithin(ctx context.Context, group cluster.GroupID, data []byte, wait time.Duration) (uint64, any, error) {
	return h.propose(ctx, group, data, wait, nil)
}

// ProposeInTerm is Propose, but fails with cluster.NotLeader in any other term.
func (h *Host) ProposeInTerm(ctx context.Context, group cluster.GroupID, term uint64, data []byte) (uint64, any, error) {
	return h.propose(ctx, group, data, 0, &term)
}

func (h *Host) propose(ctx context.Context, group cluster.GroupID, data []byte, wait time.Duration, term *uint64) (uint64, any, error) {
	r, err := h.replica(group)
	var p *Proposal
	for p == nil && err == nil {
		err = r.awaitLead(ctx, func(v *view) bool { return v.open })
		if err != nil {
			break
		}
		running := r.do(func() {
			if term != nil && *term != r.term {
				err = r.errNotLeader(r.leader)
			} else {
				p = r.offer(data, wait)
			}
		})
		if !running {
			err = errNoReplica(group)
		}
	}
	if err != nil {
		return 0, nil, err
	}
	return h.Await(ctx, p)
}

// Offer begins ProposeWithin for several entries, and never waits. Each proposal is nil unless this replica takes
// proposals at present.
func (h *Host) Offer(group cluster.GroupID, entries [][]byte, wait time.Duration) []*Proposal {
	proposals := make([]*Proposal, len(entries))
	_ = h.with(group, func(r *replica) {
		for i, data := range entries {
			proposals[i] = r.offer(data, wait)
		}
	})
	return proposals
}

// Await ends what Offer began.
func (h *Host) Await(ctx context.Context, p *Proposal) (uint64, any, error) {
	if err := h.wait(ctx, p.done); err != nil {
		return 0, nil, err
	}
	return p.index, p.result, p.err
}

// ReadBarrier returns, on the leader, once the state machine holds all that was committed before the call.
// Concurrent calls share a round of heartbeats.
func (h *Host) ReadBarrier(ctx context.Context, group cluster.GroupID) error {
	r, err := h.replica(group)
	if err != nil {
		return err
	}
	// Until an entry of its own term is committed, a leader's commit index may be an old one.
	if err := r.awaitLead(ctx, func(v *view) bool { return v.Leading }); err != nil {
		return err
	}
	var round *readRound
	r.do(func() {
		if r.leading() {
			round = r.joinRead()
		}
	})
	if round == nil {
		return r.errNotLeader(0)
	}
	if err := h.wait(ctx, round.done); err != nil {
		return err
	}
	if round.err != nil {
		return round.err
	}
	return h.WaitApplied(ctx, group, round.index)
}

// WaitApplied returns once this replica has applied the committed entry at index. It fails early if it
// is stuck, or this node's disk has stalled and the leader's has not, so that the caller turns to another replica.
func (h *Host) WaitApplied(ctx context.Context, group cluster.GroupID, index uint64) error {
	r, err := h.replica(group)
	for err == nil {
		switch v := r.view.Load(); {
		case !v.Running:
			return errNoReplica(group)
		case v.Unproven:
			return v.Refusal(group)
		case v.Applied >= index:
			return nil
		case r.stuck():
			return ErrStuck(group)
		case v.Leader != 0 && v.Leader != h.self && liveness.Stalled(h.writer.waiting(h.rt.Now()), h.peers.Pulses.Of(v.Leader, h.rt.Now()).Disk):
			return cluster.Errorf(cluster.Unavailable, "the node's disk has stalled")
		default:
			_ = h.rt.Wait(ctx, v.replaced, liveness.PulseInterval)
			err = ctx.Err()
		}
	}
	return err
}

// LogEnd returns the position of a running replica's last entry, committed or not.
func (h *Host) LogEnd(group cluster.GroupID) (term, index uint64) {
	_ = h.with(group, func(r *replica) { term, index = r.store.last().Term, r.store.last().Index })
	return term, index
}

// Status is cheap, and never waits for the disk.
func (h *Host) Status(group cluster.GroupID) Status {
	h.mu.RLock()
	r := h.replicas[group]
	h.mu.RUnlock()
	if r == nil {
		return Status{}
	}
	return r.status()
}
