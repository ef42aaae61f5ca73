package server

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// absent stands behind the API while no node runs. It fails every request with its text as the reason.
type absent string

func (a absent) failure(scope *chart.Scope) error {
	err := cluster.Errorf(cluster.Unavailable, "%s", a)
	for _, selector := range scope.Selectors {
		err.Unreachable = append(err.Unreachable, cluster.Gap{Series: selector, Start: scope.Start, End: scope.End})
	}
	for _, s := range scope.Exact {
		err.Unreachable = append(err.Unreachable, cluster.Gap{Series: s.String(), Start: scope.Start, End: scope.End})
	}
	return err
}

func (a absent) Chart(_ context.Context, req *chart.Request) (*chart.Answer, error) {
	return nil, a.failure(req.Reach())
}

func (a absent) List(_ context.Context, scope *chart.Scope, _ int) (*chart.Listing, error) {
	return nil, a.failure(scope)
}

func (a absent) Fields(_ context.Context, scope *chart.Scope) (*chart.Fields, error) {
	return nil, a.failure(scope)
}

func (a absent) Renew(ctx context.Context, scope *chart.Scope) error {
	return a.Export(ctx, scope, nil, nil)
}

func (a absent) Export(_ context.Context, scope *chart.Scope, _ func(string) error, _ func(series.Series, []int64, []float64) error) error {
	return a.failure(scope)
}

func (a absent) Send(ctx context.Context, trip *write.Trip) {
	for i := range trip.Parts {
		trip.Landed([]write.Landing{{Part: i, Err: a.check(ctx)}})
	}
}

func (absent) Tick() time.Duration      { return control.LongestTick }
func (absent) UntilTick() time.Duration { return 0 }
func (absent) IsSlow(int64) bool        { return false }
func (absent) OnOutage(func())          {}

func (absent) NearPresent() (first, last int64) { return 0, 0 }

func (a absent) Seal(ctx context.Context) error { return a.check(ctx) }

func (a absent) Delete(ctx context.Context, _ *chart.Deletion, _ func(chart.Deleted)) (chart.Deleted, error) {
	return chart.Deleted{}, a.check(ctx)
}

func (a absent) check(context.Context) error { return a.failure(&chart.Scope{}) }

func (a absent) Fold(_ context.Context, req *fold.Request) (*fold.Answer, error) {
	return nil, a.failure(&req.Scope)
}

func (a absent) States(_ context.Context, req *chart.StatesRequest) (*chart.States, error) {
	return nil, a.failure(&req.Scope)
}

func (a absent) Aggregate(_ context.Context, req *chart.AggregateRequest) (*chart.Aggregates, error) {
	return nil, a.failure(&req.Scope)
}
