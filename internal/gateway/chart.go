package gateway

import (
	"context"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
)

// Chart returns the whole answer or an error.
func (gw *Gateway) Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error) {
	if err := check(req); err != nil {
		return nil, gw.metrics.failed(ctx, err)
	}
	scope := req.Scope
	return serve(ctx, gw, &scope, func(ctx context.Context, q *query) (*chart.Answer, error) {
		q.spec.Method, q.spec.Points, q.spec.GapNanos = req.Method, req.Points, req.GapNanos
		if req.Grid {
			q.asked = chart.Grid{Start: req.Start, End: req.End}
			if err := q.widen(); err != nil {
				return nil, err
			}
		}
		q.packed, q.neighbours = req.Packed, req.Neighbours
		q.follow(req.Held)
		answer, err := q.chart(ctx)
		if q.neighbours {
			err = splitAt(err, q.spec.Start, q.spec.End)
		}
		return answer, err
	})
}

func check(req *chart.Request) error {
	switch least := req.Method.MinPoints(); {
	case least == 0:
		return cluster.Errorf(cluster.BadRequest, "method: must be lttb, lttb-time or m4")
	case req.Points < least:
		return cluster.Errorf(cluster.BadRequest, "points: %s needs at least %d", req.Method, least)
	case req.Grid && req.Method == chart.LTTB:
		return cluster.Errorf(cluster.BadRequest, "grid: needs the method lttb-time or m4")
	case req.GapNanos < 0:
		return cluster.Errorf(cluster.BadRequest, "gaps: must be positive")
	case req.Kinds != series.OnlyNumbers || slices.ContainsFunc(req.Exact, func(s series.Series) bool { return series.IsText(s.Name) }):
		return cluster.Errorf(cluster.BadRequest, "type: a chart shows only numbers; ask for the states of text")
	case req.Empty():
		return cluster.Errorf(cluster.BadRequest, "series: name at least one")
	case len(req.Exact) > wire.MaxSeries:
		return wire.TooManySeries(wire.MaxSeries)
	}
	return nil
}

// widen puts the query on the grid.
func (q *query) widen() error {
	g, ok := chart.GridOf(q.spec.Method, q.asked.Start, q.asked.End, q.spec.Points)
	if !ok {
		return cluster.Errorf(cluster.BadRequest, "points: no one column of the grid holds times on both sides of 1970; ask for 2")
	}
	q.scope.Start, q.scope.End = g.Start, g.End
	q.spec.Start, q.spec.End, q.spec.Step = g.Start, g.End, g.Step
	return nil
}

func (q *query) chart(ctx context.Context) (*chart.Answer, error) {
	if err := q.admit(ctx); err != nil {
		return nil, err
	}
	q.arena = arenas.Get().(*arena)
	defer func() { q.arena.release() }()
	groups, bill, err := q.plan(ctx)
	stored := bill
	var derived *derivedChart
	if err == nil && len(q.scope.Derived) > 0 {
		derived, err = q.planDerived(ctx, &bill)
	}
	if err != nil {
		if cluster.Is(err, cluster.OverBudget) {
			q.learnOverBudget() // even its plan may be costly
		}
		return nil, err
	}
	q.allowEveryGap(groups, &bill)
	allowed := q.allow(groups, bill)
	margins := q.chooseSketches(groups, min(mostMarginBytes, chart.BudgetBytes-allowed.bytes))
	cost := chartCost(likely(bill, groups), q.spec.Points, max(allowed.bytes+margins, wire.SeriesBytes))
	if q.holding != nil {
		cost = q.refreshCost(cost, bill)
	} else {
		q.class = classOf(bill, q.spec.Points)
	}
	if derived != nil {
		cost.Cores += derived.cost.Cores
	}
	// A query that must wait long drops its plan and asks again later, so that a long queue takes no memory.
	waited := false
	dropPlan := func() { groups, waited, q.resolved, q.replies, q.sides, q.arena = nil, true, nil, nil, nil, nil }
	if err := q.reserve(ctx, cost, dropPlan); err != nil {
		return nil, err
	}
	if waited {
		if groups, _, err = q.plan(ctx); err != nil {
			return nil, err
		}
		q.chooseSketches(groups, margins)
	}

	q.billed = bill.Bytes
	held, err := q.sample(ctx, q.plansOf(groups), allowed)
	if err == nil {
		err = q.addNeighbours(ctx, held)
	}
	if err == nil && derived != nil {
		err = q.untilDone(func() error { return derived.addLines(ctx, held) }, func() (err error) {
			derived, err = q.planDerived(ctx, new(stored))
			return err
		})
	}
	if err != nil {
		return nil, alsoNaming(err, q.sidesOutOfReach)
	}
	onCore := q.encoderTurns(held.points())
	sent := q.handOver(held.bytes, encodingTime(held.points()))
	release := sync.OnceFunc(func() {
		wire.Recycle(held.buffers)
		sent()
	})
	return &chart.Answer{
		Snapshot: q.token(), Start: q.spec.Start, End: q.spec.End, Step: q.spec.Step, Lines: held.lines, Neighbours: q.neighbours, Cost: q.spent(),
		OnCore: onCore, Release: release,
	}, nil
}

func (q *query) plan(ctx context.Context) ([]*groupPlan, wire.Bill, error) {
	groups, err := q.resolve(ctx, wire.ResolveRequest{Selectors: q.scope.Selectors}, q.scope.Exact)
	var total wire.Bill
	if err == nil {
		bill := q.price(groups)
		if total = bill.Bill; total.Bytes > chart.BudgetBytes {
			err = q.overBudget(ctx, bill)
		} else {
			err = q.checkStoreBytes(groups)
		}
	}
	if err == nil && q.neighbours {
		err = q.planSides(ctx, &total)
		if cluster.Is(err, cluster.OverBudget) && (keepsSealed(groups) || keepsSealed(q.sideGroups())) && !q.fetchSealed {
			q.fetchSealed, q.resolved, q.sides = true, nil, nil // a seal must not get the chart refused
			return q.plan(ctx)
		}
	}
	if q.neighbours {
		err = alsoNaming(err, q.allTime)
	}
	return groups, total, err
}
