package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/replication/placement"
)

// A farm lies in one cell, so a burst of its dashboards would queue there while the other cells idle. Its series then go to
// helpers: nodes that read the pages which they need from the holders, and cache them. All gateways choose the same helper
// for a series, so a page moves once. See journal/helpers.md.

const (
	// seriesPerHelper have the same one. They are neighbours in their slices, and often on a board.
	seriesPerHelper = 16
	// The gateway is the helper of a series of which it has all runs, or that has at most ownPoints for each of the chart's.
	// Those are cheaper to read at every gateway than a call is.
	ownPoints = 8
	// keptFromHelpers is the part of a chart's budget that their reads leave, beside what its own messages need.
	keptFromHelpers = chart.BudgetBytes / 4
)

// helperFor returns the node that should sample a series' sealed segments in place of their holders, or zero. here is as for splitPieces.
func (q *query) helperFor(p *plan, here []bool) cluster.NodeID {
	g := p.group
	if g.calm || g.Late > 0 || !q.repeatable || placement.CellCount(q.topo) == 0 || !q.topo.Has(cluster.Version7) {
		return 0
	}
	holders, wait := q.busiestHolders(p)
	if holders == nil {
		return 0
	}
	if g.helpers == nil {
		g.helpers = placement.Helpers(q.topo, g.at.Group)
		queued := wait > 2*q.waitBeside(holders, q.pickHelper(p))+tuning.HelpAfter
		g.calm = !q.gw.rushes.note(q.topo, g.at.Group, queued, q.gw.rt.Now())
	}
	if g.calm {
		return 0
	}
	helper := q.pickHelper(p)
	if likelyPoints(p.SeriesPlan)/ownPoints <= int64(q.spec.Points) || !slices.Contains(here, false) {
		helper = q.gw.cfg.Net.Self()
	}
	if helper == 0 || q.nodes.CoreWait(helper) > 2*(wait+tuning.HelpAfter) {
		return 0
	}
	return helper
}

// pickHelper returns the first healthy one from a series' place among its group's, or zero.
func (q *query) pickHelper(p *plan) cluster.NodeID {
	all := p.group.helpers
	place := int(p.group.at.Group)*(len(all)/3+1) + int(p.ID/seriesPerHelper)
	for i := range all {
		if id := all[(place+i)%len(all)]; q.topo.Stores(id) && q.nodes.Health(id) == liveness.Healthy {
			return id
		}
	}
	return 0
}

// waitBeside guesses the queue of the nodes that are not among some holders. A gateway has seldom heard from a helper,
// but is one itself.
func (q *query) waitBeside(holders []cluster.NodeID, helper cluster.NodeID) (wait time.Duration) {
	for _, id := range []cluster.NodeID{q.gw.cfg.Net.Self(), helper} {
		if id != 0 && !slices.Contains(holders, id) {
			wait = max(wait, q.nodes.CoreWait(id))
		}
	}
	return wait
}

// busiestHolders returns the nodes of the series' sealed segment that have the longest queues for their cores, and the mean
// of those: a gateway has seldom heard from all, so the least would hide a rush. It returns none if the series is no case
// for a helper: it has no such segment, or one that is offloaded or out of reach.
func (q *query) busiestHolders(p *plan) (holders []cluster.NodeID, longest time.Duration) {
	runs := p.Runs
	for i := range p.Segments {
		s, own := &p.Segments[i], runs[:p.Segments[i].Runs]
		if runs = runs[s.Runs:]; s.Runs == 0 || s.AtHome {
			continue
		}
		at := p.group.sitesOf(s, own)
		var sum, count time.Duration
		for _, id := range at.NearNodes() {
			if q.nodes.Health(id) == liveness.Healthy {
				sum, count = sum+q.nodes.CoreWait(id), count+1
			}
		}
		if count == 0 || slices.ContainsFunc(own, func(run uint32) bool { return p.group.Files[run].Offloaded() }) {
			return nil, 0
		}
		if sum/count >= longest {
			holders, longest = at.NearNodes(), sum/count
		}
	}
	return holders, longest
}

// helperSites are those of a segment that goes to the plan's helper. If that fails, the series is split again without it.
func (p *plan) helperSites() scatter.Sites {
	return scatter.Sites{Nodes: []cluster.NodeID{p.helper}, Near: 1}
}

// isHelped reports whether a piece is at the plan's helper.
func (p *plan) isHelped(pc *piece) bool {
	return p.helper != 0 && len(pc.runs) > 0 && len(pc.Nodes) == 1 && pc.Nodes[0] == p.helper
}

// takeBack ends a task that a helper has failed, for whatever reason, and reports whether it was such.
func (s *steps) takeBack(task int32) bool {
	p := s.owners[task].plan
	helped := p.isHelped(p.pieceOf(&s.round.Steps[task]))
	if helped && !p.resplit {
		p.resplit = true
		s.q.gw.metrics.helped.WithLabelValues("taken_back").Inc()
	}
	return helped
}
