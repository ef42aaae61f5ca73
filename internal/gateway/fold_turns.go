package gateway

import (
	"cmp"
	"context"
	"errors"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// serveFold is foldOnce, unless the range leaves it open whether series take turns. Longer ones of the same snapshot may settle that.
func serveFold[Answer any](ctx context.Context, gw *Gateway, scope *chart.Scope, spec fold.Spec, answer func(context.Context, *folding) (*Answer, error)) (*Answer, error) {
	var doubt *fold.Doubt
	began, same := gw.rt.Now(), *scope
	got, err := foldOnce(ctx, gw, scope, spec, func(ctx context.Context, f *folding) (*Answer, error) {
		got, err := answer(ctx, f)
		if errors.As(err, &doubt) {
			same.Snapshot, err = f.q.token(), nil
		}
		return got, err
	})
	if doubt == nil {
		return got, err
	}
	ctx, cancel := gw.rt.WithTimeout(ctx, cmp.Or(scope.Timeout, chart.DefaultTimeout)-(gw.rt.Now()-began))
	defer cancel()
	err = doubt.Settle(scope.Start, scope.End, func(start, end int64) error {
		wider := same
		wider.Start, wider.End = start, end
		return gw.judgeTurns(ctx, &wider, spec)
	})
	switch {
	case err == nil:
		spec.Separate = true
		return foldOnce(ctx, gw, &same, spec, answer)
	case cluster.Is(err, cluster.OverBudget):
		err = doubt
	case cluster.Is(err, cluster.Unavailable):
		err = unavailable("series may take turns, and the points around the range that would tell are out of reach: "+err.Error(), scope.Whole())
	}
	return nil, gw.metrics.failed(ctx, err)
}

func (gw *Gateway) judgeTurns(ctx context.Context, scope *chart.Scope, spec fold.Spec) (verdict error) {
	_, err := foldOnce(ctx, gw, scope, spec.Judging(), func(ctx context.Context, f *folding) (*struct{}, error) {
		err := f.run(ctx)
		if err == nil {
			verdict = f.collector.Check()
		}
		return nil, err
	})
	return cmp.Or(err, verdict)
}
