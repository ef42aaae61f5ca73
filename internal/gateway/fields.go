package gateway

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// Fields returns the fields that have a hold or a unit at a snapshot. If the scope has selectors, or the reader may read only
// some series, those are only the fields of which such a series exists.
func (gw *Gateway) Fields(ctx context.Context, scope *chart.Scope) (*chart.Fields, error) {
	names := *scope
	names.Reduce, names.Spared = chart.Reduction{Others: chart.DropOthers}, true
	return serve(ctx, gw, &names, func(ctx context.Context, q *query) (*chart.Fields, error) {
		q.class = listingClass
		if err := q.admit(ctx); err != nil {
			return nil, err
		}
		fields := q.metadata.AllFields()
		if len(fields) > 0 && (q.readable != nil || len(scope.Selectors) > 0) {
			l := q.newLister(series.Series{}, math.MaxInt32)
			if err := l.run(ctx); err != nil {
				return nil, err
			}
			exists := map[string]bool{}
			for _, s := range l.names() {
				exists[series.Field(s.Name)] = true
			}
			fields = slices.DeleteFunc(slices.Clone(fields), func(f cluster.Field) bool { return !exists[f.Name] })
		}
		q.permit.Finish()
		return &chart.Fields{Snapshot: q.token(), Fields: fields}, nil
	})
}
