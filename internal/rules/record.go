package rules

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// A replacement also clashes with a seal or a merge of the points that were read for it.
const recordTries = 4

// result is the points that a series should have in the span of the job that they come from.
type result struct {
	series   series.Series
	source   job
	points   []chart.Point
	episodes []rule.Span // in which an alert's condition holds, even if too briefly
	failing  times       // in which it is false
	adopts   bool        // see adopt.go
	compares bool        // it adds no silence that is not stored
	isCutOff bool        // its first point ends an open alert's episode, if that is still stored or has expired
	finality
}

// record makes the stored points equal to some results, but for those that are final or not the rule's. It only writes what differs.
func (r *round) record(ctx context.Context, results []result) error {
	return r.store(ctx, results, false)
}

// store is the one way in which statistics and episodes change. If none is likely to be stored yet, it does not look first.
func (r *round) store(ctx context.Context, results []result, areNew bool) error {
	results, err := r.findFinal(ctx, r.own(results))
	if err != nil {
		return err
	}
	if err := r.awaitReaders(ctx, results); err != nil {
		return err
	}
	if err := r.leaveOutFinal(ctx, results); err != nil {
		return err
	}
	results = slices.DeleteFunc(results, func(res result) bool { return res.open().Empty() })
	if areNew {
		if conflicts, err := r.insert(ctx, results); err != nil || !conflicts {
			return err
		}
	}
	for some := range slices.Chunk(results, namesAtOnce) {
		if err := r.recordInHalves(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

// open returns the part of a result's span from the first time that is not final to the last.
func (res *result) open() rule.Span { return res.final.trim(res.source.Span) }

// recordInHalves divides results whose stored points are over the budget of a request.
func (r *round) recordInHalves(ctx context.Context, results []result) error {
	err := r.recordSome(ctx, results)
	for try := 1; try < recordTries && errors.Is(err, chart.ErrChanged); try++ {
		err = r.recordSome(ctx, results)
	}
	if !cluster.Is(err, cluster.OverBudget) {
		return err
	}
	earlier, later := results[:len(results)/2], results[len(results)/2:]
	if all := results[0].open(); len(results) == 1 {
		middle := all.From + int64(all.Length()/2)
		if middle == all.From {
			return err
		}
		earlier, later = []result{results[0].within(rule.Span{From: all.From, To: middle})}, []result{results[0].within(rule.Span{From: middle, To: all.To})}
	}
	if err := r.recordInHalves(ctx, earlier); err != nil {
		return err
	}
	return r.recordInHalves(ctx, later)
}

func (res result) within(span rule.Span) result {
	res.source.Span, res.points = span, pointsIn(res.points, span)
	return res
}

func (r *round) recordSome(ctx context.Context, results []result) error {
	all, names := rule.Span{}, make([]series.Series, len(results))
	for i := range results {
		all, names[i] = all.Join(results[i].open()), results[i].series
	}
	stored, snapshot, err := r.readStored(ctx, names, all)
	if err != nil {
		return err
	}
	before, err := r.episodesBefore(ctx, results, all.From)
	if err != nil {
		return err
	}
	if results, err = r.findOrphans(ctx, results, stored, before); err != nil {
		return err
	}
	if err := r.findSent(ctx, results, stored); err != nil {
		return err
	}
	if err := r.adoptStatistics(ctx, results, stored); err != nil {
		return err
	}
	var added, changed []result
	var changes rule.Span
	for _, res := range results {
		old := stored[res.series]
		res.points = r.withStoredSilences(&res, old, before[res.series])
		res.points = res.merged(old, before[res.series])
		missing, wrong := compare(old, res.points)
		if !wrong.Empty() && r.Alert != nil && len(missing) > 0 { // a start that moves does so at once
			wrong, missing = wrong.Hull(rule.Including(missing[0].T, missing[len(missing)-1].T)), nil
		}
		if !wrong.Empty() {
			changed, changes = append(changed, res), changes.Join(wrong)
		}
		if res.points = missing; len(missing) > 0 {
			added = append(added, res)
		}
	}
	if err := r.noteErased(ctx, changed, stored); err != nil {
		return err
	}
	if err := r.replace(ctx, changed, changes, snapshot); err != nil {
		return err
	}
	conflicts, err := r.insert(ctx, added) // which tells of those that are too old, as a replacement does not
	if err == nil && conflicts {
		return errRival
	}
	return err
}

var errRival = errors.New("others have changed the points that it stores")

// readStored returns the points that some results' series have in a span.
func (r *round) readStored(ctx context.Context, names []series.Series, span rule.Span) (_ map[series.Series][]chart.Point, snapshot string, _ error) {
	req := &chart.AggregateRequest{Scope: r.scope(span), Aggregation: chart.Aggregation{Windows: chart.Windows{Every: 1}, Functions: chart.SetOf(chart.First)}}
	req.Exact = names
	answer, err := r.Query.Aggregate(access.With(ctx, access.Unlimited), req)
	if err != nil {
		return nil, "", err
	}
	defer answer.Release()
	stored, points := map[series.Series][]chart.Point{}, make([]chart.Point, len(answer.T))
	for i, t := range answer.T {
		points[i] = chart.Point{T: t, V: answer.Values[chart.First][i]}
	}
	for _, row := range answer.Rows {
		if row.From < row.To {
			stored[row.Series] = points[row.From:row.To]
		}
	}
	return stored, answer.Snapshot, nil
}

// compare returns the wanted points whose times are free, and a span that has all stored points which must go.
func compare(stored, wanted []chart.Point) (missing []chart.Point, wrong rule.Span) {
	for _, p := range stored {
		for ; len(wanted) > 0 && wanted[0].T < p.T; wanted = wanted[1:] {
			missing = append(missing, wanted[0])
		}
		isRight := false
		if len(wanted) > 0 && wanted[0].T == p.T {
			isRight, wanted = math.Float64bits(wanted[0].V) == math.Float64bits(p.V), wanted[1:]
		}
		if !isRight && wrong.Empty() {
			wrong = rule.Including(p.T, p.T)
		} else if !isRight {
			wrong.To = p.T + 1
		}
	}
	return append(missing, wanted...), wrong
}
