package rules

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// A replacement also clashes with a seal or a merge of the points that were read for it.
const recordTries = 4

// result is the points that a series should have in the span of the job that they come from.
type result struct {
	series series.Series
	source job
	points []chart.Point
}

// record makes the stored points equal to some results, but leaves those that rest on expired points. It only writes what differs.
func (r *round) record(ctx context.Context, results []result) error {
	return halving(results, func(results []result) error {
		for some := range slices.Chunk(results, namesAtOnce) {
			err := r.recordSome(ctx, some)
			for try := 1; try < recordTries && errors.Is(err, chart.ErrChanged); try++ {
				err = r.recordSome(ctx, some)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *round) recordSome(ctx context.Context, results []result) error {
	stored, snapshot, err := r.readStored(ctx, results)
	if err != nil {
		return err
	}
	var added, changed []result
	var changes rule.Span
	for _, res := range results {
		old := stored[res.series]
		if len(old) > 0 {
			res.points = merged(old, res.points, res.source.Span, r.intactFrom(res.source))
		}
		switch missing, wrong := compare(old, res.points); {
		case wrong.Empty() && len(missing) > 0:
			added = append(added, result{series: res.series, points: missing})
		case !wrong.Empty():
			if len(missing) > 0 {
				wrong = wrong.Hull(rule.Including(missing[0].T, missing[len(missing)-1].T))
			}
			if len(changed) == 0 {
				changes = wrong
			}
			changed, changes = append(changed, res), changes.Hull(wrong)
		}
	}
	if conflicts, err := r.insert(ctx, added); err != nil {
		return err
	} else if conflicts {
		return errRival
	}
	return r.replace(ctx, changed, changes, snapshot)
}

var errRival = errors.New("others have changed the points that it stores")

// readStored returns the points that the series of some results have in all their spans.
func (r *round) readStored(ctx context.Context, results []result) (_ map[series.Series][]chart.Point, snapshot string, _ error) {
	all, names := results[0].source.Span, make([]series.Series, len(results))
	for i, res := range results {
		all, names[i] = all.Hull(res.source.Span), res.series
	}
	req := &chart.AggregateRequest{Scope: r.scope(all), Aggregation: chart.Aggregation{Windows: chart.Windows{Every: 1}, Functions: chart.SetOf(chart.First)}}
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

// intactFrom returns the time from which a job's results rest on no point that has expired.
func (r *round) intactFrom(j job) int64 {
	from := int64(math.MinInt64)
	for _, name := range j.names {
		from = max(from, r.group.State.IntactFrom(series.Series{Name: name, Device: j.device}, r.spec.Every))
	}
	if r.Alert != nil && from > math.MinInt64 {
		return rule.Shift(from, r.Alert.For)
	}
	return from
}

// merged returns the points that a series should have: the new ones in a span, and the old ones elsewhere. Old ones before some
// time are final, and new ones only fill the gaps there.
func merged(old, points []chart.Point, span rule.Span, intactFrom int64) (all []chart.Point) {
	for _, p := range old {
		for ; len(points) > 0 && points[0].T < p.T; points = points[1:] {
			all = append(all, points[0])
		}
		if p.T < max(span.From, intactFrom) || p.T >= span.To {
			if all = append(all, p); len(points) > 0 && points[0].T == p.T {
				points = points[1:]
			}
		}
	}
	return append(all, points...)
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
