package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// drawnBytes is reserved for the lines that come with the plans of a new kind of chart. Each group gets an equal share.
// A dashboard of 200 series takes a quarter of it or less, so its series may lie unevenly.
func (q *query) drawnBytes() int64 {
	if q.spec.Method == chart.M4 {
		return 20 << 20
	}
	return 8 << 20
}

// draws reports whether replicas are to draw the query's lines where they can. A refresh has cheaper ways.
func (q *query) draws() bool { return q.holding == nil && !q.onlyPriced && q.spec.MayDraw() }

// drawWork returns about how long all replicas will draw. A plan's price would spread the round for nothing if its lines are kept.
func (q *query) drawWork() time.Duration {
	const least = 4 * time.Millisecond
	c := q.gw.costs
	c.mu.Lock()
	defer c.mu.Unlock()
	last, _ := c.kinds.Peek(q.kind)
	return max(last.used, least)
}

// allDrawn reports whether the replicas have drawn lines, and left nothing to do.
func allDrawn(groups []*groupPlan) bool {
	return slices.ContainsFunc(groups, func(g *groupPlan) bool { return len(g.drawn) > 0 }) &&
		!slices.ContainsFunc(groups, func(g *groupPlan) bool { return len(g.drawn) < len(g.Series) })
}

func (p *plan) isDrawn() bool { return len(p.Drawn.Line) > 0 }

// hasLevels reports whether the series is to be read from stored levels, as far as it has them.
func (p *plan) hasLevels() bool {
	return !p.plain && p.held == nil && slices.ContainsFunc(p.Segments, func(s wire.Segment) bool { return s.Stored })
}

// startLeveled gives a plan that hasLevels, and has been split into pieces, its job.
func (q *query) startLeveled(p *plan, shapes []stitch.Piece) {
	segments := q.segments[:0]
	for i := range p.pieces {
		for k := range p.pieces[i].segments {
			segments = append(segments, p.pieces[i].segments[k].Stitch(i))
		}
	}
	q.segments = segments
	job := stitch.NewLeveled(&q.spec, shapes, segments)
	// Neighbouring series share blocks of a side file, and so an owner.
	key := uint64(p.group.at.Group)<<32 | uint64(p.ID/8) + 1
	p.stored = piece{Sites: scatter.Sites{Nodes: p.group.replicas.Nodes, Near: p.group.replicas.Near, Key: key}}
	p.stored.first, p.stored.last = p.Segments[0].First, p.Segments[len(p.Segments)-1].Last
	p.stored.runs = make([]uint32, 0, len(p.Runs))
	rest, runs := p.Segments, p.Runs
	for first := range job.StoredSpans {
		for rest[0].Last < first {
			rest, runs = rest[1:], runs[rest[0].Runs:]
		}
		if rest[0].Joined != 0 {
			p.stored.joined = append(append(p.stored.joined, make([]uint64, len(p.stored.runs)-len(p.stored.joined))...), rest[0].Joined)
		}
		p.stored.runs = append(p.stored.runs, runs[0])
	}
	p.jobs, p.active = append(p.lists[0][:0], job), append(p.lists[1][:0], job)
}

// prepareLeveled makes the charts whose levels have come, in turns on the cores. Unlike the joining of other charts'
// pieces, that is half of all the work.
func (q *query) prepareLeveled(plans []plan) {
	const turnPoints = 16 << 10 // about half a millisecond
	var jobs []*stitch.Leveled
	for i := 0; i < len(plans) && q.spec.Step != 0; i++ {
		if p := &plans[i]; len(p.active) > 0 && !p.resplit && !p.stale {
			if job, ok := p.active[0].(*stitch.Leveled); ok {
				jobs = append(jobs, job)
			}
		}
	}
	if len(jobs) == 0 {
		return
	}
	onCore, rt, each := q.turns(q.cost.Class()), q.gw.rt, turnPoints/q.spec.Points+1
	if onCore == nil {
		return
	}
	turns := (len(jobs)-1)/each + 1
	var used atomic.Int64
	_ = sched.Each(rt, turns, min(q.gw.cfg.Cores, turns/4+1), func(i int) error {
		onCore(func() {
			began := rt.Now()
			for _, job := range jobs[i*each : min((i+1)*each, len(jobs))] {
				job.Prepare()
			}
			used.Add(int64(rt.Now() - began))
		})
		return nil
	})
	q.used += time.Duration(used.Load())
}

// pieceOf returns the piece that a step is about.
func (p *plan) pieceOf(step *stitch.Step) *piece {
	if step.Stored {
		return &p.stored
	}
	return &p.pieces[step.Piece]
}

// countSource notes what has answered for a series, if stored levels could have.
func (q *query) countSource(p *plan) {
	m := q.gw.metrics
	switch job, leveled := p.jobs[0].(*stitch.Leveled); {
	case p.isDrawn():
		m.fromLevels.Inc()
		m.drawn.Inc()
	case leveled && !job.Detoured():
		m.fromLevels.Inc()
	case leveled:
		m.fromBoth.Inc()
	case q.spec.Step != 0:
		m.fromSlices.Inc()
	}
}
