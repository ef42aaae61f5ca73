package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/chart"
	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/series"
	"github.com/shardline/shardline/internal/stitch"
)

// Chart returns the whole answer or an error.
func (e *Engine) Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error) {
	if err := check(req); err != nil {
		return nil, e.metrics.failed(ctx, err)
	}
	q, err := e.begin(&req.Scope, req.Client)
	if err != nil {
		return nil, e.metrics.failed(ctx, err)
	}
	defer q.end()
	q.spec.Method, q.spec.Points, q.spec.GapNanos = req.Method, req.Points, req.GapNanos
	limited, cancel := e.rt.WithTimeout(ctx, q.timeout())
	defer cancel()
	answer, err := q.chart(limited)
	if err != nil {
		return nil, e.metrics.failed(ctx, err)
	}
	e.metrics.answered(q)
	return answer, nil
}

func check(req *chart.Request) error {
	switch least := req.Method.MinPoints(); {
	case least == 0:
		return cluster.Errorf(cluster.BadRequest, "method: must be lttb, lttb-time or m4")
	case req.Points < least:
		return cluster.Errorf(cluster.BadRequest, "points: %s needs at least %d", req.Method, least)
	case req.GapNanos < 0:
		return cluster.Errorf(cluster.BadRequest, "gaps: must be positive")
	case len(req.Selectors)+len(req.Exact) == 0:
		return cluster.Errorf(cluster.BadRequest, "series: name at least one")
	case len(req.Exact) > maxSeries:
		return tooManySeries()
	}
	return nil
}

func (q *query) chart(ctx context.Context) (*chart.Answer, error) {
	if err := q.openSnapshot(ctx); err != nil {
		return nil, err
	}
	ask := resolveRequest{Selectors: q.scope.Selectors}
	groups, err := q.resolve(ctx, ask, q.scope.Exact)
	if err != nil {
		return nil, err
	}
	bill, err := q.price(groups)
	if err != nil {
		return nil, err
	}
	spare := spareBytes(bill, q.spec.Method)
	q.class, q.cost.ReservedBytes = classOf(bill, q.spec.Points), max(bill.Bytes+spare, seriesBytes)
	// A query that must wait drops its plan and asks again later, so that a long queue takes no memory.
	waited := false
	if err := q.reserve(ctx, q.cost.ReservedBytes, func() { groups, waited, q.replies = nil, true, nil }); err != nil {
		return nil, err
	}
	var kept int64
	admitted := q.rt.Now()
	defer func() { q.memory.exchange(q.flow(), q.cost.ReservedBytes, flowKey{q.client, sending}, kept) }()
	if waited {
		if groups, err = q.resolve(ctx, ask, q.scope.Exact); err != nil {
			return nil, err
		}
		if _, err := q.price(groups); err != nil {
			return nil, err
		}
	}

	plans := plansOf(groups)
	var shapes []stitch.Piece
	start := func(p *plan) {
		q.cutPieces(p, p.cuts < mergedCuts)
		shapes = p.shapes(shapes[:0])
		how := stitch.Strategy{Guesses: stitch.GuessesFor(len(shapes), len(plans), len(q.topo.Nodes)), SpareBytes: int(spare) / len(plans)}
		job := stitch.NewChart(&q.spec, shapes, how)
		for i := range p.pieces {
			p.pieces[i].weight = int64(job.Work(i))
		}
		p.jobs = []stitch.Job{job}
		if q.spec.GapNanos > 0 {
			p.jobs = append(p.jobs, stitch.NewGaps(&q.spec, shapes))
		}
		p.active = slices.Clone(p.jobs)
	}
	q.forget()
	for i := range plans {
		start(&plans[i])
	}
	if err := q.runJobs(ctx, plans, start); err != nil {
		return nil, err
	}

	q.memory.pace(q.flow(), q.cost.ReservedBytes, q.rt.Now()-admitted)

	cols := columnPool.Get().(*columns)
	lines, size, err := q.lines(plans, cols)
	if err != nil {
		return nil, err
	}
	kept = min(size, q.cost.ReservedBytes)
	memory, sender := q.memory, flowKey{q.client, sending}
	release := sync.OnceFunc(func() {
		if cap(cols.t) <= keptColumnPoints {
			columnPool.Put(cols)
		}
		memory.release(sender, kept)
	})
	return &chart.Answer{Snapshot: q.token(), Start: q.spec.Start, End: q.spec.End, Lines: lines, Cost: q.cost, Release: release}, nil
}

// columns holds the points of all lines of an answer.
type columns struct {
	t []int64
	v []float64
}

const keptColumnPoints = 400 << 10

var columnPool = sync.Pool{New: func() any { return new(columns) }}

// lines collects the results of finished jobs, and returns their size in bytes.
func (q *query) lines(plans []plan, cols *columns) (lines []chart.Line, size int64, err error) {
	points := 0
	for i := range plans {
		points += plans[i].jobs[0].(*stitch.Chart).Len()
	}
	if cap(cols.t) < points {
		cols.t, cols.v = make([]int64, 0, points), make([]float64, 0, points)
	}
	t, v := cols.t[:0], cols.v[:0]
	lines = make([]chart.Line, 0, len(plans)+len(q.scope.Exact))
	for i := range plans {
		p, from := &plans[i], len(t)
		job := p.jobs[0].(*stitch.Chart)
		if job.RawPoints() == 0 {
			continue
		}
		t, v = job.AppendTo(t, v)
		line := chart.Line{Series: p.Series, RawPoints: job.RawPoints(), T: slices.Clip(t[from:]), V: slices.Clip(v[from:])}
		if len(p.jobs) > 1 {
			var ok bool
			if line.Gaps, ok = p.jobs[1].(*stitch.Gaps).Result(); !ok {
				return nil, 0, overBudget(chart.BudgetBytes+1, "gaps: %v has more than %d gaps longer than %v; ask for longer gaps, or fewer series",
					p.Series, q.spec.MaxGaps, time.Duration(q.spec.GapNanos))
			}
		}
		lines = append(lines, line)
		size += int64(len(line.T)+2*len(line.Gaps)) * stitch.PointBytes
	}
	return withExact(lines, q.scope.Exact), size + int64(len(lines)+1)*seriesBytes, nil
}

// withExact sorts lines, and adds an empty one for each exact series that has none.
func withExact(lines []chart.Line, exact []series.Series) []chart.Line {
	if len(exact) > 0 {
		have := make(map[series.Series]bool, len(lines))
		for i := range lines {
			have[lines[i].Series] = true
		}
		for _, s := range exact {
			if !have[s] {
				have[s], lines = true, append(lines, chart.Line{Series: s})
			}
		}
	}
	slices.SortFunc(lines, func(a, b chart.Line) int { return series.Compare(a.Series, b.Series) })
	return lines
}
