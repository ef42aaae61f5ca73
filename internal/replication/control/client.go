// Package control is the one Raft group that keeps the topology and commits cuts, and each node's link to it.
package control

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/route"
)

// Config is what a Client and a Service run on.
type Config struct {
	Runtime  sched.Runtime
	Net      rpc.Network
	Peers    *liveness.Table
	Host     *consensus.Host
	Log      *slog.Logger
	Metrics  prometheus.Registerer
	Topology *cluster.Topology // the one to start from, which may be old
	// Self is how this node can be reached now. If it has no Addr, the topology's entry stays as it is.
	Self cluster.Node
	// DeadAfter is the silence after which a node's copies are rebuilt elsewhere. Zero is DefaultDeadAfter, and for slices AwaitFor more.
	DeadAfter time.Duration
	// Cores is how many the node has. With zero it needs the longest tick, as it does while QueriesWait.
	// The functions are those of gate.Cores, and may be nil.
	Cores                   int
	QueriesWait, QueriesRun func() bool
}

// Client is a node's link to the control group. Its calls retry until ctx ends.
type Client struct {
	cfg           Config
	router        *route.Router
	topology      atomic.Pointer[cluster.Topology]
	prompt, crowd rounds // see route.Router.InCrowd
	edits         batcher[func(*cluster.Topology), struct{}]

	clock         sharedClock
	pacing        pacing
	majorityReads prometheus.Counter
	settledAt     atomic.Int64 // see Starting
	readTime      atomic.Int64 // a moving mean of the nanoseconds in which the leader has answered reads
	sparingTill   atomic.Int64 // a time.Duration; see read

	mu        locks.Mutex[Client]
	cut       cluster.Cut
	labeled   cluster.Cut
	past      pastCuts
	recalled  cluster.Cut   // see CutFile
	changed   chan struct{} // closed when the topology is replaced
	contacted bool
	contact   time.Duration // when the control leader last answered

	absentSince map[cluster.NodeID]time.Duration // since when it has called each absent, with no break
}

// rounds are the calls that a node's reads and covers share.
type rounds struct {
	reads  batcher[struct{}, cluster.Cut]
	covers batcher[[]cluster.Position, cluster.Cut]
}

func (c *Client) roundsFor(ctx context.Context) *rounds {
	if c.router.InCrowd(ctx) {
		return &c.crowd
	}
	return &c.prompt
}

// NewClient returns a Client, which learns of changes while Run runs.
func NewClient(cfg Config) *Client {
	c := &Client{cfg: cfg, changed: make(chan struct{})}
	c.cfg.Self.ID, c.cfg.Self.Newest = cfg.Net.Self(), cmp.Or(cfg.Self.Newest, cluster.NewestVersion)
	c.topology.Store(cfg.Topology)
	c.router = route.New(route.Config{
		Runtime: cfg.Runtime, Net: cfg.Net, Peers: cfg.Peers, Topology: c.Topology, Status: cfg.Host.Status,
		Rouse: cfg.Host.Rouse, Doubt: cfg.Host.DoubtLink, Blocked: cfg.Host.Peers().Blocked,
	})
	c.cfg.Net = c.router.Network()
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_peer_detours", Help: "Nodes that this one reaches only through others.",
	}, func() float64 { return float64(c.router.Detours()) })
	for _, r := range []*rounds{&c.prompt, &c.crowd} {
		r.reads.rt, r.reads.run, r.reads.unawaited = cfg.Runtime, c.read, r == &c.crowd
		r.covers.rt, r.covers.run, r.covers.unawaited = cfg.Runtime, c.cover, r == &c.crowd
	}
	c.edits.rt, c.edits.run = cfg.Runtime, c.edit
	c.majorityReads = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "shardline_control_majority_reads_total", Help: "Cuts read from a majority because the control leader was slow.",
	})
	methodGossip.Handle(cfg.Net, c.gossip)
	return c
}

// Router finds leaders under this Client's topology.
func (c *Client) Router() *route.Router { return c.router }

// Topology returns the newest layout that this node knows. It is cheap, and never nil once the node has joined.
func (c *Client) Topology() *cluster.Topology { return c.topology.Load() }

// Watch returns the topology, and a channel that is closed when there is a newer one.
func (c *Client) Watch() (*cluster.Topology, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.Topology(), c.changed
}

// Learn adopts a committed topology of this cluster, if it is newer.
func (c *Client) Learn(t *cluster.Topology) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.Topology(); t.ClusterID == old.ClusterID && follows(t, old) {
		c.topology.Store(t)
		close(c.changed)
		c.changed = make(chan struct{})
	}
}

// follows reports whether t comes after old. Only an override can forget a member, so any other topology that lacks one
// was made by a node that ran alone on an old disk.
func follows(t, old *cluster.Topology) bool {
	return t.Version > old.Version && (len(t.Nodes) >= len(old.Nodes) || t.Version >= old.Version+versionLeap/2)
}

// ReadCut returns a cut at least as new as any that was committed before the call. Do not change it.
// Topology is then at least as new too.
func (c *Client) ReadCut(ctx context.Context) (cluster.Cut, error) {
	cut, err := c.roundsFor(ctx).reads.do(ctx, struct{}{})
	return cut, c.explain(err)
}

// KnownCut returns the newest cut that this node has seen, or nil.
func (c *Client) KnownCut() cluster.Cut {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cut
}

// Homes describes the groups of the newest cut that this node has seen.
func (c *Client) Homes() cluster.Homes {
	length := len(c.KnownCut())
	return c.Topology().HomesAt(length)
}

// WriteHomes returns the Homes by which a write is best divided now. A map may name groups that the known cut lacks.
func (c *Client) WriteHomes() cluster.Homes {
	if homes := c.Homes(); homes.Placed == nil {
		return homes.OfParts()
	}
	return c.Topology().Homes()
}

// Labeled returns an index for each group, after which it gained no label in any cut that this node has seen.
func (c *Client) Labeled() cluster.Cut {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.labeled
}

// Cover returns once a committed cut covers all the positions. Concurrent calls share one entry. It fails if a
// group has been restarted since its position, as the index may then name another entry.
func (c *Client) Cover(ctx context.Context, positions []cluster.Position) error {
	if !c.KnownCut().Covers(positions) {
		if _, err := c.roundsFor(ctx).covers.do(ctx, slices.Clone(positions)); err != nil {
			return c.explain(err)
		}
	}
	if i := slices.IndexFunc(positions, c.Topology().Outdated); i >= 0 { // the topology is at least as new as the cut
		return cluster.Errorf(cluster.Unavailable, "%s was restarted meanwhile", consensus.GroupName(positions[i].Group))
	}
	return nil
}

// CoverTick tries to cover the writes that left on a tick, in one entry with those of the other gateways. Cover then
// tells whether it has. It waits for a slow leader, as to begin again would take longer, but leaves the search for one to Cover.
func (c *Client) CoverTick(ctx context.Context, positions []cluster.Position) {
	if positions = uncovered(c.KnownCut(), [][]cluster.Position{positions}); len(positions) > 0 {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		began := c.cfg.Runtime.Now()
		_, _ = c.ask(route.WhenLeaderless(ctx, cancel), methodPropose, request{Command: command{Cover: positions}, OnTick: true})
		c.pacing.noteCover(c.cfg.Runtime.Now() - began)
	}
}

// Edit commits the change that f makes to a copy of the latest topology. f may run more than once, also on
// a topology that has its change already, and must change nothing when it fails.
func (c *Client) Edit(ctx context.Context, f func(*cluster.Topology) error) error {
	var refusal error
	attempt := func(t *cluster.Topology) {
		if refusal = abandoned(ctx); refusal == nil {
			refusal = f(t)
		}
	}
	if _, err := c.edits.do(ctx, attempt); err != nil {
		return c.explain(err)
	}
	return refusal
}

// explain names the control group in the bare error of a context that ended.
func (c *Client) explain(err error) error {
	if err == nil {
		return nil
	}
	return cluster.Errorf(cluster.Unavailable, "the control group did not answer: %v%s", err, c.router.Advice(cluster.ControlGroup))
}

func (c *Client) cover(ctx context.Context, lists [][]cluster.Position) (cluster.Cut, error) {
	cut := c.KnownCut()
	if positions := uncovered(cut, lists); len(positions) > 0 {
		return c.ask(ctx, methodPropose, request{Command: command{Cover: positions}})
	}
	return cut, nil
}

// uncovered returns each group's highest position, where the cut lacks it.
func uncovered(cut cluster.Cut, lists [][]cluster.Position) []cluster.Position {
	all := slices.DeleteFunc(slices.Concat(lists...), func(p cluster.Position) bool {
		return cut.Covers([]cluster.Position{p})
	})
	slices.SortFunc(all, func(a, b cluster.Position) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(b.Index, a.Index))
	})
	return slices.CompactFunc(all, func(a, b cluster.Position) bool { return a.Group == b.Group })
}

// edit repeats until its proposal is the latest topology, or the edits find nothing left to change.
func (c *Client) edit(ctx context.Context, edits []func(*cluster.Topology)) (none struct{}, err error) {
	for _, err = c.read(ctx, nil); err == nil; {
		next := c.Topology().Next()
		before := next.Encode()
		for _, f := range edits {
			f(next)
		}
		after := next.Encode()
		if bytes.Equal(before, after) {
			break
		}
		_, err = c.ask(ctx, methodPropose, request{Command: command{Topology: after}})
		if bytes.Equal(after, c.Topology().Encode()) {
			break
		}
	}
	return none, err
}

func (c *Client) ask(ctx context.Context, method rpc.Method[request, news, *request, *news], req request) (cluster.Cut, error) {
	n, err := route.ToLeader(ctx, c.router, cluster.ControlGroup, func(ctx context.Context, leader cluster.NodeID) (*news, error) {
		return c.catchUp(func(version, clock uint64) (*news, error) {
			req.Version, req.Clock, req.NeedsNanos = version, clock, c.needForRequest()
			return method.Call(ctx, c.cfg.Net, leader, &req)
		})
	})
	if err != nil {
		return nil, err
	}
	return n.Cut, c.hear(n)
}

// catchUp has call ask for the differences from what this node knows, and applies them. If they do not fit, it has
// call ask for the whole state.
func (c *Client) catchUp(call func(version, clock uint64) (*news, error)) (*news, error) {
	c.mu.Lock()
	t, known := c.Topology(), cutState{c.cut, c.labeled}
	c.mu.Unlock()
	if known.cut == nil {
		return call(t.Version, 0)
	}
	n, err := call(t.Version, known.cut.Clock())
	if err != nil {
		return nil, err
	}
	if len(n.Moves) > 0 {
		known, err = known.moved(n.Moves)
		n.Cut, n.Labeled = known.cut, known.labeled
	}
	if err != nil || c.learnPatch(t, n.Patch) != nil {
		return call(t.Version, 0)
	}
	return n, nil
}

// hear takes in a reply of the control leader.
func (c *Client) hear(n *news) error {
	if n.ClockNanos != 0 {
		c.clock.hear(time.Duration(n.ClockNanos), c.cfg.Runtime.Now())
		c.pacing.nanos.Store(n.TickNanos)
	}
	if err := c.learnPacked(n.Topology); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.contacted {
		c.settledAt.Store(int64(c.cfg.Runtime.Now() + tuning.Calm))
	}
	c.contacted, c.contact = true, c.cfg.Runtime.Now()
	// Committed cuts form a chain, so the later of two is also the greater in dictionary order.
	if slices.Compare(n.Cut, c.cut) > 0 {
		c.cut, c.labeled = n.Cut, n.Labeled
	}
	c.past.note(c.cut, c.contact)
	return nil
}

func (c *Client) learnEncoded(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	t, err := cluster.DecodeTopology(data)
	if err == nil {
		c.Learn(t)
	}
	return err
}

// Silences returns how long ago the control leader last heard from each node, in the order of Topology.Nodes.
func (c *Client) Silences(ctx context.Context) ([]int64, error) {
	s, err := route.ToLeader(ctx, c.router, cluster.ControlGroup, func(ctx context.Context, leader cluster.NodeID) (*silences, error) {
		return methodSilences.Call(ctx, c.cfg.Net, leader, &rpc.Empty{})
	})
	if err != nil {
		return nil, err
	}
	return s.Nanos, nil
}

// Starting reports whether the control leader has not yet answered this process, or did so first a moment ago. It takes no lock.
func (c *Client) Starting() bool {
	at := time.Duration(c.settledAt.Load())
	return at == 0 || c.cfg.Runtime.Now() < at
}
