package rules

import (
	"context"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// findSent tells the results that differ from the stored points where clients have written those. It comes after the points were
// read, so it knows of all. A window that has points is the rule's, and leaves that record before its statistic is stored.
func (r *round) findSent(ctx context.Context, results []result, stored map[series.Series][]chart.Point) error {
	if r.Store == nil || !r.spec.IsCurrent() {
		return nil
	}
	var (
		names  []series.Series
		within rule.Span
	)
	differing := map[series.Series]*result{}
	for i := range results {
		res := &results[i]
		res.sent = nil
		if missing, wrong := compare(stored[res.series], res.merged(stored[res.series], nil)); len(missing) > 0 || !wrong.Empty() {
			differing[res.series], names, within = res, append(names, res.series), within.Join(res.open())
		}
	}
	if len(names) == 0 {
		return nil
	}
	records, err := r.Leaders.ReadLost(ctx, nil, leaders.LostRequest{Exact: names, First: within.From, Last: within.To - 1})
	if err != nil {
		return err
	}
	reclaimed := state.Bestow{Reclaims: true}
	for _, record := range records {
		res := differing[record.Series]
		if res == nil || len(record.Sent) == 0 {
			continue
		}
		var own retention.Spans
		for _, p := range res.points {
			if last := rule.Shift(p.T, r.spec.Every-1); record.Sent.Meets(p.T, last) {
				own = append(own, retention.Span{First: p.T, Last: last})
			}
		}
		if own = retention.Spans(nil).Union(own); len(own) > 0 {
			reclaimed.Lost = append(reclaimed.Lost, retention.Lost{Series: res.series, Sent: own})
		}
		res.sent = finalTimes(record.Sent.Less(own), 0, 0)
	}
	return r.Leaders.Bestow(ctx, reclaimed, nil)
}
