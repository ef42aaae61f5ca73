package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const (
	exportSeries = 512      // series planned at a time
	pagePoints   = 64 << 10 // points in one step, and one call of emit
	batchPages   = 4 << 10
	// freshPlan is the age up to which a plan is trusted to know where the data lies.
	freshPlan = time.Second
	// longestListing is the most time that one try of a listing gets. Replicas that take longer are stuck, and not busy.
	longestListing = 15 * time.Minute
)

// errMoved says that some data is no longer where an old plan has it.
var errMoved = errors.New("the data has moved")

// exportSizes returns how many names an export lists at a time, and how many points it fetches in one round. It holds
// both for as long as its reader takes, so two dozen exports together must fit in a quarter of the memory for queries.
func exportSizes(memory int64) (names int, points int64) {
	const nameBytes = 128
	each := memory / 4 / 24
	return int(min(max(each/2/nameBytes, 4<<10), 64<<10)), min(max(each/2/stitch.PointBytes, 16<<10), 512<<10)
}

// Export calls begin with the snapshot's token, and then emit with all raw points of the scope, in pieces,
// series by series and in time order. It keeps its snapshot alive; scope.Timeout limits each step.
// A scope that names no series has all. The columns are valid only during emit, and errors from begin and
// emit are returned as they are.
func (gw *Gateway) Export(ctx context.Context, scope *chart.Scope, begin func(snapshot string) error,
	emit func(s series.Series, t []int64, v []float64) error,
) error {
	q, err := gw.begin(ctx, scope)
	if err != nil {
		return gw.metrics.failed(ctx, err)
	}
	defer q.end()
	q.class, q.client = exportClass, q.client+" exports" // what slow readers hold must not count against their charts
	x := &exporter{q: q, emit: emit}
	x.batchNames, x.batchPoints = exportSizes(gw.cfg.MemoryBytes)
	q.far = q.mayBeFar()
	q.nodes.Far = q.far
	if err := q.limiter().CheckStream(scope.Client, q.client); err != nil {
		return gw.metrics.failed(ctx, q.refusal(err))
	}
	if err := x.step(ctx, q.openSnapshot); err != nil {
		return err
	}
	if err := q.checkMarkers(); err != nil {
		return gw.metrics.failed(ctx, err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	gw.rt.Go(func() { cancel(gw.cfg.Home.KeepHolding(ctx, q.cut, scope.Snapshot == "")) })
	err = x.run(ctx, begin)
	if lost := context.Cause(ctx); err != nil && cluster.Is(lost, cluster.SnapshotExpired) {
		return lost
	}
	return err
}

func (x *exporter) run(ctx context.Context, begin func(snapshot string) error) error {
	q := x.q
	begin = beginOnce(begin)
	err := x.listDerived(ctx)
	if err == nil {
		err = x.lookForText(ctx)
	}
	if err == nil && (len(q.scope.Derived) == 0 || len(q.scope.Selectors)+len(q.scope.Exact) > 0) {
		err = x.exportListed(ctx, begin)
	}
	if err == nil {
		err = begin(q.token())
	}
	if err != nil {
		return err
	}
	return x.exportDerived(ctx, len(x.derived.left))
}

// exportListed emits the stored series, and the derived ones among them.
func (x *exporter) exportListed(ctx context.Context, begin func(snapshot string) error) error {
	q, after := x.q, series.Series{}
	if from := q.scope.After; x.derived.resumes {
		after = from.Series
	} else if from != nil {
		x.lastSeries, x.lastTime, after = from.Series, from.T, from.Series
		if err := begin(q.token()); err != nil {
			return err
		}
		if err := x.exportSeries(ctx, []series.Series{after}); err != nil {
			return x.withUnplanned(err, true)
		}
	}
	for {
		l, outwaited := q.newLister(after, x.batchNames), false
		err := x.inTurn(ctx, listCost(l.firstRound()), func(ctx context.Context) (err error) {
			for err == nil && l.lacksNames() && l.kept < int64(x.batchNames)*wire.UsualNameBytes/2 {
				err = l.round(ctx)
			}
			outwaited = ctx.Err() != nil && x.groupsAnswer()
			return err
		})
		if err != nil && after != (series.Series{}) && (outwaited || cluster.Is(err, cluster.Overloaded)) && x.allowLonger(ctx, outwaited) {
			continue
		}
		x.longer = 0
		names := slices.Clone(l.names()) // without the capacity that the rounds left
		last := l.ended && len(l.found) <= x.batchNames
		q.permit.Release()
		if err == nil {
			err = x.derived.refuseNamesakes(names)
		}
		if err == nil {
			err = begin(q.token())
		}
		if err != nil {
			return err
		}
		for from := 0; from < len(names); from += exportSeries {
			to := min(from+exportSeries, len(names))
			if err := x.exportAmong(ctx, names[from:to]); err != nil {
				return x.withUnplanned(err, !last || to < len(names))
			}
		}
		if last {
			return nil
		}
		after = names[len(names)-1]
	}
}

func beginOnce(begin func(snapshot string) error) func(string) error {
	begun := false
	return func(snapshot string) error {
		if begun {
			return nil
		}
		begun = true
		return begin(snapshot)
	}
}

// Renew keeps the snapshot of an export for another chart.SnapshotLife.
func (gw *Gateway) Renew(ctx context.Context, scope *chart.Scope) error {
	q, err := gw.begin(ctx, scope)
	if err != nil {
		return err
	}
	defer q.end()
	ctx, cancel := gw.rt.WithTimeout(ctx, q.timeout())
	defer cancel()
	if err := q.openSnapshot(ctx); err != nil {
		return err
	}
	return gw.cfg.Home.Hold(ctx, q.cut)
}

type exporter struct {
	q      *query
	emit   func(s series.Series, t []int64, v []float64) error
	pages  []*stitch.Page // of the next round
	owners []*plan        // of each page
	points int64
	steps  int           // that it has asked a turn for
	longer time.Duration // see allowLonger

	planned    time.Duration // when the pages' plans were made
	lastSeries series.Series // of the last point emitted
	lastTime   int64

	derived derivedExport

	batchNames  int
	batchPoints int64
}

// step runs f under the timeout, as if the query had just begun.
func (x *exporter) step(ctx context.Context, f func(context.Context) error) error {
	limited, cancel := x.q.gw.rt.WithTimeout(ctx, max(x.q.timeout(), x.longer))
	defer cancel()
	x.q.began, x.q.topo, x.q.nodes = x.q.gw.rt.Now(), x.q.gw.cfg.Control.Topology(), x.q.gw.cfg.Scatter.NewSession(observer{x.q})
	if err := f(limited); err != nil {
		return x.q.gw.metrics.failed(ctx, x.q.alsoNamingControl(err))
	}
	return nil
}

// allowLonger reports whether to repeat a listing of a begun export that has timed out behind others. Each try gets
// twice the time, as it starts at the back of the nodes' queues. Past the longest timeout, it goes on only while it meets
// nothing but those queues, and until it has outwaited longestListing.
func (x *exporter) allowLonger(ctx context.Context, outwaited bool) bool {
	x.q.permit.Release()
	had := max(x.q.timeout(), x.longer)
	if had < chart.MaxTimeout {
		x.longer = min(2*had, chart.MaxTimeout)
		return ctx.Err() == nil
	}
	x.longer = min(2*had, longestListing)
	stuck := outwaited && had >= longestListing
	return ctx.Err() == nil && x.q.nodes.LastFailure == nil && !stuck
}

// groupsAnswer reports whether every group has a replica that is not silent. The nodes do not report their queues of
// listings, so that is all that tells those from an outage.
func (x *exporter) groupsAnswer() bool {
	return !slices.ContainsFunc(x.q.topo.Groups, func(g cluster.Group) bool {
		members := g.Members()
		return len(x.q.gw.peers.Silent(members)) == len(members)
	})
}

// inTurn is step for work that needs a permit, which the caller must release. An export that has begun cannot be
// refused, so it waits as long as that takes.
func (x *exporter) inTurn(ctx context.Context, cost admission.Cost, f func(context.Context) error) error {
	const shortSteps = 3 // a listing and a few pages are a request like any other
	x.steps++
	cost.Stream = x.steps > shortSteps
	x.q.cost, x.q.began = cost, x.q.gw.rt.Now()
	req := x.q.asking()
	req.Patient = true
	if err := x.q.enter(ctx, req); err != nil {
		return x.q.gw.metrics.failed(ctx, err)
	}
	return x.step(ctx, f)
}

// exportSeries emits some series, which are sorted. A reader may take days over them, while files and replicas move. So
// whenever a plan leads nowhere, it plans anew what follows the last point emitted.
func (x *exporter) exportSeries(ctx context.Context, names []series.Series) error {
	for len(names) > 0 {
		some, start := names, x.q.scope.Start
		if names[0] == x.lastSeries {
			some, start = names[:1], x.lastTime+1
		}
		switch err := x.exportFrom(ctx, some, start); {
		case err == nil:
			names = names[len(some):]
		case errors.Is(err, errMoved):
			names = names[max(0, slices.Index(names, x.lastSeries)):]
		default:
			return x.withUnplanned(err, len(some) < len(names))
		}
	}
	return nil
}

// withUnplanned has an unavailable error name the whole scope, if some series are left of which nothing is known.
func (x *exporter) withUnplanned(err error, left bool) error {
	if !left {
		return err
	}
	return alsoNaming(err, x.q.wholeScope)
}

// exportFrom emits the series' points from a time on, by one plan.
func (x *exporter) exportFrom(ctx context.Context, names []series.Series, start int64) error {
	if start >= x.q.spec.End {
		return nil
	}
	kinds := x.q.scope.Kinds
	x.q.spec.Start, x.q.scope.Kinds = start, series.OnlyNumbers // text has been listed by its own names
	defer func() { x.q.spec.Start, x.q.scope.Kinds = x.q.scope.Start, kinds }()
	var groups []*groupPlan
	err := x.step(ctx, func(ctx context.Context) (err error) {
		groups, err = x.q.resolve(ctx, wire.ResolveRequest{}, names)
		return err
	})
	if err != nil {
		return err
	}
	x.planned = x.q.gw.rt.Now()
	x.q.replies = nil // the plans refer to them for longer than one round
	plans := x.q.plansOf(groups)
	slices.SortFunc(plans, func(a, b plan) int { return series.Compare(a.Series, b.Series) })
	return alsoNaming(x.exportPlans(ctx, plans), func() []cluster.Gap { return x.q.outOfReach(plans) })
}

func (x *exporter) exportPlans(ctx context.Context, plans []plan) error {
	for i := range plans {
		p := &plans[i]
		x.q.splitPieces(p, false, nil)
		for k := range p.pieces {
			if err := x.exportPiece(ctx, p, k); err != nil {
				return err
			}
		}
	}
	return x.flush(ctx)
}

func (x *exporter) exportPiece(ctx context.Context, p *plan, piece int) error {
	count, size := p.Segments[piece].Count, min(pagePoints, x.batchPoints)
	for from := int64(0); from < count; from += size {
		page := &stitch.Page{Spec: &x.q.spec, Piece: piece, From: from, Count: min(size, count-from)}
		x.pages, x.owners, x.points = append(x.pages, page), append(x.owners, p), x.points+page.Count
		if x.points < x.batchPoints && len(x.pages) < batchPages {
			continue
		}
		if err := x.flush(ctx); err != nil {
			return err
		}
		if int64(len(page.T)) < page.Count { // the range cuts the piece, and it has ended
			break
		}
	}
	return nil
}

// flush fetches the waiting pages in one round, and emits them.
func (x *exporter) flush(ctx context.Context) error {
	var plans []plan
	for i, p := range x.owners {
		if i == 0 || p != x.owners[i-1] {
			plans = append(plans, *p)
		}
		last := &plans[len(plans)-1]
		last.active = append(last.active, x.pages[i])
	}
	bytes := stitch.PointBytes*x.points + wire.SeriesBytes
	cost := admission.Cost{Cores: requestTime + time.Duration(x.points)*pointTime, Bytes: 2 * bytes}
	moved := false
	err := x.inTurn(ctx, cost, func(ctx context.Context) error {
		for i := range plans {
			plans[i].aged = x.q.began-x.planned > freshPlan
		}
		return x.q.runJobs(ctx, plans, func(p *plan) { moved, p.resplit, p.active = true, false, nil })
	})
	release := func() {}
	if err == nil {
		release = sync.OnceFunc(x.q.handOver(bytes, encodingTime(int(x.points)/8))) // Arrow is that much cheaper than JSON
		defer release()
		if moved {
			err = errMoved
		}
	}
	for i := 0; i < len(x.pages) && err == nil; i++ {
		if page := x.pages[i]; series.IsText(x.owners[i].Series.Name) {
			err = x.emitText(ctx, x.owners[i].Series, page.T, page.V, release)
		} else if len(page.T) > 0 {
			x.lastSeries, x.lastTime = x.owners[i].Series, page.T[len(page.T)-1]
			marked := x.lastSeries
			if x.q.scope.Types && x.owners[i].Integer {
				marked.Name += series.Integer.Mark()
			}
			err = x.emit(marked, page.T, page.V)
		}
	}
	x.q.tellUsed()
	wire.Recycle(x.q.replies)
	x.q.replies = nil
	clear(x.pages)
	x.pages, x.owners, x.points = x.pages[:0], x.owners[:0], 0
	return err
}
