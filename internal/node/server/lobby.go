package server

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
	"github.com/shardline/shardline/internal/node"
)

const (
	helloTimeout  = 2 * time.Second
	maxHelloPause = time.Second
	// helloLife is how long a hello is remembered. Its sender repeats it for as long as it matters.
	helloLife = 10 * time.Second
)

// lobby is where processes meet by address: before they have a node ID, and when addresses have changed so
// that the control group cannot find itself.
type lobby struct {
	*server
	process  uint64 // tells this one from all others
	found    belongings
	wake     sched.Signal
	member   atomic.Pointer[membership] // nil until the process has a cluster
	creating sync.Mutex                 // held by a creation that this process leads
	planning sync.Mutex                 // orders changes of the plan file against taking up a membership
	planned  visit                      // the creator of the latest plan
	warned   atomic.Int64               // of a refused node, in Unix nanoseconds

	mu      sync.Mutex
	waiting map[string]visit // by name
	moved   map[cluster.NodeID]visit
	lead    string // the address of a member that called while this process had no cluster
}

// membership is what it takes to open a node.
type membership struct {
	id       cluster.NodeID
	topology *cluster.Topology
	create   bool
	saved    bool // topology is the directory's own
	runs     *roster.Roster
}

type visit struct {
	node cluster.Node
	at   time.Time
}

func (v visit) recent() bool { return time.Since(v.at) < helloLife }

func newLobby(s *server) (*lobby, error) {
	l := &lobby{
		server: s, process: rand.Uint64() | 1, wake: sched.NewSignal(), waiting: map[string]visit{}, moved: map[cluster.NodeID]visit{},
	}
	err := l.found.read(s.cfg.Dir)
	if err == nil && l.found.topology != nil {
		err = l.become(membership{id: l.found.id, topology: l.found.topology, saved: true})
	}
	if err != nil {
		return nil, err
	}
	if l.found.damage != nil {
		seeded := slices.ContainsFunc(s.cfg.Seeds, func(a string) bool { return a != s.self.Addr })
		if l.found.runs != nil && len(l.found.peers()) == 0 && !seeded {
			return nil, fmt.Errorf("%w, and this node knows of no other that has a copy", l.found.damage)
		}
		s.cfg.Log.Warn("asking the seeds in place of a damaged file", "error", l.found.damage)
	}
	methodHello.Handle(s.transport, l.hello)
	methodJoin.Handle(s.transport, l.admit)
	methodPrepare.Handle(s.transport, l.prepare)
	return l, nil
}

func (s *server) path(name string) string { return filepath.Join(s.cfg.Dir, name) }

// topology returns the newest that the process knows, which is empty while it has no cluster.
func (l *lobby) topology() *cluster.Topology {
	if n := l.node.Load(); n != nil {
		return n.Control.Topology()
	}
	if m := l.member.Load(); m != nil {
		return m.topology
	}
	return &cluster.Topology{}
}

// address is the transport's directory.
func (l *lobby) address(id cluster.NodeID) string {
	l.mu.Lock()
	v, ok := l.moved[id]
	l.mu.Unlock()
	if ok && v.recent() {
		return v.node.Addr
	}
	if n := l.topology().Node(id); n.State != cluster.Removed {
		return n.Addr
	}
	return ""
}

func (l *lobby) hello(_ context.Context, h *hello) (*welcome, error) {
	t := l.topology()
	w := &welcome{Name: l.self.Name, ClusterID: t.ClusterID, Process: l.process}
	if m := l.member.Load(); m != nil {
		w.Name = m.topology.Node(m.id).Name
		if m.runs.Highest(m.id).Process == l.process {
			w.ID = m.id
		}
		if h.ClusterID == m.topology.ClusterID {
			if err := l.vet(h.Run.Addr, h.Run); err != nil {
				return nil, err
			}
			m.runs.Learn(h.Run)
			if h.About != 0 {
				l.testify(w, h.About)
			}
			w.Highest = m.runs.Highest(cmp.Or(h.About, h.Node.ID))
		}
	}
	if (h.ClusterID == 0 || h.ClusterID == t.ClusterID) && t.Version > h.Version {
		w.Topology = t.Encode()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case h.About != 0, h.Run.Node != 0 && w.Highest.Outranks(h.Run): // the caller is not, or no longer, the member
	case t.ClusterID == 0 && h.ClusterID == 0:
		l.waiting[h.Node.Name] = visit{h.Node, time.Now()}
	case t.ClusterID == 0:
		l.lead = h.Node.Addr
		l.wake.Notify()
	case t.ClusterID == h.ClusterID:
		l.noteAddress(t, h.Node)
		for _, id := range t.Control.Members() {
			if v := l.moved[id]; v.recent() && v.node.Addr != t.Node(id).Addr {
				w.Moved = append(w.Moved, v.node)
			}
		}
	}
	if h.Roll {
		maps.DeleteFunc(l.waiting, func(_ string, v visit) bool { return !v.recent() })
		for _, v := range l.waiting {
			w.Waiting = append(w.Waiting, v.node)
		}
	}
	return w, nil
}

// noteAddress needs l.mu. A wrong address gives no wrong answer, as each request names the node that it is for.
// But a replaced process of an older release runs on, and must not draw calls away from its successor.
func (l *lobby) noteAddress(t *cluster.Topology, n cluster.Node) {
	if m := l.member.Load(); m != nil && m.runs.Elsewhere(n.ID, n.Addr) {
		return
	}
	if known := t.Node(n.ID); known.Addr == n.Addr || known.State == cluster.Removed {
		delete(l.moved, n.ID)
	} else {
		l.moved[n.ID] = visit{n, time.Now()}
	}
}

// greeting is the outcome of a hello.
type greeting struct {
	addr string
	*welcome
	topology *cluster.Topology // the welcome's, if it has one
	err      error
}

func (l *lobby) greet(ctx context.Context, addr string, roll bool) greeting {
	return l.say(ctx, addr, l.ownHello(roll))
}

func (l *lobby) ownHello(roll bool) *hello {
	t := l.topology()
	h := &hello{Node: l.self, ClusterID: t.ClusterID, Version: t.Version, Roll: roll}
	if m := l.member.Load(); m != nil {
		h.Node.ID, h.Run = m.id, m.runs.Own()
	}
	return h
}

func (l *lobby) say(ctx context.Context, addr string, h *hello) greeting {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	w, err := methodHello.Call(ctx, l.transport.At(addr), 0, h)
	g := greeting{addr: addr, welcome: w, err: err}
	if err == nil {
		g.topology, g.err = w.Topology.decode()
	}
	return g
}

// greetAll says hello to the seeds, and yields the outcomes as they come.
func (l *lobby) greetAll(ctx context.Context, roll bool, more ...string) iter.Seq[greeting] {
	addrs := slices.DeleteFunc(slices.Concat(l.cfg.Seeds, more), func(a string) bool { return a == "" || a == l.self.Addr })
	return l.sayToAll(ctx, addrs, l.ownHello(roll))
}

func (l *lobby) sayToAll(ctx context.Context, addrs []string, h *hello) iter.Seq[greeting] {
	return func(yield func(greeting) bool) {
		outcomes := make(chan greeting, len(addrs))
		for _, addr := range addrs {
			go func() { outcomes <- l.say(ctx, addr, h) }()
		}
		for range addrs {
			if !yield(<-outcomes) {
				return
			}
		}
	}
}

// stayInTouch says hello to the seeds whenever the node cannot reach the control group, or has moved.
// A member of that group also does while any node is silent, as a seed that has lost its disk may know of nobody to ask.
func (l *lobby) stayInTouch(ctx context.Context, n *node.Node) {
	own := l.member.Load()
	l.forgetPlan()
	for pause := l.firstPause(); ; pause = min(pause*3/2, maxHelloPause) {
		t := n.Control.Topology()
		missing := slices.Contains(t.Control.Members(), own.id) && slices.ContainsFunc(t.Nodes, func(m cluster.Node) bool {
			return m.State == cluster.Dead || m.State != cluster.Removed && n.Control.Unheard(m.ID)
		})
		if missing || !n.Control.InContact() || t.Node(own.id).Addr != l.self.Addr {
			l.consultSeeds(ctx, t, n.Control.Learn)
		}
		if sched.Sleep(ctx, sched.Real, pause) != nil {
			return
		}
	}
}

// consultSeeds takes what the seeds, and any more nodes, know of runs and addresses, and passes on any topology that is newer than t.
func (l *lobby) consultSeeds(ctx context.Context, t *cluster.Topology, learn func(*cluster.Topology), more ...string) {
	own := l.member.Load()
	for g := range l.greetAll(ctx, false, more...) {
		if g.err != nil || g.ClusterID != t.ClusterID || l.vet(g.addr, roster.Run{}, g.Highest) != nil {
			continue
		}
		own.runs.Learn(g.Highest)
		if g.topology != nil {
			learn(g.topology)
		}
		l.mu.Lock()
		for _, m := range g.Moved {
			// What this process heard itself is newer, and must not be kept alive by its own echo.
			if !l.moved[m.ID].recent() {
				l.noteAddress(t, m)
			}
		}
		l.mu.Unlock()
	}
}

// firstPause keeps a thousand nodes that start together from flooding their seeds.
func (l *lobby) firstPause() time.Duration {
	return 20*time.Millisecond + time.Duration(len(l.topology().Nodes))*time.Millisecond
}
