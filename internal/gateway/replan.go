package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
)

// A chart's series depend on each other in nothing. So one whose plan leads nowhere gets a new plan, at the same cut, and
// starts afresh. The others go on from where they are.

// replan replaces the plans that are stale, which must then be started again.
func (q *query) replan(ctx context.Context, plans []plan) error {
	var stale []*plan
	for i := range plans {
		if plans[i].stale {
			stale = append(stale, &plans[i])
		}
	}
	if len(stale) == 0 {
		return nil
	}
	q.restarts++
	if err := q.awaitDenied(ctx, stale); err != nil {
		return err
	}
	groups, err := q.resolveAgain(ctx, stale)
	if err != nil {
		q.itemized = true
		return alsoNaming(err, func() []cluster.Gap { return q.outOfReach(plans) })
	}
	for _, p := range stale {
		if err := p.replace(groups); err != nil {
			return err
		}
	}
	return nil
}

// awaitDenied waits for the series that were denied their copies under a new plan too.
func (q *query) awaitDenied(ctx context.Context, stale []*plan) error {
	var late []cluster.GroupID
	denied := false
	for _, p := range stale {
		if p.denials < 2 {
			continue
		}
		denied = true
		if group := p.group.at.Group; p.group.Late > 0 && !slices.Contains(late, group) {
			late = append(late, group)
		}
	}
	if !denied {
		return nil
	}
	return q.awaitPoints(ctx, late)
}

// resolveAgain asks the present replicas about some series. Their new plans may cost what the others leave of the budget.
func (q *query) resolveAgain(ctx context.Context, stale []*plan) ([]*groupPlan, error) {
	sub, scope := *q, *q.scope
	sub.scope, sub.arena, sub.onlyPriced, sub.neighbours, sub.spec.GapNanos = &scope, nil, true, false, 0
	scope.Selectors, scope.Exact, sub.homes = nil, nil, make([][]series.Series, len(q.cut))
	for _, p := range stale {
		home := &sub.homes[p.group.at.Group]
		*home, scope.Exact = append(*home, p.Series), append(scope.Exact, p.Series)
		sub.billed -= wire.BillFor(&q.spec, p.SeriesPlan).Bytes
	}
	sub.billed = max(0, sub.billed)
	for {
		sub.topo = q.gw.cfg.Control.Topology()
		groups, err := sub.resolve(ctx, wire.ResolveRequest{}, scope.Exact)
		if errors.Is(err, errReplicasMoved) {
			continue
		}
		q.used, q.diskUsed, q.replies, q.sealsUnfit = sub.used, sub.diskUsed, sub.replies, sub.sealsUnfit
		q.resolved, q.billed = slices.Concat(q.resolved, groups), min(sub.billed+sumBills(groups).Bytes, chart.BudgetBytes)
		if err == nil && slices.ContainsFunc(groups, (*groupPlan).dropped) {
			err = errMovesTooMuch
		}
		return groups, err
	}
}

// replace gives a series its plan from some new ones.
func (p *plan) replace(groups []*groupPlan) error {
	old := *p
	*p = plan{
		SeriesPlan: &wire.SeriesPlan{ID: old.ID, Series: old.Series}, group: old.group,
		held: old.held, denials: old.denials, replanned: true, resplit: true,
	}
	if g := slices.IndexFunc(groups, func(g *groupPlan) bool { return g.at.Group == old.group.at.Group }); g >= 0 {
		found := groups[g]
		if i := slices.IndexFunc(found.Series, func(s wire.SeriesPlan) bool { return s.ID == old.ID }); i >= 0 {
			p.SeriesPlan, p.group, found.sketched = &found.Series[i], found, old.group.sketched
			return nil
		}
	}
	// It had only runs that might have had points in the range.
	if slices.ContainsFunc(old.Segments, func(s wire.Segment) bool { return s.Exact }) {
		return fmt.Errorf("%v has points in one plan of the snapshot, and none in another", old.Series)
	}
	p.held = nil
	return nil
}

// isStale reports whether a new plan could help a step that has nowhere left to go.
func (s *steps) isStale(task int32) bool {
	p, now := s.owners[task].plan, s.q.gw.cfg.Control.Topology()
	return p.pieceOf(&s.round.Steps[task]).atHome && gainedReplica(now, p.group.at.Group, p.group.replicas.Nodes)
}

// replan ends a task. Its series will be planned again.
func (s *steps) replan(task int32, denied bool) {
	p := s.owners[task].plan
	if denied && !p.denied {
		p.denied, p.denials = true, p.denials+1
	}
	p.stale = true
}
