package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// exportLines is how many derived series an export plans at a time.
const exportLines = 64

// derivedExport is the derived series of an export that have not been emitted.
type derivedExport struct {
	*scanning
	left    []*scan.Line // sorted
	resumes bool         // the export broke off in one of them
	from    int64        // where the first goes on
	words   lexicon      // stored series are read without its twins, as each point is fetched with its string
}

// listDerived finds the export's derived series, from where it goes on.
func (x *exporter) listDerived(ctx context.Context) error {
	q, d := x.q, &x.derived
	if len(q.scope.Derived) == 0 {
		return nil
	}
	err := x.inTurnWithText(ctx, listCost(int64(x.batchNames)*wire.UsualNameBytes), func(ctx context.Context) error {
		items := q.derivedItems()
		s, with, err := q.newScanning(ctx, items)
		for i := 0; i < len(items) && err == nil; i++ {
			text, _ := items[i].Devices()
			var devices []series.Series
			devices, err = q.listDevices(ctx, text)
			if d.left = append(d.left, items[i].Lines(devices, with)...); len(d.left) > 4*wire.MaxSeries {
				return wire.TooManySeries(4 * wire.MaxSeries)
			}
		}
		d.scanning = s
		return err
	})
	slices.SortStableFunc(d.left, func(a, b *scan.Line) int { return series.Compare(a.Series, b.Series) })
	for i := 1; i < len(d.left) && err == nil; i++ {
		if d.left[i].Series == d.left[i-1].Series {
			err = namedTwice(d.left[i].Series)
		}
	}
	if d.from = q.scope.Start; q.scope.After != nil {
		at, found := d.find(q.scope.After.Series)
		if d.left, d.resumes = d.left[at:], found; found {
			d.reach(q.scope.After.T)
		}
	}
	return err
}

func (d *derivedExport) find(name series.Series) (at int, found bool) {
	return slices.BinarySearchFunc(d.left, name, func(l *scan.Line, s series.Series) int { return series.Compare(l.Series, s) })
}

// refuseNamesakes fails if one of some stored series could be taken for a derived one.
func (d *derivedExport) refuseNamesakes(stored []series.Series) error {
	for i := 0; i < len(stored) && len(d.left) > 0; i++ {
		if _, found := d.find(stored[i]); found {
			return namedTwice(stored[i])
		}
	}
	return nil
}

// reach notes that the first series has been emitted up to a time.
func (d *derivedExport) reach(t int64) {
	if d.from = t + 1; t >= d.q.spec.Last() {
		d.left, d.from = d.left[1:], d.q.scope.Start
	}
}

// exportAmong emits some stored series, which are sorted, and in their places the derived ones that come before the last.
func (x *exporter) exportAmong(ctx context.Context, names []series.Series) error {
	for d := &x.derived; len(names) > 0; {
		earlier, _ := d.find(names[0])
		if err := x.exportDerived(ctx, earlier); err != nil {
			return err
		}
		n := len(names)
		if len(d.left) > 0 {
			n, _ = slices.BinarySearchFunc(names, d.left[0].Series, series.Compare)
		}
		if err := x.exportSeries(ctx, names[:n]); err != nil {
			return x.withUnplanned(err, len(d.left) > 0)
		}
		names = names[n:]
	}
	return nil
}

// exportDerived emits the next so many derived series. A reader may take days over them, so it trusts no plan for long.
func (x *exporter) exportDerived(ctx context.Context, count int) error {
	d, plain := &x.derived, x.q.words
	x.q.words = &d.words
	defer func() { x.q.words = plain }()
	for later := len(d.left) - count; len(d.left) > later; {
		lines := d.left[:min(len(d.left)-later, exportLines)]
		if d.from > x.q.scope.Start {
			lines = lines[:1]
		}
		unplanned := d.left[len(lines):]
		plan, err := x.planLines(ctx, lines)
		if err == nil {
			err = x.exportPlanned(ctx, plan, unplanned)
		}
		if err != nil {
			return x.withUnplanned(err, len(unplanned)+len(x.q.scope.Selectors)+len(x.q.scope.Exact) > 0)
		}
	}
	return nil
}

// planLines plans some derived series from where the export goes on. Each plan learns its strings afresh, and keeps only their codes.
func (x *exporter) planLines(ctx context.Context, lines []*scan.Line) (plan *scanning, err error) {
	d := &x.derived
	var tests []*derive.TextTest
	for _, l := range lines {
		for _, test := range l.Item.Tests {
			tests = append(tests, test)
		}
	}
	try := func(ctx context.Context) (err error) {
		for err = errTwins; errors.Is(err, errTwins); {
			clear(d.words.tested)
			for _, test := range tests {
				if test.Pattern != nil {
					test.Codes = nil
				}
			}
			plan, err = d.again(ctx, lines, d.from, x.q.spec.Last())
		}
		if len(d.words.book.Twins()) == 0 {
			d.words.book = spell.Book{}
		}
		return err
	}
	if len(tests) == 0 {
		err = x.step(ctx, try)
	} else {
		err = x.inTurnWithText(ctx, admission.Cost{Cores: requestTime}, try)
	}
	return plan, err
}

// exportPlanned emits a plan's spans, for as long as it is fresh. If it gets through them, the later series are left.
func (x *exporter) exportPlanned(ctx context.Context, plan *scanning, later []*scan.Line) (err error) {
	spans, planned := plan.spans(), x.q.gw.rt.Now()
	for len(spans) > 0 {
		spans, err = x.exportPages(ctx, plan, spans)
		if cluster.Is(err, cluster.Unavailable) && x.q.began-planned > freshPlan && ctx.Err() == nil { // it grew old in the queue
			return nil
		}
		if err != nil || len(spans) > 0 && x.q.gw.rt.Now()-planned > freshPlan {
			return err
		}
	}
	x.derived.left, x.derived.from = later, x.q.scope.Start
	return nil
}

// exportPages emits a page of the first span, or several short spans whole, in one round. It returns what is left.
func (x *exporter) exportPages(ctx context.Context, plan *scanning, spans []*scan.Span) ([]*scan.Span, error) {
	n, points := 1, min(spans[0].Most(), x.batchPoints)
	for ; n < len(spans) && points+spans[n].Most() <= x.batchPoints; n++ {
		points += spans[n].Most()
	}
	steps, results := wholePass(spans[:n]), make([]*wire.Scanned, n)
	bytes := stitch.PointBytes*points + wire.SeriesBytes
	cost := admission.Cost{Cores: requestTime + time.Duration(points)*pointTime, Bytes: 2 * bytes}
	for i := range steps {
		steps[i].Count, cost.Cores = x.batchPoints, cost.Cores+wire.WorkTime(steps[i].Work)
	}
	err := x.inTurn(ctx, cost, func(ctx context.Context) error {
		if err := plan.carry(ctx, spans[:n]); err != nil {
			return err
		}
		return plan.run(ctx, &wire.ScanRequest{Op: wire.ScanPage}, steps, keepIn(results))
	})
	if err != nil {
		return nil, err
	}
	defer x.q.handOver(bytes, encodingTime(int(points)/8))()
	for _, page := range results {
		if err = x.emitPage(spans[0], page); err != nil || page.More {
			break
		}
		spans = spans[1:]
	}
	x.q.tellUsed()
	wire.Recycle(x.q.replies)
	x.q.replies = nil
	return spans, err
}

// emitPage leaves of the span what follows the page.
func (x *exporter) emitPage(span *scan.Span, page *wire.Scanned) error {
	packed, _, err := compact.CutPoints(page.Data)
	if err != nil {
		return err
	}
	t, v := packed.AppendTo(nil, nil, compact.Origin(span.First))
	for from := 0; from < len(t) && err == nil; from += pagePoints {
		to := min(from+pagePoints, len(t))
		err = x.emit(span.Line.Series, t[from:to], v[from:to])
	}
	d := &x.derived
	if d.left = d.left[slices.Index(d.left, span.Line):]; !page.More {
		d.reach(span.Last)
		return err
	}
	for i, c := range page.Carried {
		span.Carried[i] = c.Derive()
	}
	span.First, d.from = page.Next, page.Next
	return err
}
