package gateway

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/query/wire"
)

// lookForText tells the scope's sink if there is any, and adds that which exact series stand for to those.
func (x *exporter) lookForText(ctx context.Context) error {
	q, scope := x.q, *x.q.scope
	if scope.Text == nil || len(scope.Derived) > 0 && len(scope.Selectors)+len(scope.Exact) == 0 {
		return nil
	}
	q.scope, scope.Exact = &scope, slices.Clip(scope.Exact)
	return x.step(ctx, func(ctx context.Context) error {
		const allMarks = 3
		onlyMarks := wire.Reduction{DropName: true, Others: uint8(chart.DropOthers), Types: true}
		groups, err := q.resolve(ctx, wire.ResolveRequest{All: scope.Empty(), Selectors: scope.Selectors, Names: allMarks, Reduce: onlyMarks}, scope.Exact)
		has := func(mark string) bool {
			return slices.ContainsFunc(groups, func(g *groupPlan) bool { return slices.Contains(g.Names, series.Series{Name: mark}) })
		}
		if scope.Text.Expect(has(series.TextMark), has(series.Integer.Mark())); err != nil || !has(series.TextMark) {
			return err
		}
		groups, err = q.resolve(ctx, wire.ResolveRequest{Names: math.MaxInt32}, scope.Exact)
		for _, g := range groups {
			scope.Exact = append(scope.Exact, g.Names...)
		}
		return err
	})
}

// exportedTextBytes is about how many an export holds while its reader takes them.
const exportedTextBytes = 2 << 20

// emitText fetches the strings of a page as it goes, so few are held at a time. releasePages is for fetchInTurn.
func (x *exporter) emitText(ctx context.Context, name series.Series, t []int64, codes []float64, releasePages func()) (err error) {
	n := exportedTextBytes / spell.MaxBytes
	if len(spell.Long(codes)) <= n {
		n = len(t)
	}
	for len(t) > 0 && err == nil {
		bytes := 1
		err = spell.Each(t[:n], codes[:n], func(first, last int64, long []float64) ([]string, error) {
			all, err := x.fetchInTurn(ctx, textRange{exact: []series.Series{name}, first: first, last: last}, long, releasePages)
			for _, s := range all {
				bytes += len(s)
			}
			return all, err
		}, func(t []int64, all []string) error {
			x.lastSeries, x.lastTime = name, t[len(t)-1]
			return x.q.scope.Text.Emit(name, t, all)
		})
		t, codes = t[n:], codes[n:]
		n = min(len(t), max(1, n*exportedTextBytes/bytes)) // the next strings are probably alike
	}
	return err
}

// fetchInTurn reserves memory for a fetch that may be large. It first releases the permit of the export's pages, as exports
// would otherwise wait for each other's for ever.
func (x *exporter) fetchInTurn(ctx context.Context, in textRange, long []float64, releasePages func()) (all []string, err error) {
	fetch := func(ctx context.Context) (err error) {
		all, err = x.q.fetchStrings(ctx, in, &manifest.Wanted{Codes: long, Room: manifest.MaxWantedBytes})
		return err
	}
	most := int64(len(long)) * spell.MaxBytes
	if most <= leastRoom {
		err = x.step(ctx, fetch)
		return all, err
	}
	releasePages()
	const blockShare = 8 // a holder unpacks whole blocks
	err = x.inTurnWithText(ctx, admission.Cost{Cores: requestTime, Bytes: x.q.grantable(min(blockShare*most, manifest.MaxWantedBytes))}, fetch)
	return all, err
}

// shortOfMemory ends a step of an export that would have to wait for so many bytes, which must not use up its timeout.
type shortOfMemory struct{ bytes int64 }

func (s *shortOfMemory) Error() string { return s.Unwrap().Error() }

func (*shortOfMemory) Unwrap() error {
	return cluster.Errorf(cluster.Overloaded, "the step needs more memory")
}

// inTurnWithText is inTurn for a step that may call holdForText. It repeats the step until its permit is large enough, and releases that.
func (x *exporter) inTurnWithText(ctx context.Context, cost admission.Cost, f func(context.Context) error) error {
	for {
		var short *shortOfMemory
		err := x.inTurn(ctx, cost, func(ctx context.Context) error {
			if err := f(ctx); !errors.As(err, &short) {
				return err
			}
			return nil
		})
		x.q.nodes = x.q.gw.cfg.Scatter.NewSession(observer{x.q}) // the last one refers to its replies
		if x.q.permit.Release(); short == nil {
			return err
		}
		cost.Bytes = short.bytes
	}
}
