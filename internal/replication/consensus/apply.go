package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// applier feeds the state machine, on a goroutine of its own.
type applier struct {
	tasks  []task
	tasked sched.Signal // there are tasks, or the replica has stopped
}

// task is one of three things.
type task struct {
	entries    *pb.Message // committed entries, and what to tell Raft afterwards
	restore    *received
	checkpoint bool
}

func (r *replica) queueTask(t task) {
	r.tasks = append(r.tasks, t)
	r.tasked.Notify()
}

func (r *replica) runTasks() {
	for r.host.wait(r.host.ctx, r.tasked) == nil {
		r.mu.Lock()
		tasks, stopped := r.tasks, r.stopped
		r.tasks = nil
		r.mu.Unlock()
		if stopped {
			return
		}
		for _, t := range tasks {
			switch {
			case r.host.ctx.Err() != nil || !r.view.Load().Running:
				return
			case t.entries != nil:
				r.apply(t.entries)
			case t.restore != nil:
				r.restore(t.restore)
			default:
				r.takeCheckpoint()
			}
		}
	}
}

// largeEntry is the bytes of several hundred points. Each group applies in a goroutine of its own, so without turns a
// flood of such entries would keep every thread busy.
const largeEntry = 2 << 10

func (r *replica) apply(m *pb.Message) {
	for i, e := range m.Entries {
		data, isChange := e.Data, e.GetType() == pb.EntryConfChange
		if isChange {
			// Others act on the new membership, so a restart must not forget that it was committed.
			data = nil
			if r.host.store(raftlog.Update{}) != nil {
				return
			}
		}
		var result any
		r.host.turns.Write(len(data), largeEntry, func() { result = r.sm.Apply(e.GetIndex(), e.GetTerm(), data) })
		buffered := r.bufferedBytes()
		running := r.do(func() {
			r.applied, r.buffered = positionOf(e), buffered
			r.sinceBytes, r.sinceEntries = r.sinceBytes+int64(len(data)), r.sinceEntries+1
			if isChange {
				r.applyChange(e)
			}
			if i == len(m.Entries)-1 {
				r.deliver(m.Responses)
				r.evict()
			}
			r.publish() // before the proposer wakes
			r.finishProposals(result)
		})
		if !running {
			r.mu.Lock()
			r.applied = positionOf(e) // Override goes on from here
			r.mu.Unlock()
			return
		}
	}
}

func (r *replica) applyChange(e *pb.Entry) {
	change, members := decodeChange(e.GetIndex(), e.Data)
	if e.GetIndex() > r.installed { // or Raft has already taken a later membership from a checkpoint
		r.raft.ApplyConfChange(change)
	}
	r.members = members
}

// finishProposals answers the proposals up to the applied entry, whose result is given.
func (r *replica) finishProposals(result any) {
	for len(r.proposals) > 0 && r.proposals[0].index <= r.applied.Index {
		p := r.proposals[0]
		r.proposals[0], r.proposals = nil, r.proposals[1:]
		if (raftlog.Position{Term: p.term, Index: p.index}) == r.applied {
			p.result = result
		} else {
			p.err = r.errNotLeader(r.leader)
		}
		close(p.done)
	}
}

// restore replaces the state machine with a checkpoint from the leader.
func (r *replica) restore(cp *received) {
	if err := r.sm.Restore(cp.Position.Index, cp.data); err != nil {
		r.host.stop(errRestore(r.group, err))
		return
	}
	buffered := r.bufferedBytes()
	r.do(func() {
		r.applied, r.members = cp.Position, cp.Members
		r.restartCount(len(cp.data), buffered)
		for _, p := range r.proposals {
			p.term = 0 // its result is unknown
		}
		r.finishProposals(nil)
	})
}
