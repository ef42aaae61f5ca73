package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// ties is the picks of an answer's text that several series may share. See fold.Pick.
type ties struct {
	plan  *fold.Plan
	scope chart.Scope // at the answer's snapshot
	picks []fold.Pick
}

// mayTie reports whether some group has several series.
func (f *folding) mayTie() bool { return !f.plan.Apart && f.series > f.price.Groups }

func (f *folding) tiesOf(picks []fold.Pick) ties {
	t := ties{f.plan, *f.q.scope, picks}
	t.scope.Snapshot, t.scope.Derived = f.q.token(), nil
	if len(f.plan.Operands) == 0 && !f.plan.Carries() && t.scope.Kinds == series.NumbersAndText {
		t.scope.Kinds = series.OnlyText
	}
	return t
}

// breakTies takes the book and the Release of the answer, and replaces them. A query that held a share of the budget while it
// asked for another could wait for itself, so the share of the last one stands for the answer. After an error none is held.
func (gw *Gateway) breakTies(ctx context.Context, t ties, book **spell.Book, release *func()) error {
	if len(t.picks) == 0 {
		return nil
	}
	*book = cmp.Or(*book, new(spell.Book))
	slices.SortFunc(t.picks, func(a, b fold.Pick) int { return cmp.Compare(a.T, b.T) })
	for rest, n := t.picks, len(t.picks); len(rest) > 0; {
		some, req := rest[:min(n, len(rest))], &fold.Request{Scope: t.scope, Spec: t.plan.EndsApart()}
		req.Start, req.End = some[0].T, min(some[len(some)-1].T, req.End-1)+1
		(*release)()
		apart, err := gw.Fold(ctx, req)
		if cluster.Is(err, cluster.OverBudget) && some[0].T < some[len(some)-1].T {
			n = len(some) / 2
			continue
		} else if err != nil {
			return err
		}
		t.plan.PreferGreatest(some, *book, apart.Rows, apart.Strings)
		rest, *release = rest[len(some):], apart.Release
	}
	return nil
}
