package gateway

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// sample makes the chart of each plan, in waves of as many series as it has the memory for.
func (q *query) sample(ctx context.Context, plans []plan, allowed allowance) (*lineBuffers, error) {
	encoded := q.replies // the plans lie in these
	q.replies = nil
	if detachLong(plans) {
		wire.Recycle(encoded)
	} else {
		defer wire.Recycle(encoded)
	}
	defer q.gw.cfg.Caches.Runs.Fetch(q.gw.peers.Idlest)
	out := &lineBuffers{lines: make([]chart.Line, 0, len(plans)+len(q.scope.Exact))}
	s := sampler{q: q, series: len(plans), spare: allowed.spare, memory: q.borrow, sketchedBucket: q.sketchedBucket(len(plans))}
	defer q.gw.cfg.Caches.Runs.Unpin(&s.pins)
	defer q.matchHeld(plans)()
	for i := range plans {
		q.owed += q.needsOf(plans[i].group, plans[i].SeriesPlan).relay
	}
	defer func() { q.owed, q.billed = 0, 0 }()
	for from, to := 0, 0; from < len(plans); from = to {
		q.nodes.Refresh()
		q.leftAtStart = q.traffic.left()
		var wave needs
		for ; to < len(plans); to++ {
			next := q.needsOf(plans[to].group, plans[to].SeriesPlan)
			if to > from && wave.working+next.working > allowed.wave {
				break
			}
			wave.add(next)
			s.start(&plans[to])
		}
		if err := s.finish(ctx, out, plans[from:to]); err != nil {
			if e := cluster.AsError(err); len(e.Unreachable) > 0 {
				err = unavailable(e.Message, append(e.Unreachable, q.outOfReach(plans[to:])...))
			}
			return nil, err
		}
		clear(plans[from:to])
		q.owed -= wave.relay
	}
	out.lines = withExact(out.lines, q.scope.Exact)
	out.bytes += int64(len(out.lines)+1) * wire.SeriesBytes
	for _, b := range out.buffers {
		out.bytes += int64(cap(b))
	}
	return out, nil
}

// detachLong copies what long plans have in their encoding, which takes as much memory as they do. It reports whether it has.
func detachLong(plans []plan) bool {
	const long = 16 << 10 // segments
	segments := 0
	for i := range plans {
		if plans[i].isDrawn() { // its job refers to the encoding too
			return false
		}
		segments += len(plans[i].Segments)
	}
	for i := 0; i < len(plans) && segments >= long; i++ {
		plans[i].Loose = slices.Clone(plans[i].Loose)
	}
	return segments >= long
}

// borrow returns memory that is given back with the workers' replies.
func (q *query) borrow(size int) []byte {
	q.replies = append(q.replies, buffers.Get(size))
	return q.replies[len(q.replies)-1]
}

// sampler gives a query's plans their jobs.
type sampler struct {
	q      *query
	series int
	spare  int64 // see allowance
	memory func(size int) []byte
	pins   cache.Pins

	shapes []stitch.Piece // reused, like here
	here   []bool

	sketchedBucket int // see query.sketchedBucket
}

// start splits a plan into pieces, and replaces its jobs.
func (s *sampler) start(p *plan) {
	if p.isDrawn() {
		return
	}
	q := s.q
	s.here = s.here[:0]
	if p.splits == 0 && !p.replanned && p.held == nil && !p.hasLevels() {
		s.here = q.visit(s.here, &s.pins, p)
	}
	q.splitPieces(p, p.splits < mergedSplits, s.here)
	s.shapes = p.shapes(s.shapes[:0])
	if p.held != nil {
		p.held.job.Start(&q.spec, s.shapes, p.held.Change)
		p.jobs, p.active = nil, append(p.lists[1][:0], &p.held.job)
		return
	}
	if p.hasLevels() {
		q.startLeveled(p, s.shapes)
		return
	}
	how := stitch.Strategy{Way: stitch.WayFor(len(s.shapes), s.series, len(q.topo.Nodes)), Hulls: q.topo.Has(cluster.Version7)}
	how.SpareBytes, how.StepBytes = int(s.spareOf(p)), int(p.group.roundBytes(p.SeriesPlan))/max(1, len(s.shapes))
	how.ShortSketches = s.sketchedBucket
	if p.splits == 1 && !p.replanned { // what a replaced job has borrowed stays to the end
		how.Memory = s.memory
	}
	if p.group.sketched {
		how.Margins = int(q.marginPoints(p.SeriesPlan))
	}
	job := stitch.NewChart(&q.spec, s.shapes, how)
	for i := range p.pieces {
		pc := &p.pieces[i]
		pc.Weight = wire.WorkTime(int64(job.Work(i)))
		if pc.Nodes[0] == q.gw.cfg.Net.Self() {
			q.nodes.Assign(pc.Nodes[0], pc.Weight) // for withSelf
		}
	}
	p.jobs = append(p.lists[0][:0], job)
	if q.spec.GapNanos > 0 && !q.spec.GapsInPicks() {
		p.jobs = append(p.jobs, stitch.NewGaps(&q.spec, s.shapes))
	}
	p.active = append(p.lists[1][:0], p.jobs...)
}

// spareOf returns the Strategy.SpareBytes of a series. Its guesses get its share of what the unfinished series could leave
// of the budget, and most of a relay's bytes, since they do most of its walks.
// If one wave takes too much, the next gets less.
func (s *sampler) spareOf(p *plan) int64 {
	const margin = chart.BudgetBytes / 16
	q := s.q
	own, slack := q.needsOf(p.group, p.SeriesPlan), q.traffic.left()-margin-q.owed
	most := slack*own.relay/max(1, q.owed) + own.relay*3/4
	return min(s.spare/int64(s.series), most-own.guesses)
}

// finish runs the plans' jobs, then samples whole the series that could not be refreshed, and adds all their lines.
func (s *sampler) finish(ctx context.Context, out *lineBuffers, plans []plan) error {
	if err := s.q.runJobs(ctx, plans, s.start); err != nil {
		return err
	}
	for _, p := range s.q.collectPatches(out, plans) {
		p.held, p.splits = nil, 0
		s.start(p)
	}
	if err := s.q.runJobs(ctx, plans, s.start); err != nil {
		return err
	}
	return s.q.collect(out, plans)
}

// visit tells the gateway's copies and heads of a plan, and appends whether each segment's runs are here.
func (q *query) visit(here []bool, pins *cache.Pins, p *plan) []bool {
	raw, _ := p.Size()
	here = q.gw.cfg.Caches.Runs.Visit(here, pins, p.SeriesPlan, p.group.Files, min(raw, int64(q.spec.Points)))
	if !slices.Contains(p.group.replicas.Nodes, q.gw.cfg.Net.Self()) {
		q.gw.cfg.Caches.Heads.Note(p.group.at.Group, p.SeriesPlan, here[max(0, len(here)-2)]) // by the runs just before the head
	}
	return here
}
