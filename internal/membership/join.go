package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
)

const joinTimeout = 10 * time.Second

// find returns the process's membership. With none on disk it asks the seeds until one has a cluster.
func (p *Process) find(ctx context.Context) (*membership, error) {
	for pause := 100 * time.Millisecond; p.member.Load() == nil; pause = nextPause(pause) {
		p.mu.Lock()
		lead := p.lead
		p.mu.Unlock()
		var failure, refusal error
		for g := range p.sayToAll(ctx, slices.Concat(p.otherSeeds(), p.found.peers(), []string{lead}), p.ownHello()) {
			if g.err == nil && g.topology != nil && (g.addr == lead || slices.Contains(p.cfg.Seeds, g.addr) || sameSite(g.Site, max(p.found.runs.Site, firstSite))) {
				if g.err = p.join(ctx, g.addr, g.topology); g.err == nil {
					break
				}
			}
			switch {
			case errors.Is(g.err, errWrongDirectory):
				refusal = g.err
			case g.err != nil && strings.Contains(g.err.Error(), cluster.ReleasesApart):
				failure = cluster.Errorf(cluster.BadRequest, "%v", g.err)
			case g.err != nil && !cluster.Is(failure, cluster.BadRequest):
				failure = g.err
			}
		}
		if p.member.Load() != nil {
			p.cfg.Waiting(p.Starting())
			break
		}
		if refusal != nil {
			return nil, refusal
		}
		if cluster.Is(failure, cluster.BadRequest) {
			p.cfg.Waiting("this node has not been admitted: " + failure.Error())
		}
		p.logWait("waiting for a cluster at the seeds, or for `shardline create`", "seeds", p.cfg.Seeds, "error", failure)
		if _ = p.rt.Wait(ctx, p.wake, pause); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return p.member.Load(), nil
}

// join takes up a membership of the cluster that the member at addr has shown.
func (p *Process) join(ctx context.Context, addr string, t *cluster.Topology) error {
	if err := p.planning.Acquire(ctx, p.rt); err != nil {
		return err
	}
	defer p.planning.Release()
	if p.member.Load() != nil {
		return nil
	}
	p.mu.Lock()
	p.lead = addr
	p.mu.Unlock()
	if id, first, err := control.LoadTopology(p.cfg.FS, p.cfg.path(planFile)); err == nil && first.ClusterID == t.ClusterID {
		return p.become(membership{id: id, topology: first, create: true})
	}
	id, err := p.found.member(t, p.cfg.Name, p.cfg.Self.Addr)
	if err != nil {
		return err
	}
	if id == 0 {
		return p.joinAsNew(ctx, addr, t)
	}
	if p.cfg.Name == "" && p.found.runs == nil {
		if at := p.runningAt(ctx, addr, t, id); at != "" {
			return fmt.Errorf("%s has moved from this address to %s", t.Name(id), at)
		}
	}
	return p.become(membership{id: id, topology: t})
}

// runningAt returns where a member runs, by the word of the one at addr. The topology is slow to learn that it has moved and
// left its address free.
func (p *Process) runningAt(ctx context.Context, addr string, t *cluster.Topology, id cluster.NodeID) string {
	c := &claim{self: run{Node: id, Addr: p.cfg.Self.Addr, Process: p.id}, topology: t, seeds: []string{addr}}
	p.survey(ctx, c, false)
	return c.judge().holder
}

// joinAsNew has the member at addr add this process. Two that ask under one name get one ID, and only one keeps it.
func (p *Process) joinAsNew(ctx context.Context, addr string, t *cluster.Topology) error {
	if err := t.CheckRolls(); err != nil { // it could be admitted, but then talk to no member
		return err
	}
	self := p.cfg.Self
	self.Name = freeName(t, self.Name)
	ctx, cancel := p.rt.WithTimeout(ctx, joinTimeout)
	defer cancel()
	w, err := methodJoin.Call(ctx, p.cfg.Lobby.At(addr), 0, &self)
	if err == nil {
		t, err = cluster.DecodeTopology(w.Topology)
	}
	if err != nil {
		return fmt.Errorf("join through %s: %w", addr, err)
	}
	known, ok := t.Named(self.Name)
	if !ok {
		return fmt.Errorf("%s was removed as it joined", self.Name)
	}
	if p.cfg.Name == "" && known.Addr != self.Addr {
		return fmt.Errorf("another node, at %s, has the name %s", known.Addr, known.Name)
	}
	return p.become(membership{id: known.ID, topology: t})
}

// freeName numbers a name that a member has, as one does that began at the same address.
func freeName(t *cluster.Topology, base string) string {
	for name, n := base, 2; ; name, n = fmt.Sprint(base, "-", n), n+1 {
		if _, taken := t.Named(name); !taken {
			return name
		}
	}
}

// admit adds a new node to this node's cluster.
func (p *Process) admit(ctx context.Context, newcomer *cluster.Node) (*welcome, error) {
	n := p.node.Load()
	if n == nil {
		return nil, cluster.Errorf(cluster.Unavailable, "the node is not running")
	}
	if err := p.mayAdmit(ctx, n, newcomer); err != nil {
		p.logWait("a new node was not admitted", "name", newcomer.Name, "addr", newcomer.Addr, "error", err)
		return nil, err
	}
	err := n.Control.Edit(ctx, func(t *cluster.Topology) error {
		control.Join(t, *newcomer)
		return nil
	})
	return &welcome{Topology: n.Control.Topology().Encode()}, err
}
