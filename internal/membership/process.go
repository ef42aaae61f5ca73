// Package membership decides which member of which cluster a process is, and which processes it talks with. It runs a
// node for as long as the process has that member's place. docs/internals/membership.md has the model, and argues why it is safe.
package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/control"
)

// waitLogPause separates two lines about one wait.
const waitLogPause = 10 * time.Second

// Config is what a Process runs on.
type Config struct {
	Runtime sched.Runtime
	Lobby   rpc.Lobby
	FS      vfs.FS
	Log     *slog.Logger
	// Dir is the node's directory. LogDir and SliceDir are names in it.
	Dir, LogDir, SliceDir string

	Self  cluster.Node // without its ID
	Name  string       // that the operator gave, if any
	Seeds []string
	// Waiting is told why no node runs.
	Waiting func(reason string)
}

// Place is what it takes to open a node.
type Place struct {
	ID       cluster.NodeID
	Topology *cluster.Topology
	Create   bool // see node.Config
	Roster   rpc.Roster
	Address  func(cluster.NodeID) string // is empty if none is known
	// SilentSeeds returns those that have not answered since the node was opened. The node has learned the others' topologies.
	SilentSeeds func() []string
	Site        func() uint64 // see node.Config
}

// Node is a node that has been opened. Run runs it until its context ends, and closes it.
type Node struct {
	Control *control.Client
	Host    *consensus.Host
	Run     func(context.Context) error
}

// Process is one start of a program on one directory.
type Process struct {
	cfg    Config
	rt     sched.Runtime
	id     uint64 // random, and tells this one from all others
	found  belongings
	wake   sched.Signal
	member atomic.Pointer[membership] // nil until the process has a cluster
	begun  atomic.Bool                // its run is on the disk. Until then a site that it founds could be forgotten, so none may join that
	node   atomic.Pointer[Node]       // nil while none runs

	creating sched.Semaphore // held by a creation that this process leads
	planning sched.Semaphore // orders changes of the plan file against taking up a membership
	planned  visit           // the creator of the latest plan

	mu       locks.Mutex[Process]
	waiting  map[string]visit // by name
	moved    map[cluster.NodeID]visit
	lead     string // a member that stands in for the seeds of a directory with no topology
	silent   []string
	refused  []run // by expects, and yet to be asked about
	loggedAt time.Duration
}

// membership is which member the process is. It may not have that member's place.
type membership struct {
	id       cluster.NodeID
	topology *cluster.Topology
	create   bool
	saved    bool // topology is the directory's own
	runs     *roster
}

// Start reads the directory, and answers in the lobby from then on.
func Start(cfg Config) (*Process, error) {
	cfg.Seeds = slices.Compact(slices.Sorted(slices.Values(cfg.Seeds)))
	p := &Process{
		cfg: cfg, rt: cfg.Runtime, id: cfg.Runtime.Rand() | 1, wake: sched.NewSignal(), creating: sched.NewSemaphore(1), planning: sched.NewSemaphore(1),
		waiting: map[string]visit{}, moved: map[cluster.NodeID]visit{}, loggedAt: cfg.Runtime.Now() - waitLogPause*2/3,
	}
	err := p.found.read(&cfg)
	if err == nil && p.found.topology != nil {
		err = p.become(membership{id: p.found.id, topology: p.found.topology, saved: true})
	}
	if err == nil {
		err = p.requireSeeds()
	}
	if err != nil {
		return nil, err
	}
	if p.found.damage != nil {
		if p.found.runs != nil && len(p.found.peers()) == 0 && len(p.otherSeeds()) == 0 {
			return nil, fmt.Errorf("%w, and this node knows of no other that has a copy", p.found.damage)
		}
		cfg.Log.Warn("asking the seeds in place of a damaged file", "error", p.found.damage)
	}
	methodHello.Handle(cfg.Lobby, p.hello)
	methodJoin.Handle(cfg.Lobby, p.admit)
	methodPrepare.Handle(cfg.Lobby, p.prepare)
	return p, nil
}

// Starting returns what a process that has yet to open its node is doing.
func (p *Process) Starting() string {
	if p.member.Load() == nil {
		return "this node is waiting for its cluster; `shardline create` makes a new one"
	}
	return "this node is opening its data"
}

// Close ends the process's writes to its directory.
func (p *Process) Close() {
	if m := p.member.Load(); m != nil {
		m.runs.close()
	}
}

// Run finds the process's cluster, takes its member's place, and runs the node that open returns. It returns when that
// fails or ends, and may then be called again, unless the error is ErrReplaced.
func (p *Process) Run(ctx context.Context, open func(Place) (Node, error)) error {
	for {
		err := p.runOnce(ctx, open)
		switch {
		case ctx.Err() != nil:
			return err
		case errors.Is(err, errOutranked):
			p.cfg.Waiting("this node is finding out whether another process has its place")
		case errors.Is(err, consensus.ErrOutgrown):
			p.cfg.Log.Error("the node opens again; any write that it took alone since its disk was put back is lost", "error", err)
			p.cfg.Waiting(err.Error())
		case errors.Is(err, consensus.ErrUnvouched):
			if err := p.awaitPeers(ctx, err); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

func (p *Process) runOnce(ctx context.Context, open func(Place) (Node, error)) error {
	m, err := p.find(ctx)
	if err != nil {
		return err
	}
	outranked, err := p.takePlace(ctx, m)
	if err != nil {
		return err
	}
	p.doubtSeeds()
	n, err := open(Place{
		ID: m.id, Topology: m.topology, Create: m.create, Roster: m.runs, Address: p.address, SilentSeeds: p.silentSeeds,
		Site: func() uint64 { _, site := m.runs.last(); return site },
	})
	if err != nil {
		return err
	}
	p.node.Store(&n)
	defer func() {
		p.member.Store(&membership{id: m.id, topology: n.Control.Topology(), saved: true, runs: m.runs})
		p.node.Store(nil)
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.rt.Go(func() { p.stayInTouch(ctx, n.Control) })
	p.rt.Go(func() {
		for ctx.Err() == nil {
			t, changed := n.Control.Watch()
			m.runs.dismissRemoved(t)
			if isAlone(t, m.id) {
				m.runs.noteAlone()
			}
			_ = p.rt.Wait(ctx, changed, sched.Forever)
		}
	})
	return p.holdPlace(ctx, n, outranked)
}

// become gives the process its membership.
func (p *Process) become(m membership) error {
	own := m.topology.Node(m.id)
	if other, ok := m.topology.Named(p.cfg.Name); ok && other.ID != m.id && own.State != cluster.Removed {
		return fmt.Errorf("%s holds the data of %s, not of %s; %w", p.cfg.Dir, own.Name, other.Name, errWrongDirectory)
	}
	saved := p.found.record(m.topology.ClusterID, m.id)
	m.runs = newRoster(rosterConfig{
		rt: p.rt,
		write: func(r *record) error {
			if r.Seeds = saved.Seeds; r.Own.Process == p.id {
				r.Seeds = p.cfg.Seeds
			}
			return writeRecord(p.cfg.FS, p.cfg.path(runsFile), r)
		},
		fellows: func(peer cluster.NodeID) []cluster.NodeID { return fellows(p.Topology(), m.id, peer) },
		expects: p.expects,
		met:     func(r run) { p.noteAddress(cluster.Node{ID: r.Node, Addr: r.Addr}) },
		displaced: func() {
			if n := p.node.Load(); n != nil {
				n.Host.Reask()
			}
		},
	}, saved)
	m.runs.dismissRemoved(m.topology)
	p.member.Store(&m)
	return nil
}

// fellows returns the members of the groups that have both a and b.
func fellows(t *cluster.Topology, a, b cluster.NodeID) (ids []cluster.NodeID) {
	for _, g := range t.GroupIDs() {
		if members := t.Group(g).Members(); slices.Contains(members, a) && slices.Contains(members, b) {
			ids = append(ids, members...)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Topology returns the newest that the process knows, which is empty while it has no cluster.
func (p *Process) Topology() *cluster.Topology {
	if n := p.node.Load(); n != nil {
		return n.Control.Topology()
	}
	if m := p.member.Load(); m != nil {
		return m.topology
	}
	return &cluster.Topology{}
}

// logWait logs a wait that lasts, now and then.
func (p *Process) logWait(reason string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := p.rt.Now(); now-p.loggedAt > waitLogPause {
		p.loggedAt = now
		p.cfg.Log.Warn(reason, args...)
	}
}

func (c *Config) path(name string) string { return c.FS.PathJoin(c.Dir, name) }
