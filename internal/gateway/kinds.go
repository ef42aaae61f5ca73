package gateway

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
)

// withoutYielding drops the lines of text that yield to numbers, where their fields have any at the snapshot.
// A spared value counts, so that expiry does not turn a field of numbers into one of text.
func (q *query) withoutYielding(ctx context.Context, lines []*scan.Line) ([]*scan.Line, error) {
	var unknown []series.Series
	for _, l := range lines {
		if l.YieldsToNumbers {
			unknown = append(unknown, l.Series.Numbers())
		}
	}
	if len(unknown) == 0 {
		return lines, nil
	}
	found := map[series.Series]bool{}
	err := q.about(nil, unknown, math.MinInt64, math.MaxInt64, func(sub *query) error {
		sub.scope.Kinds = series.OnlyNumbers
		groups, err := sub.resolve(ctx, wire.ResolveRequest{Names: math.MaxInt32, Spared: true}, unknown)
		for _, g := range groups {
			for _, name := range g.Names {
				found[name] = true
			}
		}
		return err
	})
	return slices.DeleteFunc(lines, func(l *scan.Line) bool { return l.YieldsToNumbers && found[l.Series.Numbers()] }), err
}
