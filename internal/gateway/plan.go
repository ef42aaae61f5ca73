package gateway

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// groupPlan is a home group's plan, at the gateway.
type groupPlan struct {
	wire.GroupPlan
	at          wire.GroupAt
	replicas    *scatter.Sites
	headsWanted bool
	sketched    bool            // see chooseSketches
	drawn       []*stitch.Drawn // the lines of the series that have one, in order
	mention
	sent []mention // for each file
}

// mention is where something stands in the request that is being encoded.
type mention struct{ request, index int }

// plan is the work on one series.
type plan struct {
	*wire.SeriesPlan
	group   *groupPlan
	held    *heldPlan // if it is being refreshed
	pieces  []piece
	splits  int   // how often it has been split into pieces
	resplit bool  // a piece has no node left, but its segments may
	aged    bool  // its data may have moved since, so a piece with no node left is given up at once
	plain   bool  // no replica could be asked for its levels
	stored  piece // the runs whose levels a Leveled reads
	jobs    []stitch.Job
	active  []stitch.Job     // those that may have more to ask
	lists   [2][2]stitch.Job // hold those two

	stale, replanned bool // see query.replan
	denied           bool // the copies that this plan needs
	denials          int  // of all the series' plans

	finished bool // see steps.noteFinished
}

// piece is adjacent segments that one node can read.
type piece struct {
	scatter.Sites
	first, last int64
	segments    []wire.Segment
	runs        []uint32
	joined      []uint64 // in plan.stored, Segment.Joined for the first runs
	loose       []byte
	holes       manifest.Holes
	atHome      bool
}

func (q *query) plansOf(groups []*groupPlan) []plan {
	n := 0
	for _, g := range groups {
		n += len(g.Series)
	}
	plans := q.arena.newPlans(n)[:0]
	for _, g := range groups {
		for i, drawn := 0, g.drawn; i < len(g.Series); i++ {
			plans = append(plans, plan{SeriesPlan: &g.Series[i], group: g})
			if p := &plans[len(plans)-1]; p.isDrawn() {
				p.jobs, drawn = append(p.lists[0][:0], drawn[0]), drawn[1:]
			}
		}
	}
	return plans
}

// splitPieces divides a series into pieces. If merge is set, each is as long as one of the healthiest nodes can
// read by itself, because every boundary between pieces costs steps, and often a round.
// here says, if it is not empty, of which segments this node has all runs.
func (q *query) splitPieces(p *plan, merge bool, here []bool) {
	p.pieces, p.splits, p.resplit = q.pieces[:0], p.splits+1, false
	var open struct{ segment, run, loose int } // where the last piece begins
	run, loose := 0, 0
	for i := range p.Segments {
		s := &p.Segments[i]
		at := p.group.sitesOf(s, p.Runs[run:run+int(s.Runs)])
		if s.Runs > 0 {
			at.Key = uint64(p.group.at.Group)<<32 | uint64(p.ID) + 1
			if at.Remote = p.group.Files[p.Runs[run]].Offloaded(); at.Remote {
				at.Key = q.remoteKey(p, s)
			}
		}
		if len(here) > 0 && here[i] && (!s.AtHome || slices.Contains(p.group.replicas.NearNodes(), q.gw.cfg.Net.Self())) {
			at = q.withSelf(at)
		}
		if n := len(p.pieces); n == 0 || !merge || p.startsEnd(i) || !q.absorb(&p.pieces[n-1].Sites, at) {
			p.pieces = append(p.pieces, piece{Sites: at, first: s.First})
			open.segment, open.run, open.loose = i, run, loose
		}
		run, loose = run+int(s.Runs), loose+int(s.Loose)*stitch.PointBytes
		pc := &p.pieces[len(p.pieces)-1]
		pc.last, pc.atHome = s.Last, pc.atHome || s.AtHome
		pc.segments, pc.runs, pc.loose = p.Segments[open.segment:i+1], p.Runs[open.run:run], p.Loose[open.loose:loose]
	}
	q.pieces, p.pieces = p.pieces, q.arena.keep(p.pieces)
	for i := range p.pieces {
		pc := &p.pieces[i]
		if pc.Nodes == nil { // all its points came with the plan
			pc.Sites = scatter.Sites{Nodes: []cluster.NodeID{q.gw.cfg.Net.Self()}, Near: 1}
		}
		for k := 0; k < len(pc.runs) && len(p.Holes) > 0; k++ {
			pc.holes = append(pc.holes, p.Holes.In(p.group.Files[pc.runs[k]].ID)...)
		}
	}
}

// remoteKey names an offloaded segment's neighbourhood. One node reads that for all queries, so neighbouring series share
// their requests, and no block comes twice. It has few windows, since a piece's reads that depend on each other go in
// turn, while pieces go side by side. But each piece's survey reads its first buckets, so a long chart takes more.
func (q *query) remoteKey(p *plan, s *wire.Segment) uint64 {
	const series, pieces = 64, 6
	shift := max(1, bits.Len64(uint64(q.spec.End-q.spec.Start)/uint64(q.topo.SliceNanos)/pieces)-1)
	when := uint64(cluster.WindowOf(s.First, q.topo.SliceNanos) >> min(shift, 3))
	return when<<44 ^ uint64(p.group.at.Group)<<32 | uint64(p.ID/series) + 1
}

// startsEnd reports whether a refresh's front ends before segment i, or its tail begins in it. Neither should have to
// open the files between them, nor go where those lie.
func (p *plan) startsEnd(i int) bool {
	if p.held == nil {
		return false
	}
	before, s := &p.Segments[i-1], &p.Segments[i]
	return before.Last < p.held.TailFrom && (s.Last >= p.held.TailFrom || before.First < p.held.FrontTo && s.First >= p.held.FrontTo)
}

// sitesOf returns where a segment can be read. No nodes means anywhere.
func (g *groupPlan) sitesOf(s *wire.Segment, runs []uint32) scatter.Sites {
	var at scatter.Sites
	if s.AtHome {
		at = scatter.Sites{Nodes: g.replicas.Nodes, Near: g.replicas.Near}
	}
	for _, run := range runs {
		holders := g.Files[run].Holders
		if at.Nodes == nil {
			at = scatter.Sites{Nodes: holders, Near: len(holders)}
		}
		if slices.Equal(at.Nodes, holders) {
			continue
		}
		var near, far []cluster.NodeID
		for i, id := range at.Nodes {
			if i < at.Near && slices.Contains(holders, id) {
				near = append(near, id)
			} else {
				far = append(far, id)
			}
		}
		for _, id := range holders {
			if !s.AtHome && len(near)+len(far) < 64 && !slices.Contains(at.Nodes, id) {
				far = append(far, id)
			}
		}
		at = scatter.Sites{Nodes: append(near, far...), Near: len(near)}
	}
	if at.Near < min(2, len(at.Nodes)) && len(runs) > 1 && !s.AtHome {
		return g.byLargest(at, runs)
	}
	return at
}

// byLargest is for runs that share no holder, as while a window's slices move, or only one, which may fail.
// The smaller ones are then to be copied.
func (g *groupPlan) byLargest(at scatter.Sites, runs []uint32) scatter.Sites {
	largest := slices.MaxFunc(runs, func(a, b uint32) int { return cmp.Compare(g.Files[a].Size, g.Files[b].Size) })
	best, all := g.Files[largest].Holders, make([]cluster.NodeID, 0, len(at.Nodes)+cluster.Copies)
	for _, id := range slices.Concat(at.NearNodes(), best, at.Nodes) {
		if len(all) < 64 && !slices.Contains(all, id) {
			all = append(all, id)
		}
	}
	return scatter.Sites{Nodes: all, Near: at.Near, Best: len(best)}
}

// withSelf adds this node to the near ones, unless one of those is idler. It must be decided now, because
// pieces that only this node can read together are joined, and then have nowhere else to go.
func (q *query) withSelf(at scatter.Sites) scatter.Sites {
	self := q.gw.cfg.Net.Self()
	if at.Nodes == nil || slices.Contains(at.NearNodes(), self) || len(at.Nodes) == 64 {
		return at
	}
	own := q.nodes.Price(self)
	if slices.ContainsFunc(at.NearNodes(), func(id cluster.NodeID) bool {
		return q.nodes.Health(id) == liveness.Healthy && q.nodes.Price(id) < own
	}) {
		return at
	}
	nodes := append(make([]cluster.NodeID, 0, len(at.Nodes)+1), self)
	for _, id := range at.Nodes {
		if id != self {
			nodes = append(nodes, id)
		}
	}
	return scatter.Sites{Nodes: nodes, Near: at.Near + 1}
}

// absorb narrows into to the nodes that can read next as well, if some of the healthiest can. Where files exceed
// the caches, that must take neither part from its owner, or a run would be cached once for each way to join it.
func (q *query) absorb(into *scatter.Sites, next scatter.Sites) bool {
	if into.Key != 0 && next.Key != 0 && (into.Remote || next.Remote) && into.Key != next.Key {
		return false
	}
	if next.Nodes == nil || into.Near == next.Near && slices.Equal(into.Nodes, next.Nodes) {
		into.Key, into.Remote = max(into.Key, next.Key), into.Remote || next.Remote
		return true
	}
	if into.Nodes == nil {
		*into = next
		return true
	}
	good := max(q.nodes.BestHealth(into.NearNodes()), q.nodes.BestHealth(next.NearNodes()))
	var buffer [8]cluster.NodeID
	shared := buffer[:0]
	for _, id := range into.NearNodes() {
		if slices.Contains(next.NearNodes(), id) && q.nodes.Health(id) <= min(good, liveness.Shunned) {
			shared = append(shared, id)
		}
	}
	loses := func(owner cluster.NodeID) bool { return owner != 0 && !slices.Contains(shared, owner) }
	if len(shared) == 0 || loses(q.nodes.Owner(into)) || loses(q.nodes.Owner(&next)) || q.nodes.Lags(shared, into, &next) {
		return false
	}
	if len(shared) < len(into.Nodes) {
		into.Nodes, into.Near = slices.Clone(shared), len(shared)
	}
	into.Key, into.Remote = max(into.Key, next.Key), into.Remote || next.Remote
	return true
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

// within returns what a piece has of a span, which takes fewer files to read.
func (pc *piece) within(span *stitch.Piece) piece {
	part := *pc
	for len(part.segments) > 0 && part.segments[0].Last < span.First {
		s := &part.segments[0]
		part.segments, part.runs, part.loose = part.segments[1:], part.runs[s.Runs:], part.loose[int(s.Loose)*stitch.PointBytes:]
	}
	n, runs, loose := 0, 0, 0
	for part.atHome = false; n < len(part.segments) && part.segments[n].First <= span.Last; n++ {
		s := &part.segments[n]
		runs, loose, part.atHome = runs+int(s.Runs), loose+int(s.Loose)*stitch.PointBytes, part.atHome || s.AtHome
	}
	part.segments, part.runs, part.loose = part.segments[:n], part.runs[:runs], part.loose[:loose]
	part.first, part.last = span.First, span.Last
	return part
}

// whole reports whether a piece is all points of its segments.
func (pc *piece) whole() bool {
	n := len(pc.segments)
	return n > 0 && pc.segments[0].Exact && pc.segments[n-1].Exact && pc.first <= pc.segments[0].First && pc.last >= pc.segments[n-1].Last
}
