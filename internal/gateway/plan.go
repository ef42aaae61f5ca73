package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// groupPlan is a home group's plan, at the gateway.
type groupPlan struct {
	wire.GroupPlan
	at          wire.GroupAt
	replicas    *sites
	headsWanted bool
	mention
	sent []mention // for each file
}

// mention is where something stands in the request that is being encoded.
type mention struct{ request, index int }

// plan is the work on one series.
type plan struct {
	*wire.SeriesPlan
	group   *groupPlan
	pieces  []piece
	splits  int  // how often it has been split into pieces
	resplit bool // a piece has no node left, but its segments may
	jobs    []stitch.Job
	active  []stitch.Job // those that may have more to ask
}

// piece is adjacent segments that one node can read.
type piece struct {
	sites
	first, last int64
	segments    []wire.Segment
	runs        []uint32
	loose       []byte
	holes       manifest.Holes
	atHome      bool
}

func plansOf(groups []*groupPlan) []plan {
	n := 0
	for _, g := range groups {
		n += len(g.Series)
	}
	plans := make([]plan, 0, n)
	for _, g := range groups {
		for i := range g.Series {
			plans = append(plans, plan{SeriesPlan: &g.Series[i], group: g})
		}
	}
	return plans
}

// splitPieces divides a series into pieces. If merge is set, each is as long as one of the healthiest nodes can
// read by itself, because every boundary between pieces costs steps, and often a round.
// here says, if it is not empty, of which segments this node has all runs.
func (q *query) splitPieces(p *plan, merge bool, here []bool) {
	p.pieces, p.splits, p.resplit = nil, p.splits+1, false
	var open struct{ segment, run, loose int } // where the last piece begins
	run, loose := 0, 0
	for i := range p.Segments {
		s := &p.Segments[i]
		at := p.group.sitesOf(s, p.Runs[run:run+int(s.Runs)])
		if len(here) > 0 && here[i] && (!s.AtHome || slices.Contains(p.group.replicas.nodes, q.gw.cfg.Net.Self())) {
			at = q.withSelf(at)
		}
		if n := len(p.pieces); n == 0 || !merge || !q.absorb(&p.pieces[n-1].sites, at) {
			p.pieces = append(p.pieces, piece{sites: at, first: s.First})
			open.segment, open.run, open.loose = i, run, loose
		}
		run, loose = run+int(s.Runs), loose+int(s.Loose)*stitch.PointBytes
		pc := &p.pieces[len(p.pieces)-1]
		pc.last, pc.atHome = s.Last, pc.atHome || s.AtHome
		pc.segments, pc.runs, pc.loose = p.Segments[open.segment:i+1], p.Runs[open.run:run], p.Loose[open.loose:loose]
	}
	for i := range p.pieces {
		pc := &p.pieces[i]
		if pc.nodes == nil { // all its points came with the plan
			pc.sites = sites{nodes: []cluster.NodeID{q.gw.cfg.Net.Self()}, near: 1}
		}
		for k := 0; k < len(pc.runs) && len(p.Holes) > 0; k++ {
			pc.holes = append(pc.holes, p.Holes.In(p.group.Files[pc.runs[k]].ID)...)
		}
	}
}

// sitesOf returns where a segment can be read. No nodes means anywhere.
func (g *groupPlan) sitesOf(s *wire.Segment, runs []uint32) sites {
	var at sites
	if s.AtHome {
		at = sites{nodes: g.replicas.nodes, near: g.replicas.near}
	}
	for _, run := range runs {
		holders := g.Files[run].Holders
		if at.nodes == nil {
			at = sites{nodes: holders, near: len(holders)}
		}
		if slices.Equal(at.nodes, holders) {
			continue
		}
		var near, far []cluster.NodeID
		for i, id := range at.nodes {
			if i < at.near && slices.Contains(holders, id) {
				near = append(near, id)
			} else {
				far = append(far, id)
			}
		}
		for _, id := range holders {
			if !s.AtHome && len(near)+len(far) < 64 && !slices.Contains(at.nodes, id) {
				far = append(far, id)
			}
		}
		at = sites{nodes: append(near, far...), near: len(near)}
	}
	return at
}

// withSelf adds this node to the near ones, unless one of those is idler. It must be decided now, because
// pieces that only this node can read together are joined, and then have nowhere else to go.
func (q *query) withSelf(at sites) sites {
	self := q.gw.cfg.Net.Self()
	if at.nodes == nil || slices.Contains(at.nodes[:at.near], self) || len(at.nodes) == 64 {
		return at
	}
	own := q.node(self).load
	if slices.ContainsFunc(at.nodes[:at.near], func(id cluster.NodeID) bool { n := q.node(id); return n.health == healthy && n.load < own }) {
		return at
	}
	nodes := append(make([]cluster.NodeID, 0, len(at.nodes)+1), self)
	for _, id := range at.nodes {
		if id != self {
			nodes = append(nodes, id)
		}
	}
	return sites{nodes: nodes, near: at.near + 1}
}

// absorb narrows into to the nodes that can read next as well, if some of the healthiest can.
func (q *query) absorb(into *sites, next sites) bool {
	if next.nodes == nil || into.near == next.near && slices.Equal(into.nodes, next.nodes) {
		return true
	}
	if into.nodes == nil {
		*into = next
		return true
	}
	good := max(q.bestHealth(into), q.bestHealth(&next))
	var buffer [8]cluster.NodeID
	shared := buffer[:0]
	for _, id := range into.nodes[:into.near] {
		if slices.Contains(next.nodes[:next.near], id) && q.node(id).health <= min(good, shunned) {
			shared = append(shared, id)
		}
	}
	if len(shared) == 0 {
		return false
	}
	if len(shared) < len(into.nodes) {
		*into = sites{nodes: slices.Clone(shared), near: len(shared)}
	}
	return true
}

func (q *query) bestHealth(at *sites) health {
	best := down
	for _, id := range at.nodes[:at.near] {
		best = min(best, q.node(id).health)
	}
	return best
}

// shapes returns the pieces as package stitch sees them.
func (p *plan) shapes(dst []stitch.Piece) []stitch.Piece {
	for i := range p.pieces {
		pc := &p.pieces[i]
		shape := stitch.Piece{First: pc.first, Last: pc.last, Exact: true, Holes: len(pc.holes) > 0}
		for _, s := range pc.segments {
			shape.Count, shape.Excess, shape.Exact = shape.Count+s.Count, shape.Excess+s.Excess, shape.Exact && s.Exact
		}
		dst = append(dst, shape)
	}
	return dst
}
