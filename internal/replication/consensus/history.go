package consensus

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// Raft assumes that a group has one history, and takes a follower's word for what it has committed. This file notices
// a second history. A sole voter on an old disk can tell that its own is the false one, and gives it up. Any other
// replica cannot tell, so it stands aside and keeps its data.

// ErrOutgrown is what Run returns after a replica has given up its data. The node must then be opened again, since what
// it holds in memory may come from that data too.
var ErrOutgrown = errors.New("the node's disk is from before its groups had other voters, so their replicas are rebuilt")

// alone reports whether the node that made a report can commit with no other, and knows of no change to that.
func (rep report) alone(node cluster.NodeID) bool {
	shared := func(m raftlog.Members) bool { return len(m.Voters) != 1 || m.Voters[0] != node }
	return rep.Last.Index > 0 && !shared(rep.Members) && !slices.ContainsFunc(rep.Pending, shared)
}

// outgrown reports whether a committed membership proves that a sole voter's disk is old: nobody else could have
// committed a change that its log lacks. It may since have committed entries that its group never had.
func (rep report) outgrown(node cluster.NodeID, committed raftlog.Members) bool {
	return rep.alone(node) && committed.Index > rep.Members.Index &&
		!slices.ContainsFunc(rep.Pending, func(m raftlog.Members) bool { return m.Index >= committed.Index })
}

// disown leaves the group's replica as an empty disk would have it, and stops the host.
func (r *replica) disown(peer cluster.NodeID) {
	h := r.host
	h.log.Error("the group has gone on without this disk; any write that this node took alone since the disk was put back is lost",
		"group", r.group, "peer", peer)
	h.outgrown.Store(true)
	r.haltLocked()
	r.store = newStorage(h, r.group, &raftlog.Group{State: raftlog.State{Term: r.term}})
	update := raftlog.Update{Group: r.group, Reset: true, State: new(r.store.state)}
	h.enqueue(update, func() {
		h.spawn(func() {
			_ = sched.Sleep(h.ctx, h.rt, 2*askInterval) // for the node's other replicas to find out
			h.stop(ErrOutgrown)
		})
	})
}

// MayBeOutgrown reports whether Run is about to return ErrOutgrown, or a sole voter has yet to find out whether its disk is old.
func (h *Host) MayBeOutgrown() bool {
	if !h.wasAlone {
		return false
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, g := range h.stored {
		if h.votesAlone(g) {
			return true
		}
	}
	return slices.ContainsFunc(h.ordered, func(r *replica) bool {
		v := r.view.Load()
		return v.Unproven && v.Diverged == ""
	}) || h.outgrown.Load()
}

// Diverge makes a replica stand aside until the node restarts, because its history contradicts something.
func (h *Host) Diverge(group cluster.GroupID, contradicts string) {
	_ = h.with(group, func(r *replica) { r.diverge(contradicts) })
}

func (r *replica) diverge(contradicts string) {
	if r.diverged == "" {
		r.host.log.Error("the replica's history contradicts "+contradicts+"; it serves nothing, and keeps its data", "group", r.group)
		r.diverged = contradicts
		r.raiseTerm(r.term + 1) // it neither leads nor follows
	}
}

// checkLogEnd comes before a sole voter's election, whose entry would take the place of one that its log has lost.
func (r *replica) checkLogEnd() {
	last := r.store.last()
	if r.host.committed == nil || superseded(last, r.term) {
		return
	}
	if index := r.host.committed(r.group); last.Index < index {
		r.diverge(fmt.Sprintf("the cut, which has entry %d", index))
	}
}

func (r *replica) unproven() bool {
	return r.diverged != "" || r.silent && r.inquiry.own.alone(r.host.self)
}

// contradicted reports whether a message comes from another history, and must not reach Raft.
func (r *replica) contradicted(m *pb.Message) bool {
	if m.GetTerm() < r.term {
		return false
	}
	agrees := true
	switch m.GetType() {
	case pb.MsgAppResp: // Raft would count entries as stored that it has yet to send
		return m.GetTerm() == r.term && !m.GetReject() && m.GetIndex() > r.store.last().Index
	case pb.MsgSnap:
		meta := m.GetSnapshot().GetMetadata()
		agrees = r.store.admits(raftlog.Position{Term: meta.GetTerm(), Index: meta.GetIndex()})
	case pb.MsgApp:
		agrees = r.store.admits(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()})
		for i := 0; agrees && i < len(m.Entries) && m.Entries[i].GetIndex() <= r.store.state.Commit.Index; i++ {
			agrees = r.store.admits(positionOf(m.Entries[i]))
		}
	}
	if !agrees {
		r.diverge(fmt.Sprintf("its leader's at or before entry %d", r.store.state.Commit.Index))
	}
	return !agrees
}

// admits reports whether a log with an entry at that position can have all that this one has committed.
func (s *storage) admits(at raftlog.Position) bool {
	commit := s.state.Commit
	switch {
	case s.last().Index == 0 || at.Index == 0:
		return true
	case at.Index > commit.Index:
		return at.Term >= commit.Term
	case at.Index < s.base.Index:
		return at.Term <= s.base.Term
	}
	term, _ := s.Term(at.Index)
	return at.Term == term
}
