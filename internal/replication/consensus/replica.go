package consensus

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// inflightBytes bounds the entries that a leader has sent to one follower without an answer.
const inflightBytes = 16 << 20

// replica is this node's part of one group. There is no main loop: whoever brings an event takes mu,
// steps Raft and calls advance, which hands the resulting work to the network, the writer and the applier.
type replica struct {
	host  *Host
	group cluster.GroupID
	sm    StateMachine
	view  atomic.Pointer[view]
	inbox inbox

	owed time.Duration // the elapsed time of a tick that it missed; belongs to Run

	applying activity // by the state machine
	stepping activity // under mu, which every tick takes

	mu      locks.Mutex[replica]
	stopped bool
	jobs    int // goroutines that use the state machine or the group's files
	raft    *raft.RawNode
	store   *storage

	term, commit uint64
	role         raft.StateType
	leader       cluster.NodeID
	members      raftlog.Members  // as Raft has applied them
	applied      raftlog.Position // by the state machine
	writing      int              // updates with the writer
	replacing    int              // those of them that replace entries

	want  []cluster.NodeID // from SetMembers
	hints []cluster.NodeID // nodes that may be members

	silent     bool     // under the restart rule
	inquiry    *inquiry // nil once this replica's own log has reached minLast
	minLast    raftlog.Position
	startTerm  uint64 // this replica may have voted in any term up to here
	caughtUpAt uint64 // the index that it had applied when it first had caught up
	callers    []cluster.NodeID
	askAt      time.Duration
	diverged   string // what its history contradicts, if anything

	overriding
	economy
	election
	leadership
	catchingUp
	applier
	checkpoints
}

// newReplica returns a replica whose state machine holds the stored checkpoint.
func newReplica(h *Host, group cluster.GroupID, sm StateMachine, stored *raftlog.Group) *replica {
	r, store := &replica{host: h, group: group, sm: sm}, newStorage(h, group, stored)
	cp := store.state.Checkpoint
	r.store, r.applied, r.members = store, cp.Position, cp.Members
	r.term, r.commit, r.role, r.leader = store.state.Term, cp.Position.Index, raft.StateFollower, 0
	r.durable, r.checkpointAt = cp.Position.Index, r.host.rt.Now()
	r.promised = r.term
	r.tasked, r.backlogs = sched.NewSignal(), map[cluster.NodeID][]*unread{}
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:      uint64(r.host.self),
		Storage: store,
		Logger:  raftLogger{r.host.log},
		// Only leaders tick. Elections are started by tickElection, from the verdicts on peers.
		HeartbeatTick:             1,
		ElectionTick:              14,
		CheckQuorum:               true,
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             1 << 20,
		MaxCommittedSizePerReady:  8 << 20,
		MaxUncommittedEntriesSize: 128 << 20,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          inflightBytes,
	})
	if err != nil {
		panic(err) // the settings above are constant
	}
	return r
}

// step takes a message from another replica.
func (r *replica) step(m *pb.Message, senderBehind bool) {
	from, now := cluster.NodeID(m.GetFrom()), r.host.rt.Now()
	if r.silent {
		r.noteCaller(from)
		return
	}
	if r.diverged != "" || r.contradicted(m) {
		return
	}
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		r.beats = max(r.beats, 1) // a leader answers with a heartbeat
		if from == r.leader || r.host.peers.Pulses.Fading(r.leader, now) {
			r.forgetLeader()
		}
		mayHaveVoted := m.GetType() == pb.MsgVote && m.GetTerm() <= r.startTerm
		last := raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		if mayHaveVoted || r.mustNotLead(last) || superseded(last, m.GetTerm()) {
			return
		}
	case pb.MsgTimeoutNow:
		if r.mustNotLead(r.store.last()) {
			return
		}
	case pb.MsgHeartbeat:
		if m.GetTerm() >= r.term && m.GetCommit() > r.store.last().Index {
			// The restart rule prevents this, unless several disks were lost at once. Raft would panic.
			r.host.log.Error("the leader counts on entries that this replica lacks", "group", r.group, "leader", from)
			r.raiseTerm(m.GetTerm() + 1)
			return
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		r.noteFollower(from, senderBehind)
		if r.acksOwnRemovalFromThree(m) {
			return
		}
	}
	if from == r.leader {
		r.unheard = 0
	}
	switch kind := m.GetType(); {
	case kind == pb.MsgAppResp, kind == pb.MsgHeartbeatResp: // the leader has noted what they answer
	case kind != pb.MsgApp && kind != pb.MsgHeartbeat:
		r.host.Rouse()
	case len(m.Entries) > 0 || len(m.Context) > 0:
		r.host.noteWork()
	}
	_ = r.raft.Step(m) // it refuses answers from nodes that are no longer members
}

// raiseTerm makes this replica a follower in a later term. Raft does so for any message with such a term.
func (r *replica) raiseTerm(term uint64) {
	_ = r.raft.Step(&pb.Message{Type: pb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Term: &term})
}

// advance carries out all that Raft wants done.
func (r *replica) advance() {
	r.stepping.expect(stuckAfter)
	for r.hasReady() {
		rd := r.raft.Ready()
		if r.host.ctx.Err() != nil {
			return
		}
		wasLeader, term := r.role == raft.StateLeader, r.term
		if rd.HardState != nil {
			r.term, r.commit = rd.GetTerm(), rd.GetCommit()
		}
		if rd.SoftState != nil {
			r.role, r.leader = rd.RaftState, cluster.NodeID(rd.Lead)
		}
		if rd.SoftState != nil || r.term != term {
			r.roleChanged(wasLeader, r.term != term, rd.GetVote() != 0)
		}
		for _, m := range rd.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				r.persist(m)
			case pb.MsgStorageApply:
				r.queueTask(task{entries: r.claim(m)})
			default:
				r.sendRaft(m)
			}
		}
		for _, state := range rd.ReadStates {
			r.readConfirmed(state)
		}
	}
	r.sendNotices()
	r.store.standIns = nil
	if r.inquiry != nil && !r.mustNotLead(r.store.last()) {
		r.inquiry, r.minLast, r.callers = nil, raftlog.Position{}, nil
	}
	r.publish()
}

func (r *replica) hasReady() bool {
	if r.raft.HasReady() {
		return true
	}
	r.flushProposals()
	return r.raft.HasReady()
}

// persist stores what Raft asks for, and delivers the messages that had to wait for that.
func (r *replica) persist(m *pb.Message) {
	s, update := r.store, raftlog.Update{Group: r.group}
	replaces := len(m.Entries) > 0 && m.Entries[0].GetIndex() <= s.last().Index
	if m.Snapshot != nil {
		update.Reset, replaces = true, true
		r.install()
	}
	update.Entries = s.append(m.Entries)
	mustSync := update.Reset || len(update.Entries) > 0
	if m.Term != nil {
		// A commit index alone waits for the next write, unless it changes who votes.
		mustSync = s.commit(m.GetCommit()) || mustSync || s.state.Term != m.GetTerm() || s.state.Vote != m.GetVote()
		s.state.Term, s.state.Vote = m.GetTerm(), m.GetVote()
	}
	if !mustSync && (r.writing == 0 || len(m.Responses) == 0) {
		r.deliver(m.Responses)
		return
	}
	if mustSync {
		update.State = new(s.state)
	}
	if replaces {
		r.replacing++
	}
	r.write(update, func() {
		if replaces {
			r.replacing--
		}
		s.written(update.Entries)
		r.deliver(m.Responses)
	})
}

// write queues an update, and calls done under the lock once it is durable.
func (r *replica) write(update raftlog.Update, done func()) {
	r.writing++
	r.host.enqueue(update, func() {
		r.do(func() {
			r.writing--
			if update.State != nil {
				r.checkpointStored(update.State.Checkpoint.Position.Index)
			}
			done()
		})
	})
}

func (r *replica) deliver(messages []*pb.Message) {
	for _, m := range messages {
		if cluster.NodeID(m.GetTo()) != r.host.self {
			r.sendRaft(m)
		} else if !r.acksOwnRemovalFromThree(m) {
			_ = r.raft.Step(m)
		}
	}
}

// do runs f under the lock and then advances, unless the replica has stopped.
func (r *replica) do(f func()) bool {
	r.mu.Lock()
	return r.doAndUnlock(f)
}

func (r *replica) doAndUnlock(f func()) bool {
	defer r.mu.Unlock()
	if r.stopped || r.host.ctx.Err() != nil {
		return false
	}
	if f(); !r.stopped {
		r.advance()
	}
	return true
}

// spawn runs a job that Remove and Override must wait for. The caller holds the lock.
func (r *replica) spawn(job func()) {
	r.jobs++
	started := r.host.spawn(func() {
		job()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.jobs--
	})
	if !started {
		r.jobs--
	}
}

// evict frees the entries that neither the state machine nor a following replica will soon read.
func (r *replica) evict() {
	unneeded := r.applied.Index
	if r.store.evicted < unneeded && r.role == raft.StateLeader {
		r.raft.WithProgress(func(_ uint64, _ raft.ProgressType, pr tracker.Progress) {
			if pr.State == tracker.StateReplicate {
				unneeded = min(unneeded, pr.Next-1)
			}
		})
	}
	r.store.evict(unneeded)
}

func (r *replica) caughtUp() bool {
	// A leader of startTerm or later has all that was committed before this start.
	return !r.silent && r.diverged == "" && r.applied.Term >= r.startTerm && !superseded(r.applied, r.term)
}

// behind reports whether this replica would keep writes waiting if it took the lead now.
func (r *replica) behind() bool {
	const maxUnapplied = 256
	return !r.caughtUp() || r.stuck() || r.commit > r.applied.Index+maxUnapplied
}

func (r *replica) leading() bool { return r.role == raft.StateLeader && r.applied.Term == r.term }
