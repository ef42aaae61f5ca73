package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

const (
	maxCheckpointJobs = 2  // of one node at once, as each holds a copy of a state machine
	maxPinnedSegments = 64 // a slow group may keep this much of the others' log on disk
	// tailLife is how long the entries before a checkpoint stay, for followers that are just behind.
	tailLife = 5 * time.Second
	// secureRate bounds the bytes a second of all the checkpoints that Secure asks of one node.
	secureRate = 4 << 20
	// A buffered byte goes into a checkpoint only for bufferedWeight bytes of log.
	bufferedWeight = 8
	// Each entry takes memory until a checkpoint has it. That may be about half of what is buffered.
	bufferedPerEntry = 128
	// A checkpoint is replaced at usualAge, unless the state is mostly buffered. longestAge is more than any data is buffered for.
	usualAge, longestAge = 5 * time.Minute, 15 * time.Minute
	// gapPatience is how long a checkpoint that is due waits for a moment at which no proposal would wait behind it.
	gapPatience = 500 * time.Millisecond
)

// checkpoints is a replica's state of taking checkpoints and dropping the log before them.
type checkpoints struct {
	growth
	notDueAt          time.Duration // when none was last due
	checkpointAt      time.Duration
	checkpointRetry   time.Duration // after one that found no space
	checkpointing     bool
	diskFull          bool     // the last one did not fit on the disk
	toSecure          uint64   // the index that Secure waits for
	durable, previous uint64   // the indexes of the last two that the disk counts on
	installed         uint64   // of the last one from a leader
	sending           []uint64 // of those that are on their way to followers
	arriving          *arrival
	received          *received
}

func errRestore(group cluster.GroupID, err error) error {
	return fmt.Errorf("restore group %d from its checkpoint: %w", group, err)
}

// bufferedBytes calls the state machine, so it belongs on the applier.
func (r *replica) bufferedBytes() int64 {
	if b, ok := r.sm.(Buffering); ok {
		return b.BufferedBytes()
	}
	return 0
}

func (r *replica) restartCount(checkpointBytes int, buffered int64) {
	r.sinceBytes, r.sinceEntries, r.buffered = 0, 0, buffered
	r.lastingBytes, r.checkpointAt = max(int64(checkpointBytes)-buffered, 0), r.host.rt.Now()
}

// growth is what a replica has applied since its last checkpoint, and what the next would hold.
type growth struct {
	sinceBytes, sinceEntries int64
	lastingBytes             int64 // of the last one, without what was buffered
	buffered                 int64 // now
}

// earnsCheckpoint holds checkpoints to half the log's bytes under load, and still frees an idle group's log.
//
// What the state machine buffers is in the log already, so it counts many times. It then grows faster than the log, and a
// checkpoint falls due just after it has been let go.
func (g growth) earnsCheckpoint(tuning Tuning, age time.Duration) bool {
	bytes, entries := g.sinceBytes-bufferedWeight*g.buffered, g.sinceEntries-g.buffered/bufferedPerEntry
	switch {
	case bytes >= max(tuning.CheckpointBytes, 2*g.lastingBytes), entries >= tuning.CheckpointEntries:
		return true
	case g.buffered > g.lastingBytes:
		return age > longestAge
	}
	return age > usualAge || age > time.Minute && bytes >= g.lastingBytes/8
}

// checkpointDue also sees to it that a group keeps only so much of the shared log.
func (r *replica) checkpointDue(now time.Duration) bool {
	tuning, age, size := r.host.tuning, now-r.checkpointAt, r.lastingBytes+r.buffered
	switch {
	case r.applied.Index <= r.store.state.Checkpoint.Position.Index:
		return false
	case r.store.wantCheckpoint:
		return true
	case r.leader != 0 && r.earnsCheckpoint(tuning, age): // without one it may become an heir, whose checkpoint would wait for this
		return true
	case r.toSecure > r.store.state.Checkpoint.Position.Index && r.applied.Index >= r.toSecure && age > r.securePause(size):
		return true
	}
	segment := r.store.at(r.store.state.Checkpoint.Position.Index + 1).Segment
	pinned := uint64(maxPinnedSegments)
	if r.host.short != nil && r.host.short() && age > time.Second {
		pinned = min(pinned, uint64(size/tuning.SegmentBytes))
	}
	return segment > 0 && r.host.segment.Load() > segment+pinned
}

// Secure reports whether a committed entry would outlast the loss of this log's end. That takes another voter or a
// checkpoint, which it asks for. A disk that has no space for one must be freed all the same, so the log then has to do.
func (h *Host) Secure(group cluster.GroupID, index uint64) bool {
	secure := true
	err := h.with(group, func(r *replica) {
		if slices.Equal(r.members.Voters, []cluster.NodeID{h.self}) && r.durable < index && !r.diskFull {
			secure, r.toSecure = false, max(r.toSecure, index)
		}
	})
	return secure && (err == nil || h.ctx.Err() == nil)
}

// securePause is the least age of a checkpoint that Secure has replaced.
func (r *replica) securePause(size int64) time.Duration {
	if r.host.short != nil && r.host.short() {
		return time.Second
	}
	return time.Second * time.Duration(1+size*int64(len(r.host.all()))/secureRate)
}

func (r *replica) tickCheckpoints(now time.Duration) {
	due := !r.checkpointing && now >= r.checkpointRetry && r.checkpointDue(now)
	if !due {
		r.notDueAt = now
	}
	inGap := len(r.proposals)+len(r.queued) == 0 || r.store.wantCheckpoint || now-r.notDueAt > gapPatience
	if due && inGap && r.host.checkpointJobs.Load() < maxCheckpointJobs {
		r.host.checkpointJobs.Add(1)
		r.checkpointing = true
		r.queueTask(task{checkpoint: true})
	}
	if r.arriving != nil && !r.arriving.storing && now > r.arriving.heard+chunkLimit {
		r.arriving = nil
	}
	if r.store.base.Index < r.durable {
		if index := r.unneededIndex(now); r.store.has(index) {
			r.store.compact(index)
			r.host.requestTrim()
		}
	}
}

// unneededIndex returns how much of the log can go.
func (r *replica) unneededIndex(now time.Duration) uint64 {
	index := r.durable
	if now < r.checkpointAt+tailLife {
		index = r.previous
	} else if r.role == raft.StateLeader {
		r.raft.WithProgress(func(_ uint64, _ raft.ProgressType, pr tracker.Progress) {
			if pr.State == tracker.StateReplicate && pr.Match < index {
				index = r.previous
			}
		})
	}
	return slices.Min(append([]uint64{index}, r.sending...))
}

// freeze calls the state machine, so it belongs on the applier.
func (r *replica) freeze() (snapshot func() []byte) {
	if f, ok := r.sm.(Freezing); ok {
		return f.Freeze()
	}
	data := r.sm.Snapshot()
	return func() []byte { return data }
}

// takeCheckpoint runs on the applier, and leaves the rest to another goroutine.
func (r *replica) takeCheckpoint() {
	snapshot := r.freeze()
	r.do(func() {
		cp, buffered := raftlog.Checkpoint{Position: r.applied, Members: r.members}, r.buffered
		r.sinceBytes, r.sinceEntries, r.checkpointAt = 0, 0, r.host.rt.Now()
		r.spawn(func() {
			data := snapshot()
			r.do(func() { r.lastingBytes = max(int64(len(data))-buffered, 0) })
			switch err := r.host.disk.WriteCheckpoint(r.group, cp, data); {
			case err == nil:
				r.do(func() { r.adoptCheckpoint(cp) })
			case durable.Scarce(err):
				r.do(func() { r.postponeCheckpoint(err) })
			default:
				r.host.stop(err)
			}
		})
	})
}

// postponeCheckpoint goes on with the log, which may still have space for the entries that free the disk.
func (r *replica) postponeCheckpoint(failure error) {
	r.endCheckpoint()
	r.diskFull = durable.NoSpace(failure)
	r.checkpointRetry, r.store.wantCheckpoint = r.host.rt.Now()+tailLife, true
}

func (r *replica) adoptCheckpoint(cp raftlog.Checkpoint) {
	r.endCheckpoint()
	r.diskFull = false
	r.host.metrics.checkpoints.Inc()
	s := r.store
	if current := s.state.Checkpoint.Position.Index; cp.Position.Index <= current {
		r.discardCheckpoint(cp.Position.Index)
		return
	}
	s.state.Checkpoint, s.wantCheckpoint = cp, false
	r.write(raftlog.Update{Group: r.group, State: new(s.state)}, func() {})
}

func (r *replica) endCheckpoint() {
	if r.checkpointing {
		r.checkpointing = false
		r.host.checkpointJobs.Add(-1)
	}
}

// checkpointStored follows the write of a state that names a checkpoint.
func (r *replica) checkpointStored(index uint64) {
	if index > r.durable {
		r.previous, r.durable = r.durable, index
		r.discardCheckpoint(r.previous)
		r.host.requestTrim()
	}
}

// discardCheckpoint deletes a checkpoint file that can never count again.
func (r *replica) discardCheckpoint(index uint64) {
	if index > 0 && index < r.durable && !slices.Contains(r.sending, index) {
		r.spawn(func() { r.host.disk.RemoveCheckpoint(r.group, index) })
	}
}
