package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// The log is never read under a replica's lock. For an entry that has left memory, Raft gets a stand-in with the right
// position, type and length, which is all that it looks at. A message with stand-ins has their data read outside the lock,
// before it is sent or applied. It is then the very message that Raft would have made, only later, and Raft tolerates any delay.

// unread is a message from Raft, and where the data of its stand-ins lies.
type unread struct {
	message *pb.Message
	stored  []raftlog.Entry // for its first entries, as the oldest leave memory first
}

// catchingUp is a replica's messages that wait for the log.
type catchingUp struct {
	pinning  []*unread                    // all with stand-ins; their segments must stay
	backlogs map[cluster.NodeID][]*unread // the appends to a follower, in order; it has a key while a job sends them
}

// claim finds the stand-ins of a message that Raft has just made. The caller must release the result.
func (r *replica) claim(m *pb.Message) *unread {
	u := &unread{message: m}
	for _, e := range m.Entries {
		stored, isStandIn := r.store.standIns[e]
		if !isStandIn {
			break
		}
		u.stored = append(u.stored, stored)
	}
	if len(u.stored) > 0 {
		r.pinning = append(r.pinning, u)
	}
	return u
}

// release lets the segments of a message's stand-ins go.
func (r *replica) release(u *unread) {
	if len(u.stored) == 0 {
		return
	}
	r.pinning = slices.DeleteFunc(r.pinning, func(other *unread) bool { return other == u })
	if !r.store.has(u.stored[0].Index) {
		r.host.requestTrim()
	}
}

// read returns the message's entries with their data. It stops the host if that fails. The caller holds no lock.
func (r *replica) read(u *unread, watched *activity, patience time.Duration) (_ []*pb.Entry, ok bool) {
	if len(u.stored) == 0 {
		return u.message.Entries, true
	}
	loaded := slices.Clone(u.stored)
	err := r.host.disk.Load(r.group, loaded, func(next *raftlog.Entry) {
		watched.expect(patience + time.Duration(next.Size)*timePerByte)
	})
	if err != nil {
		r.host.stop(err)
		return nil, false
	}
	entries := slices.Clone(u.message.Entries) // Raft may still count the stand-ins
	for i, e := range loaded {
		entries[i] = raftEntry(e)
	}
	return entries, true
}

// deferAppend queues an append that has stand-ins or must follow one that has, and reports whether it did.
func (r *replica) deferAppend(m *pb.Message) bool {
	to := cluster.NodeID(m.GetTo())
	backlog, sending := r.backlogs[to]
	if !sending && (len(m.Entries) == 0 || !r.store.isStandIn(m.Entries[0])) {
		return false
	}
	// Raft bounds what is in flight, but forgets that when it goes back. What it then sends again replaces what waits.
	backlog = slices.DeleteFunc(backlog, func(old *unread) bool {
		repeated := old.message.GetIndex() >= m.GetIndex()
		if repeated {
			r.release(old)
		}
		return repeated
	})
	r.backlogs[to] = append(backlog, r.claim(m))
	if !sending {
		r.spawn(func() { r.sendBacklog(to) })
	}
	return true
}

// sendBacklog returns once no append to a follower waits.
func (r *replica) sendBacklog(to cluster.NodeID) {
	for u := r.nextAppend(to); u != nil; u = r.nextAppend(to) {
		entries, ok := r.readInTurn(u)
		if !ok {
			return
		}
		u.message.Entries = entries
		r.host.sendRaft(r.group, kindRaft, u.message) // only answers say that a replica is behind
		r.mu.Lock()
		r.release(u)
		r.mu.Unlock()
	}
}

// nextAppend takes the first of a backlog that is still worth sending. If there is none, the backlog has ended.
func (r *replica) nextAppend(to cluster.NodeID) *unread {
	r.mu.Lock()
	defer r.mu.Unlock()
	wanted := !r.stopped && r.role == raft.StateLeader && !r.host.peers.Pulses.Silent(to)
	for len(r.backlogs[to]) > 0 {
		u := r.backlogs[to][0]
		r.backlogs[to] = slices.Delete(r.backlogs[to], 0, 1)
		if wanted && u.message.GetTerm() == r.term {
			return u
		}
		r.release(u)
	}
	delete(r.backlogs, to)
	return nil
}

// readInTurn has a node read one message at a time for all its followers, so that they cannot take all its cores.
func (r *replica) readInTurn(u *unread) (_ []*pb.Entry, ok bool) {
	h := r.host
	if len(u.stored) == 0 {
		return u.message.Entries, true
	}
	if h.readTurn.Acquire(h.ctx, h.rt) != nil {
		return nil, false
	}
	defer h.readTurn.Release()
	defer h.reading.rest()
	return r.read(u, &h.reading, diskPatience)
}
