package membership

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
)

// The seeds are the operator's statement, outside the disk, of where the cluster is. This file is what a running node asks them.

// otherSeeds leaves out the process's own address. It may still be among them by another name.
func (p *Process) otherSeeds() []string {
	return slices.DeleteFunc(slices.Clone(p.cfg.Seeds), func(addr string) bool { return addr == p.cfg.Self.Addr })
}

func isAlone(t *cluster.Topology, id cluster.NodeID) bool {
	return slices.Equal(t.Control.Replicas, []cluster.NodeID{id})
}

// requireSeeds refuses flags which say that a node is alone, when its directory has been and no longer is. With those flags,
// a copy from that time would be believed.
func (p *Process) requireSeeds() error {
	if b := &p.found; b.topology != nil && b.record(b.topology.ClusterID, b.id).WasAlone && !isAlone(b.topology, b.id) && len(p.otherSeeds()) == 0 {
		return fmt.Errorf("%s may have run the cluster alone before it grew, so --seed must name some of the other nodes, even if they are lost", b.topology.Name(b.id))
	}
	return nil
}

// doubtSeeds counts all seeds as silent.
func (p *Process) doubtSeeds() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.silent = p.otherSeeds()
}

func (p *Process) silentSeeds() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.silent
}

func (p *Process) noteAnswer(seed string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.silent = slices.DeleteFunc(slices.Clone(p.silent), func(addr string) bool { return addr == seed })
}

// stayInTouch says hello to the seeds whenever the node cannot reach the control group, or has moved.
// A member of that group also does while any node is silent, as a seed that has lost its disk may know of nobody to ask.
func (p *Process) stayInTouch(ctx context.Context, c *control.Client) {
	id := p.member.Load().id
	p.forgetPlan()
	for pause := p.firstPause(); ; pause = nextPause(pause) {
		t := c.Topology()
		missing := slices.Contains(t.Control.Members(), id) && slices.ContainsFunc(t.Nodes, func(m cluster.Node) bool {
			return m.State == cluster.Dead || m.State != cluster.Removed && c.Unheard(m.ID)
		})
		if missing || !c.InContact() || t.Node(id).Addr != p.cfg.Self.Addr {
			p.consultSeeds(ctx, c.Learn)
		}
		p.askAboutRefused(ctx, c)
		if sched.Sleep(ctx, p.rt, pause) != nil {
			return
		}
	}
}

// consultSeeds takes what the seeds, and any more nodes of this site, know of runs and addresses. It passes on newer topologies.
func (p *Process) consultSeeds(ctx context.Context, learn func(*cluster.Topology), more ...string) {
	m := p.member.Load()
	for g := range p.sayToAll(ctx, append(p.otherSeeds(), more...), p.ownHello()) {
		if g.err == nil && g.ClusterID == 0 {
			p.noteAnswer(g.addr)
		}
		if g.err != nil || g.ClusterID != m.topology.ClusterID || !p.follow(m, g) {
			continue
		}
		m.runs.learn(g.Highest)
		if g.topology != nil {
			learn(g.topology)
		}
		for _, n := range g.Moved {
			if _, heard := p.movedTo(n.ID); !heard { // what this process heard itself is newer, and must not be kept alive by its echo
				p.noteAddress(n)
			}
		}
		if t := p.Topology(); int(g.ID) <= len(t.Nodes) { // or this disk is old, whatever the versions say
			p.noteAnswer(g.addr)
		}
	}
}

// follow reports whether a process is of this one's site, after joining a seed at a later site. The member stays where it
// is if another directory has taken it there.
func (p *Process) follow(m *membership, g greeting) bool {
	own, site := m.runs.last()
	left := g.Highest.Addr == own.Addr || !g.Highest.outranks(own)
	if g.Site > site && g.ID != 0 && left && slices.Contains(p.cfg.Seeds, g.addr) {
		p.cfg.Log.Info("following a seed, as the cluster has moved", "seed", g.addr)
		m.runs.follow(g.Site)
		return true
	}
	if !sameSite(g.Site, site) && g.ID != 0 {
		p.logWait("a seed belongs to a copy of this cluster, or has yet to follow its own seeds", "seed", g.addr)
	}
	return sameSite(g.Site, site)
}

// mayAdmit refuses a newcomer that the control group's only voter would not wait for after a start. That voter's disk could
// then be put back from before the newcomer, and be believed. The seeds of an override's heir may name lost nodes instead.
func (p *Process) mayAdmit(ctx context.Context, n *Node, newcomer *cluster.Node) error {
	t, voters := n.Control.Topology(), n.Host.Status(cluster.ControlGroup).Voters
	if len(voters) > 1 || len(t.Control.Replicas) > 2 { // a layout names the second voter before that votes
		return nil
	}
	if !slices.Contains(voters, p.member.Load().id) {
		return cluster.Errorf(cluster.Unavailable, "until the control group has grown, only its voters admit nodes")
	}
	overridden := slices.ContainsFunc(t.Nodes, func(m cluster.Node) bool { return m.State == cluster.Removed })
	for g := range p.sayToAll(ctx, p.otherSeeds(), p.ownHello()) {
		if g.err == nil && g.Process != p.id && (g.Name == newcomer.Name || g.Name == newcomer.Addr) || g.err != nil && overridden {
			return nil
		}
	}
	return cluster.Errorf(cluster.BadRequest, "%s runs the cluster alone, and admits only its own seeds: restart it with the new node's address in --seed, "+
		"which now has %q", t.Name(voters[0]), strings.Join(p.cfg.Seeds, ","))
}

// awaitPeers pauses a node that keeps its damaged files for want of a peer's word. Its peers may be others by now, or
// elsewhere, so the next try starts from what the seeds and its callers know.
func (p *Process) awaitPeers(ctx context.Context, reason error) error {
	p.cfg.Waiting(reason.Error())
	p.cfg.Log.Error("the node waits for its peers", "error", reason)
	m := *p.member.Load()
	p.consultSeeds(ctx, func(t *cluster.Topology) {
		if t.Version > m.topology.Version && len(t.Nodes) >= len(m.topology.Nodes) {
			m.topology = t
		}
	}, p.callers()...)
	p.member.Store(&m)
	return sched.Sleep(ctx, p.rt, time.Second)
}

// callers returns the addresses of the members that have called from where the topology has none.
func (p *Process) callers() (addrs []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, v := range p.moved {
		addrs = append(addrs, v.node.Addr) // sayToAll sorts them
	}
	return addrs
}
