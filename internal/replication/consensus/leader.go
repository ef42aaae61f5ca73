package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

const (
	transferLimit = 300 * time.Millisecond // proposals wait this long for a hand-over at most
	batchBytes    = 1 << 20                // of proposals, which then wait no longer for the entries before them
	gatherBytes   = 256 << 10              // of proposals, which then gain nothing by waiting for more
	readRetry     = 500 * time.Millisecond
)

// leadership is the state of a replica that leads.
type leadership struct {
	proposals   []*Proposal // by index
	queued      []*Proposal // not yet in the log
	queuedBytes int
	gatherUntil time.Duration // while all of them can wait for more

	beats    int              // heartbeats still to send before going quiet
	quiet    time.Duration    // since the last one
	mark     uint64           // the commit index at the last tick; a follower that has it keeps up
	flowed   bool             // it had moved since the tick before
	laggards []cluster.NodeID // followers whose state machines are behind

	changing      uint64         // the index of a membership change that is not yet applied
	recruitBy     time.Duration  // see givesWay; zero until a new member is wanted
	burstUntil    time.Duration  // likewise
	transferee    cluster.NodeID // who is being handed the lead
	transferUntil time.Duration  // when that is given up; the next may start some time later

	// A read may only join a round whose heartbeats have not yet been sent.
	reading, nextRead *readRound
	readSerial        uint64
}

// Proposal is an entry on its way through the log.
type Proposal struct {
	data        []byte
	index, term uint64
	result      any
	err         error
	done        chan struct{}
}

type readRound struct {
	sent  time.Duration
	index uint64
	err   error
	done  chan struct{}
}

func (r *replica) takeLead() {
	r.host.metrics.elections.Inc()
	r.host.log.Debug("took the lead", "group", r.group, "term", r.term)
	r.beats, r.mark, r.transferUntil = 2, r.store.last().Index+1, 0
}

// resign fails all that waits for this leader, except proposals that are already committed.
func (r *replica) resign() {
	err := r.errNotLeader(r.leader)
	r.failQueued(err)
	r.proposals = slices.DeleteFunc(r.proposals, func(p *Proposal) bool {
		if p.index <= r.commit && !r.stopped {
			return false
		}
		p.err = err
		close(p.done)
		return true
	})
	for _, round := range []*readRound{r.reading, r.nextRead} {
		if round != nil {
			round.err = err
			close(round.done)
		}
	}
	r.reading, r.nextRead, r.changing, r.transferee, r.laggards = nil, nil, 0, 0, nil
}

// takesProposals is false during a membership change, so that every entry with data is committed by
// the membership that precedes it in the log. The restart rule relies on that.
func (r *replica) takesProposals() bool {
	return r.leading() && r.transferee == 0 && r.changing <= r.applied.Index
}

// takesData is false for a home group's heir that awaits its second voter. The control group's must be able to choose one.
func (r *replica) takesData() bool {
	return r.takesProposals() && (r.group == cluster.ControlGroup || !r.awaitsSecond())
}

// offer returns nil if this replica takes no data.
func (r *replica) offer(data []byte, wait time.Duration) *Proposal {
	if !r.takesData() {
		return nil
	}
	p := &Proposal{data: data, done: make(chan struct{})}
	switch until := r.host.rt.Now() + wait; {
	case wait == 0 || r.queuedBytes+len(data) >= gatherBytes:
		r.gatherUntil = 0
	case len(r.queued) == 0 || until+gatherSlack < r.gatherUntil:
		r.gatherUntil = r.host.gather(r, until)
	}
	r.queued, r.queuedBytes = append(r.queued, p), r.queuedBytes+len(data)
	r.host.noteWork()
	return p
}

// flushProposals appends the queued proposals together, once the entries before them are committed. They
// then share their messages and fsyncs, which cost more than their bytes. Raft must have nothing ready.
func (r *replica) flushProposals() {
	last := r.store.last().Index
	if len(r.queued) == 0 || !r.takesProposals() || (last > r.commit || r.gatherUntil != 0) && r.queuedBytes < batchBytes {
		return
	}
	entries := make([]*pb.Entry, len(r.queued))
	for i, p := range r.queued {
		entries[i] = &pb.Entry{Data: p.data}
		p.data, p.index, p.term = nil, last+1+uint64(i), r.term
	}
	if r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(uint64(r.host.self)), Entries: entries}) != nil {
		r.failQueued(cluster.Errorf(cluster.Overloaded, "group %d has too many uncommitted entries", r.group))
	}
	r.proposals, r.queued, r.queuedBytes = append(r.proposals, r.queued...), nil, 0
}

func (r *replica) failQueued(err error) {
	for _, p := range r.queued {
		p.err = err
		close(p.done)
	}
	r.queued, r.queuedBytes = nil, 0
}

func (r *replica) joinRead() *readRound {
	if r.nextRead == nil {
		r.nextRead = &readRound{done: make(chan struct{})}
	}
	round := r.nextRead
	r.startRead()
	return round
}

func (r *replica) startRead() {
	if r.reading == nil && r.nextRead != nil {
		r.reading, r.nextRead = r.nextRead, nil
		r.sendRead()
	}
}

func (r *replica) sendRead() {
	r.host.noteWork()
	r.readSerial++
	r.reading.sent = r.host.rt.Now()
	r.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.readSerial))
}

func (r *replica) readConfirmed(state raft.ReadState) {
	if r.reading != nil && binary.LittleEndian.Uint64(state.RequestCtx) == r.readSerial {
		r.reading.index = state.Index
		close(r.reading.done)
		r.reading = nil
		r.startRead()
	}
}

func (r *replica) noteFollower(node cluster.NodeID, behind bool) {
	if i := slices.Index(r.laggards, node); i >= 0 && !behind {
		r.laggards = slices.Delete(r.laggards, i, i+1)
	} else if i < 0 && behind {
		r.laggards = append(r.laggards, node)
	}
}

// tickLeader sends heartbeats while anything is unsettled. They recover lost messages, and depose a
// leader that has lost its majority.
func (r *replica) tickLeader(now, elapsed time.Duration) {
	if r.transferee != 0 && now >= r.transferUntil {
		r.raft.TransferLeader(uint64(r.host.self)) // cancels it
		r.transferee = 0
	}
	if elapsed == 0 {
		return
	}
	followers := r.survey(now)
	// While entries commit, their appends do all that a heartbeat would. One follows the last of them.
	flowing := r.commit != r.mark
	live, unsettled := 1, r.reading != nil || r.flowed && !flowing
	r.flowed = flowing
	for _, f := range followers {
		if f.silent {
			r.raft.ReportUnreachable(uint64(f.id))
			continue
		}
		if r.members.IsVoter(f.id) {
			live++
		}
		unsettled = unsettled || f.behind || f.match < r.store.last().Index && (!flowing || !f.keepsUp)
	}
	if live <= len(r.members.Voters)/2 {
		r.host.Rouse() // Raft deposes it after some ticks
		unsettled = true
	}
	if unsettled {
		r.beats = max(r.beats, 1)
	}
	if r.reading != nil && now-r.reading.sent > readRetry {
		r.sendRead()
	}
	r.steer(now, followers)
	r.mark = r.commit
	r.quiet += elapsed
	if r.beats > 0 || r.quiet >= quietInterval {
		r.beats, r.quiet = max(r.beats-1, 0), 0
		r.raft.Tick()
	}
}

// follower is what a leader knows of another member.
type follower struct {
	id       cluster.NodeID
	match    uint64
	disk     time.Duration
	silent   bool
	halted   bool // see Host.Halted
	keepsUp  bool // its log does
	behind   bool // its state machine is
	steady   bool // it has not failed lately
	slower   bool // its disk has long been, than the leader's
	quicker  bool
	stopping bool // see Host.HandOver
	leaving  bool // the log has a change without it, which a leader that is stuck may never apply
}

func (r *replica) survey(now time.Duration) []follower {
	followers := make([]follower, 0, len(r.members.Voters))
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if node := cluster.NodeID(id); node != r.host.self {
			p := r.host.peers.Pulses.Of(node, now)
			followers = append(followers, follower{
				id: node, match: pr.Match, disk: p.Disk, silent: p.Silent, halted: p.Halted, steady: p.Steady, slower: p.Slower, quicker: p.Quicker,
				keepsUp: !p.Silent && pr.State == tracker.StateReplicate && pr.Match >= r.mark,
				behind:  slices.Contains(r.laggards, node), stopping: p.Stopping,
				leaving: !r.store.state.Members.IsVoter(node) ||
					slices.ContainsFunc(r.store.pending, func(next raftlog.Members) bool { return !next.IsVoter(node) }),
			})
		}
	})
	return followers
}
