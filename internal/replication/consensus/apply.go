package consensus

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// applier feeds the state machine, on a goroutine of its own.
type applier struct {
	tasks  []task
	tasked sched.Signal // there are tasks, or the replica has stopped

	results []any // of the step in progress; belongs to the goroutine
}

// task is one of three things.
type task struct {
	entries    *unread // committed entries, and what to tell Raft afterwards
	restore    *received
	checkpoint bool
}

func (r *replica) queueTask(t task) {
	r.tasks = append(r.tasks, t)
	r.tasked.Notify()
}

func (r *replica) runTasks() {
	defer r.applying.rest()
	for r.host.wait(r.host.ctx, r.tasked) == nil {
		r.mu.Lock()
		tasks, stopped := r.tasks, r.stopped
		r.tasks = nil
		r.mu.Unlock()
		if stopped {
			return
		}
		for _, t := range tasks {
			r.applying.expect(stuckAfter)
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
		r.applying.rest()
	}
}

// largeEntry is the bytes of several hundred points. Each group applies in a goroutine of its own, so without turns a
// flood of such entries would keep every thread busy.
const largeEntry = 2 << 10

func (r *replica) apply(u *unread) {
	if hinder := r.host.tuning.Hinder; hinder != nil {
		hinder(r.group)
	}
	rest, ok := r.read(u, &r.applying, stuckAfter)
	for ok && len(rest) > 0 {
		entries := rest[:stepLength(rest)]
		rest = rest[len(entries):]
		last, bytes := entries[len(entries)-1], 0
		isChange := last.GetType() == pb.EntryConfChange
		// Others act on the new membership, so a restart must not forget that it was committed.
		if isChange {
			r.applying.rest() // the writer is watched
			if r.host.store(raftlog.Update{}) != nil {
				return
			}
		}
		r.results = r.results[:0]
		for _, e := range entries {
			data := e.Data
			if isChange {
				data = nil
			}
			r.applying.expect(turnPatience)
			r.host.turns.Apply(len(data) >= largeEntry, func() {
				r.applying.expect(stuckAfter + time.Duration(len(data))*timePerByte)
				r.results = append(r.results, r.sm.Apply(e.GetIndex(), e.GetTerm(), data))
			})
			bytes += len(data)
		}
		buffered := r.bufferedBytes()
		running := r.do(func() {
			r.applied, r.buffered = positionOf(last), buffered
			r.sinceBytes, r.sinceEntries = r.sinceBytes+int64(bytes), r.sinceEntries+int64(len(entries))
			if isChange {
				r.applyChange(last)
			}
			if len(rest) == 0 {
				r.release(u)
				r.deliver(u.message.Responses)
				r.evict()
			}
			r.publish() // before the proposers wake
			for i, e := range entries {
				r.finishProposals(positionOf(e), r.results[i])
			}
		})
		clear(r.results)
		if !running {
			r.mu.Lock()
			r.applied = positionOf(last) // Override goes on from here
			r.mu.Unlock()
			return
		}
	}
}

// stepLength returns how many entries to apply before saying so, which costs as much as applying a small one.
// A large entry or a change of members is a step of its own.
func stepLength(entries []*pb.Entry) int {
	const stepBytes = 32 << 10
	bytes := 0
	for i, e := range entries {
		bytes += len(e.Data)
		if bytes > stepBytes || e.GetType() == pb.EntryConfChange {
			return max(i, 1)
		}
	}
	return len(entries)
}

func (r *replica) applyChange(e *pb.Entry) {
	change, members := decodeChange(e.GetIndex(), e.Data)
	if e.GetIndex() > r.installed { // or Raft has already taken a later membership from a checkpoint
		r.raft.ApplyConfChange(change)
	}
	r.members = members
}

// finishProposals answers the proposals up to an applied entry, whose result is given.
func (r *replica) finishProposals(entry raftlog.Position, result any) {
	for len(r.proposals) > 0 && r.proposals[0].index <= entry.Index {
		p := r.proposals[0]
		r.proposals[0], r.proposals = nil, r.proposals[1:]
		if (raftlog.Position{Term: p.term, Index: p.index}) == entry {
			p.result = result
		} else {
			p.err = r.errNotLeader(r.leader)
		}
		close(p.done)
	}
}

// restore replaces the state machine with a checkpoint from the leader.
func (r *replica) restore(cp *received) {
	r.applying.expect(stuckAfter + time.Duration(len(cp.data))*timePerByte)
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
		r.finishProposals(r.applied, nil)
	})
}
