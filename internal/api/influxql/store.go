package influxql

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// Store is what queries read. *gateway.Gateway is one.
type Store interface {
	Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error)
	Aggregate(ctx context.Context, req *chart.AggregateRequest) (*chart.Aggregates, error)
	List(ctx context.Context, scope *chart.Scope, limit int) (*chart.Listing, error)
}

// reader asks the store for one request, at one snapshot.
//
// Each answer comes with a share of the node's query memory. A request that asked for more while it held some could wait
// for itself, or for another that waits for it. So a reader gives the share back before it asks again. Until then, or until
// the response is encoded, the share stands for what was made of the answer. The session's limits bound what outlasts it.
type reader struct {
	store    Store
	snapshot string
	release  func() // of the latest answer
}

func (r *reader) giveBack() {
	if r.release != nil {
		r.release()
		r.release = nil
	}
}

func (r *reader) prepare(scope *chart.Scope) {
	r.giveBack()
	scope.Snapshot = r.snapshot
}

// lines returns copies, since the store uses an answer's buffers again.
func (r *reader) lines(ctx context.Context, req *chart.Request) ([]chart.Line, error) {
	r.prepare(&req.Scope)
	answer, err := r.store.Chart(ctx, req)
	if err != nil {
		return nil, err
	}
	r.snapshot, r.release = answer.Snapshot, answer.Release
	lines := slices.Clone(answer.Lines)
	for i := range lines {
		l := &lines[i]
		l.T, l.V, l.Gaps = slices.Clone(l.T), slices.Clone(l.V), slices.Clone(l.Gaps)
	}
	return lines, nil
}

// aggregates returns an answer that is good until the next call.
func (r *reader) aggregates(ctx context.Context, req *chart.AggregateRequest) (*chart.Aggregates, error) {
	r.prepare(&req.Scope)
	answer, err := r.store.Aggregate(ctx, req)
	if err != nil {
		return nil, err
	}
	r.snapshot, r.release = answer.Snapshot, answer.Release
	return answer, nil
}

func (r *reader) names(ctx context.Context, scope *chart.Scope, limit int) ([]series.Series, error) {
	r.prepare(scope)
	listing, err := r.store.List(ctx, scope, limit)
	if err != nil {
		return nil, err
	}
	r.snapshot, r.release = listing.Snapshot, listing.Release
	return listing.Series, nil
}
