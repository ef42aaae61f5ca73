package membership

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// In the lobby processes meet by address: before they have a node ID, and when addresses have changed so that the control
// group cannot find itself.

const (
	helloTimeout  = 2 * time.Second
	maxHelloPause = time.Second
	// helloLife is how long a hello is remembered. Its sender repeats it for as long as it matters.
	helloLife = 10 * time.Second
)

type visit struct {
	node  cluster.Node
	until time.Duration
}

func (p *Process) visitOf(n cluster.Node) visit { return visit{n, p.rt.Now() + helloLife} }

func (p *Process) recent(v visit) bool { return p.rt.Now() < v.until }

// address returns where to call a member.
func (p *Process) address(id cluster.NodeID) string {
	if n, ok := p.movedTo(id); ok {
		return n.Addr
	}
	if n := p.Topology().Node(id); n.State != cluster.Removed {
		return n.Addr
	}
	return ""
}

// movedTo reports whether a member has lately been heard from where the topology does not have it.
func (p *Process) movedTo(id cluster.NodeID) (cluster.Node, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.moved[id].node, p.recent(p.moved[id])
}

// noteAddress may be wrong and give no wrong answer, as each request names the node that it is for.
func (p *Process) noteAddress(n cluster.Node) {
	if p.member.Load().runs.elsewhere(n.ID, n.Addr) {
		return
	}
	known := p.Topology().Node(n.ID)
	p.mu.Lock()
	defer p.mu.Unlock()
	if known.Addr == n.Addr || known.State == cluster.Removed {
		delete(p.moved, n.ID)
	} else {
		p.moved[n.ID] = p.visitOf(n)
	}
}

func (p *Process) hello(_ context.Context, h *hello) (*welcome, error) {
	w := &welcome{Name: p.cfg.Self.Name, Process: p.id}
	if m := p.member.Load(); m != nil {
		p.answerAsMember(m, h, w)
		return w, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case h.ClusterID == 0:
		p.waiting[h.Node.Name] = p.visitOf(h.Node)
	case h.About == 0 || h.ToSeed: // any other may be a copy's question to an address that it once knew
		p.lead = h.Node.Addr
		p.wake.Notify()
	}
	if h.Roll {
		maps.DeleteFunc(p.waiting, func(_ string, v visit) bool { return !p.recent(v) })
		for _, name := range slices.Sorted(maps.Keys(p.waiting)) {
			w.Waiting = append(w.Waiting, p.waiting[name].node)
		}
	}
	return w, nil
}

func (p *Process) answerAsMember(m *membership, h *hello, w *welcome) {
	t, begun := p.Topology(), p.begun.Load()
	own, site := m.runs.last()
	w.Site, w.Moving = site, own.Addr != p.cfg.Self.Addr
	w.Name, w.ClusterID = m.topology.Node(m.id).Name, t.ClusterID
	if (h.ClusterID == 0 || h.ClusterID == t.ClusterID) && t.Version > h.Version {
		w.Topology = t.Encode()
	}
	if h.ClusterID == t.ClusterID {
		if h.Run.Node != 0 && sameSite(h.Site, w.Site) {
			if m.runs.learn(h.Run); m.runs.highest(h.Run.Node) == h.Run {
				p.noteAddress(h.Node)
			}
		}
		w.Highest = m.runs.highest(cmp.Or(h.About, h.Node.ID))
		for _, id := range t.Control.Members() {
			if n, ok := p.movedTo(id); ok && n.Addr != t.Node(id).Addr {
				w.Moved = append(w.Moved, n)
			}
			if h.About != 0 {
				w.Control = append(w.Control, m.runs.highest(id))
			}
		}
		n := p.node.Load()
		w.AtWork = n != nil && n.Control.InContact()
	}
	if begun && m.runs.highest(m.id).Process == p.id {
		w.ID = m.id
	}
}

// greeting is the outcome of a hello.
type greeting struct {
	addr string
	*welcome
	topology *cluster.Topology // the welcome's, if it has one
	err      error
}

// ownHello names a run only if this process has begun it.
func (p *Process) ownHello() *hello {
	t := p.Topology()
	h := &hello{Node: p.cfg.Self, ClusterID: t.ClusterID, Version: t.Version}
	if m := p.member.Load(); m != nil {
		if own, site := m.runs.last(); own.Process == p.id {
			h.Node.ID, h.Run, h.Site = m.id, own, site
		}
	}
	return h
}

func (p *Process) question(t *cluster.Topology, about cluster.NodeID, toSeed bool) *hello {
	return &hello{Node: p.cfg.Self, ClusterID: t.ClusterID, Version: t.Version, About: about, ToSeed: toSeed}
}

func (p *Process) say(ctx context.Context, addr string, h *hello) greeting {
	ctx, cancel := p.rt.WithTimeout(ctx, helloTimeout)
	defer cancel()
	w, err := methodHello.Call(ctx, p.cfg.Lobby.At(addr), 0, h)
	g := greeting{addr: addr, welcome: w, err: err}
	if err == nil {
		g.topology, g.err = w.Topology.decode()
	}
	return g
}

// sayToAll yields the outcomes as they come.
func (p *Process) sayToAll(ctx context.Context, addrs []string, h *hello) iter.Seq[greeting] {
	addrs = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addrs))), func(a string) bool { return a == "" })
	return func(yield func(greeting) bool) {
		outcomes, arrived := make(chan greeting, len(addrs)), make(chan struct{}, len(addrs))
		for _, addr := range addrs {
			p.rt.Go(func() {
				outcomes <- p.say(ctx, addr, h)
				arrived <- struct{}{}
			})
		}
		for range addrs {
			_ = p.rt.Wait(context.Background(), arrived, sched.Forever) // each hello ends with ctx
			if !yield(<-outcomes) {
				return
			}
		}
	}
}

// firstPause keeps a thousand nodes that start together from flooding their seeds.
func (p *Process) firstPause() time.Duration {
	return 20*time.Millisecond + time.Duration(len(p.Topology().Nodes))*time.Millisecond
}

func nextPause(pause time.Duration) time.Duration { return min(pause*3/2, maxHelloPause) }
