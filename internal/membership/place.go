package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// ErrReplaced is wrapped by what Run returns when another process is this one's member.
var ErrReplaced = errors.New("only one process may run as a member, so this one stops; keep its directory until you know that the " +
	"cluster has all its points; a new node needs another directory and a name of its own")

// errOutranked closes a node, so that the process can choose a higher run or find that it may not.
var errOutranked = errors.New("a higher run of this member is known")

// yieldLimit is well over the time for which a process that has lost its place seems to be at work.
const yieldLimit = 20 * time.Second

// takePlace begins a run, unless another process has the member's place. The channel is closed once a higher run is known.
func (p *Process) takePlace(ctx context.Context, m *membership) (outranked <-chan struct{}, err error) {
	name, began := m.topology.Name(m.id), p.rt.Now()
	for pause := p.firstPause(); ; pause = nextPause(pause) {
		c := p.newClaim(m)
		p.survey(ctx, c, m.create)
		v := c.judge()
		if v.run.Node != 0 && c.moves() {
			v = p.confirm(ctx, c)
		}
		if ctx.Err() != nil { // nobody has answered, which proves nothing
			return nil, ctx.Err()
		}
		switch {
		case v.heir.Node != 0:
			m.runs.learn(v.heir)
			return nil, replacedAt(name, v.heir.Addr)
		case v.mayYield && p.rt.Now()-began < yieldLimit:
			v.waitFor = "the process at " + v.holder + " to give up the place"
		case v.holder != "":
			return nil, fmt.Errorf("another node, at %s, is running as %s: %w", v.holder, name, ErrReplaced)
		case v.run.Node != 0:
			if c.site != 0 && v.site != c.site {
				p.cfg.Log.Info("the cluster has moved as a whole, or this is a copy of it; nodes that stayed follow only if their --seed leads here")
			}
			p.begun.Store(false)
			outranked, err = m.runs.begin(v.run, v.site)
			p.begun.Store(err == nil)
			return outranked, err
		}
		reason := "before its directory runs at " + p.cfg.Self.Addr + ", this node waits for " + v.waitFor
		p.cfg.Waiting(reason)
		p.logWait(reason)
		if err := sched.Sleep(ctx, p.rt, pause); err != nil {
			return nil, err
		}
	}
}

func (p *Process) newClaim(m *membership) *claim {
	c := &claim{
		self:    run{Node: m.id, Addr: p.cfg.Self.Addr, Started: p.rt.Wall().UnixNano(), Process: p.id},
		highest: m.runs.highest(m.id), topology: m.topology, saved: m.saved, seeds: p.cfg.Seeds,
		lastSeeds: p.found.record(m.topology.ClusterID, m.id).Seeds,
	}
	c.last, c.site = m.runs.last()
	if c.last.Node == 0 && (m.create || m.saved && !m.topology.Has(cluster.Version4)) { // it has its place, though no runs
		c.last = run{Node: m.id, Addr: m.topology.Node(m.id).Addr}
	}
	if c.last.Node != 0 && c.moves() {
		c.site = max(c.site, firstSite)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lead != "" && !m.saved && !slices.Contains(c.seeds, p.lead) {
		c.seeds = append(slices.Clip(c.seeds), p.lead)
	}
	return c
}

// survey gathers the answers to a claim. A directory that is where it was waits for no other node: what it fails to find
// out, the first peer that knows will tell, before the node has voted.
func (p *Process) survey(ctx context.Context, c *claim, creating bool) {
	var asked []string
	ask := func(addrs []string, toSeed bool) (more bool) {
		addrs = slices.DeleteFunc(slices.Clone(addrs), func(a string) bool { return a == "" || slices.Contains(asked, a) })
		asked = append(asked, addrs...)
		for g := range p.sayToAll(ctx, addrs, p.question(c.topology, c.self.Node, toSeed)) {
			if g.err == nil {
				c.answers = append(c.answers, g)
			}
		}
		return len(addrs) > 0
	}
	switch {
	case creating && !c.moves():
	case !c.moves() && c.site != 0 && !c.highest.outranks(c.last): // a name can lead to two machines, and a move may not have been heard of
		ask([]string{c.self.Addr, c.topology.Node(c.self.Node).Addr}, false)
	default:
		ask(c.seeds, true)
		for ask(c.leads(), false) {
		}
	}
}

// confirm calls the member's addresses again. It may have started there while the others were being asked, or this process
// may have been paused, so that a call ran out unheard.
func (p *Process) confirm(ctx context.Context, c *claim) verdict {
	site, _ := c.offeredSite()
	if site == 0 { // a new site displaces nobody
		return c.judge()
	}
	addrs := []string{c.highest.Addr}
	for _, g := range c.heeded(site) {
		addrs = append(addrs, g.Highest.Addr)
	}
	began := p.rt.Now()
	for g := range p.sayToAll(ctx, addrs, p.question(c.topology, c.self.Node, false)) {
		if g.err == nil && g.ID == c.self.Node {
			c.answers = append(c.answers, g)
		}
	}
	if p.rt.Now()-began > helloTimeout*5/4 {
		return verdict{waitFor: "answers that are not out of date"}
	}
	return c.judge()
}

func replacedAt(name, addr string) error {
	return fmt.Errorf("another node, at %s, has taken the place of %s: %w", addr, name, ErrReplaced)
}

// holdPlace runs the node until it ends, or a higher run is known.
func (p *Process) holdPlace(ctx context.Context, n Node, outranked <-chan struct{}) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.rt.Go(func() {
		_ = p.rt.Wait(ctx, outranked, sched.Forever)
		cancel()
	})
	err := n.Run(ctx)
	m := p.member.Load()
	own, _ := m.runs.last()
	switch highest := m.runs.highest(m.id); {
	case !highest.outranks(own):
		return err
	case highest.Started > own.Started && n.Control.KnownCut() != nil: // a successor, and not a run that an old disk forgot
		return replacedAt(m.topology.Name(m.id), highest.Addr)
	}
	return errOutranked
}
