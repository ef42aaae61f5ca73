package pushdown

import (
	"context"
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/plan"
)

// hasEveryGroup reports whether some answers have all the groups that their page can have, so that no other field need be read.
// It can tell for even windows alone, and for one label alone.
func (g *groups) hasEveryGroup(ctx context.Context, page client.Scope, answers []*client.Aggregates) (bool, error) {
	switch {
	case len(g.labels) == 0 && g.windows.every > 0:
		return g.hasEveryWindow(answers), nil
	case len(g.labels) == 1 && g.windows == windows{}:
		return g.hasEveryValue(ctx, page, answers)
	}
	return false, nil
}

func (g *groups) hasEveryWindow(answers []*client.Aggregates) bool {
	even := chart.Windows{Every: int64(g.windows.every)}
	for _, answer := range answers {
		for _, found := range answer.Series {
			if n := int64(len(found.T)); n == even.Touched(answer.Start, answer.End-1, n+1) {
				return true
			}
		}
	}
	return false
}

// hasEveryValue asks only the index, which lists the values of any time.
func (g *groups) hasEveryValue(ctx context.Context, page client.Scope, answers []*client.Aggregates) (bool, error) {
	const mostListed = 100_000
	label, found := g.table.Members[g.labels[0]].Name, map[string]bool{}
	for _, answer := range answers {
		for i := range answer.Series {
			found[answer.Series[i].Labels[label]] = true
		}
	}
	c, all := g.table.Snapshot.Client, client.Filter{Selectors: page.Selectors, Type: client.All, Snapshot: page.Snapshot, Within: page.Within, Limit: mostListed}
	values, err := c.LabelValues(ctx, label, all)
	if err != nil || values.Truncated || slices.ContainsFunc(values.Names, func(value string) bool { return !found[value] }) {
		return false, err
	}
	if found[""] {
		return true, nil
	}
	all.Selectors, all.Limit = g.table.Matching(plan.Match(label, "=", "")).Labels.Selectors(), 1
	without, err := c.Series(ctx, all)
	return err == nil && len(without.Series) == 0, err
}
