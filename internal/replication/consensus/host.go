// Package consensus runs all the Raft replicas of one node over one log. docs/internals/replication.md
// describes take-over, the restart rule and membership changes.
package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// StateMachine is the replicated state of one group. Its methods are called one at a time, off the
// path of heartbeats and of other groups.
type StateMachine interface {
	// Apply is called for every committed entry, in order. data is empty for Raft's own entries, and never
	// changes afterwards. The result goes to the proposer.
	Apply(index, term uint64, data []byte) any
	// Snapshot encodes the state after the last Apply.
	Snapshot() []byte
	// Restore replaces the state with a snapshot that was taken at index. Empty data is the initial state.
	Restore(index uint64, data []byte) error
}

// Buffering is a StateMachine that gathers data and then lets it go. Its checkpoints are taken when it holds little.
type Buffering interface {
	// BufferedBytes says how much of a Snapshot would be such data.
	BufferedBytes() int64
}

// Freezing is a StateMachine whose entries need not wait for its checkpoints.
type Freezing interface {
	// Freeze returns a function that gives what Snapshot would now. That is called at most once, beside any other calls.
	Freeze() (snapshot func() []byte)
}

// Config is what a Host runs on.
type Config struct {
	Runtime sched.Runtime
	Net     rpc.Network
	FS      vfs.FS
	Dir     string // for the Host alone
	Log     *slog.Logger
	Metrics prometheus.Registerer
	Tuning  Tuning
	Peers   *liveness.Table // nil gives it one of its own
	// DiskShort, if set, says when the log should give back space as soon as it can.
	DiskShort func() bool
	// Prompt, if set, says that a short wait matters more than a shared sync. It must not wait.
	Prompt func() bool
	// ReusesLog is raftlog.Config.MayReuse.
	ReusesLog func() bool
	// OtherWrites, if set, says whether the node waits for its disk outside the log, with a count that rises while that goes
	// on. An idle log shows nothing of the disk. It must not wait.
	OtherWrites func() (waiting bool, progress uint64)
	// Turns, if set, shares the cores between applying large entries and the node's other work.
	Turns *gate.Cores
	// Unsure, if set, says that the node may yet learn of members which a group's layout lacks. A replica that is its
	// group's only voter stays under the restart rule meanwhile. It must not wait.
	Unsure func(cluster.GroupID) bool
	// Committed, if set, returns an index that a sole voter's log must reach once it is no longer Unsure, or zero. It must not wait.
	Committed func(cluster.GroupID) uint64
	// Reign, if set, returns the term of a group's latest reign, or zero. It must not wait.
	Reign func(cluster.GroupID) uint64
	// OnlyCopy says that some group's layout has no replica but this node. A damaged log cannot tell: what is left of it
	// may date from before the members changed.
	OnlyCopy bool
	// MayBeAlone has the layout of each group whose only voter this node may be, for all that the layout says.
	MayBeAlone map[cluster.GroupID][]cluster.NodeID
}

// Tuning holds the sizes that a simulation makes small. Zero is the default.
type Tuning struct {
	SegmentBytes      int64
	CheckpointBytes   int64 // of log between checkpoints, at least
	CheckpointEntries int64 // between checkpoints, at most
	ChunkBytes        int64 // of a checkpoint in one call
	SyncBytes         int64 // of a checkpoint in one sync
	// Hinder, if set, is called before a state machine applies entries. A simulation makes it wait.
	Hinder func(cluster.GroupID)
}

// Host is the replicas of one node.
type Host struct {
	rt        sched.Runtime
	turns     *gate.Cores
	net       rpc.Network
	self      cluster.NodeID
	log       *slog.Logger
	tuning    Tuning
	metrics   *metrics
	disk      *raftlog.Log
	short     func() bool
	prompt    func() bool
	committed func(cluster.GroupID) uint64
	unsure    func(cluster.GroupID) bool
	reign     func(cluster.GroupID) uint64
	// wasAlone says that some group had no other voter when the node last ran.
	wasAlone bool
	outgrown atomic.Bool             // a replica has given up its data
	canvass  atomic.Pointer[canvass] // nil unless damage waits for a peer's word

	ctx  context.Context // ends when the host stops, with the reason
	stop context.CancelCauseFunc

	writer         writer
	gatherings     gatherings
	peers          *liveness.Table
	wake           sched.Signal
	eagerTill      atomic.Int64  // a time.Duration
	workTill       atomic.Int64  // likewise: see noteWork
	workedAt       atomic.Int64  // likewise
	bracedTill     atomic.Int64  // likewise
	regroup        atomic.Bool   // the set of peers may have changed
	segment        atomic.Uint64 // the log's newest
	share, loan    atomic.Int64
	checkpointJobs atomic.Int32
	trimming       atomic.Bool
	transfers      sched.Semaphore
	readTurn       sched.Semaphore // for reading the log for a follower
	reading        activity        // by the one who has that
	ticking        activity        // by Run
	storing        activity        // by otherWrites
	otherWrites    func() (waiting bool, progress uint64)
	stall          atomic.Pointer[Stall]
	halted         atomic.Bool  // see Halted
	wedged, deaf   atomic.Bool  // a replica applies nothing, or takes no messages: see activity.wedged
	stopping       atomic.Bool  // see HandOver
	refusingTill   atomic.Int64 // see RefusesCheckpoints
	lookedAt       atomic.Int64 // by the watchdog: a time.Duration, or zero
	drowsyTill     atomic.Int64 // likewise; see Woken

	jobsMu locks.Mutex[hostJobs]
	jobs   int
	idle   sched.Signal

	mu       locks.RWMutex[Host] // never held while taking a replica's lock
	replicas map[cluster.GroupID]*replica
	ordered  []*replica     // replaced, never changed
	stored   raftlog.Groups // the groups that do not run
	created  map[cluster.GroupID]bool
}

// hostJobs is the class of Host.jobsMu.
type hostJobs struct{}

// Open reads the node's log; Run must follow, to close it. A damaged log is set aside, so that the replicas
// are rebuilt from their peers, but Open fails with raftlog.ErrDamaged if a group has no other replica or voter,
// and with ErrUnvouched too if it may have none.
func Open(cfg Config) (*Host, error) {
	h := &Host{
		rt: cfg.Runtime, net: cfg.Net, self: cfg.Net.Self(), log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
		tuning: Tuning{
			SegmentBytes:      cmp.Or(cfg.Tuning.SegmentBytes, 16<<20),
			CheckpointBytes:   cmp.Or(cfg.Tuning.CheckpointBytes, 8<<20),
			CheckpointEntries: cmp.Or(cfg.Tuning.CheckpointEntries, 20_000),
			ChunkBytes:        cmp.Or(cfg.Tuning.ChunkBytes, 1<<20),
			Hinder:            cfg.Tuning.Hinder,
		},
		short: cfg.DiskShort, turns: cfg.Turns, unsure: cfg.Unsure, committed: cfg.Committed, reign: cfg.Reign, otherWrites: cfg.OtherWrites,
		wake: sched.NewSignal(), idle: sched.NewSignal(), transfers: sched.NewSemaphore(2), readTurn: sched.NewSemaphore(1),
		replicas: map[cluster.GroupID]*replica{}, created: map[cluster.GroupID]bool{},
		peers: cfg.Peers, prompt: cfg.Prompt,
	}
	if h.peers == nil {
		h.peers = liveness.New(liveness.Config{Runtime: h.rt, Net: h.net, Log: h.log, Woken: h.Woken})
	}
	if h.unsure == nil {
		h.unsure = func(cluster.GroupID) bool { return false }
	}
	diskCfg := raftlog.Config{
		FS: cfg.FS, Dir: cfg.Dir, SegmentBytes: h.tuning.SegmentBytes, SyncBytes: cfg.Tuning.SyncBytes,
		Rand: h.rt.Rand, Self: h.self, MayReuse: cfg.ReusesLog,
	}
	h.wasAlone = cfg.OnlyCopy || raftlog.WasSoleVoter(diskCfg)
	var err error
	h.disk, h.stored, err = raftlog.Open(diskCfg)
	damaged := errors.Is(err, raftlog.ErrDamaged)
	if damaged && (h.wasAlone || raftlog.EndsAlone(diskCfg)) {
		err = errOnlyCopy(err)
	} else if damaged {
		err = h.replaceLog(diskCfg, cfg.MayBeAlone, err)
	}
	if err != nil {
		return nil, err
	}
	h.metrics = newMetrics(h, cfg.Metrics)
	if damaged {
		h.metrics.damage.Inc()
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	h.ctx, h.stop = ctx, func(reason error) {
		cancel(reason)
		h.wake.Notify()
	}
	h.peers.Attach(liveness.Replicas{Ctx: h.ctx, Go: h.spawn, Wake: h.wake.Notify, Complain: h.complain, GiveWay: h.giveWay})
	h.writer.queued, h.writer.released, h.writer.queuedAt = sched.NewSignal(), sched.NewSignal(), never
	h.spawn(h.drain)
	h.net.Receive(quickLane, h.receive)
	h.net.Receive(bulkLane, h.receive)
	chunkMethod.Handle(h.net, h.receiveChunk)
	return h, nil
}

func (h *Host) replaceLog(cfg raftlog.Config, mayBeAlone map[cluster.GroupID][]cluster.NodeID, damage error) error {
	h.net.Receive(quickLane, h.hearVouches)
	if err := h.requireVouches(context.Background(), mayBeAlone, damage); err != nil {
		return err
	}
	aside, err := raftlog.SetAside(cfg)
	if err != nil {
		return fmt.Errorf("set a damaged log aside: %w", err)
	}
	h.log.Error("the log is damaged; its replicas will be rebuilt from their peers", "error", damage, "moved_to", aside)
	h.disk, h.stored, err = raftlog.Open(cfg)
	return err
}

// onlyCopy judges a group whose checkpoint is damaged. If that is missing, the log may have lost its end, and with it
// a later checkpoint and the other voters.
func (h *Host) onlyCopy(g *raftlog.Group, damage error) bool {
	logIsRecent := h.wasAlone || !errors.Is(damage, raftlog.ErrNoCheckpoint)
	return logIsRecent && h.votesAlone(g)
}

func (h *Host) votesAlone(g *raftlog.Group) bool {
	return slices.Equal(g.State.Members.Voters, []cluster.NodeID{h.self})
}

func errOnlyCopy(damage error) error {
	return fmt.Errorf("%w; no other node has a copy, so restore this node's directory from a backup", damage)
}

var errClosed = errors.New("the node is stopping")

func (h *Host) close() error {
	h.stop(errClosed)
	for _, r := range h.all() {
		r.halt()
	}
	for {
		h.jobsMu.Lock()
		jobs := h.jobs
		h.jobsMu.Unlock()
		if jobs == 0 {
			break
		}
		_ = h.rt.Wait(context.Background(), h.idle, sched.Forever)
	}
	closeErr := h.disk.Close()
	if err := context.Cause(h.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return closeErr
}

// spawn runs a job that Run waits for, unless the host has stopped.
func (h *Host) spawn(job func()) bool {
	h.jobsMu.Lock()
	defer h.jobsMu.Unlock()
	if h.ctx.Err() != nil {
		return false
	}
	h.jobs++
	h.rt.Go(func() {
		job()
		h.jobsMu.Lock()
		defer h.jobsMu.Unlock()
		h.jobs--
		h.idle.Notify()
	})
	return true
}

func (h *Host) all() []*replica {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.ordered
}

func (h *Host) replica(group cluster.GroupID) (*replica, error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if r := h.replicas[group]; r != nil {
		return r, nil
	}
	return nil, errNoReplica(group)
}

// with runs f under a running replica's lock.
func (h *Host) with(group cluster.GroupID, f func(*replica)) error {
	r, err := h.replica(group)
	if err == nil && !r.do(func() { f(r) }) {
		return errNoReplica(group)
	}
	return err
}

func (h *Host) wait(ctx context.Context, done <-chan struct{}) error {
	return h.rt.Wait(ctx, done, sched.Forever)
}
