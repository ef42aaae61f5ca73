package rules

import (
	"context"
	"errors"
	"io"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	insertPoints     = 128 << 10 // in one write
	replaceStepBytes = 16 << 20
)

// writing runs a write within the leader's lease, and notes if its outcome is unknown.
func (r *round) writing(ctx context.Context, write func(context.Context) error) error {
	left := r.group.lease()
	if left <= 0 {
		return errors.New("its group takes no writes")
	}
	ctx, cancel := r.Runtime.WithTimeout(home.WithResults(access.With(ctx, access.Unlimited), r.room()), left)
	defer cancel()
	err := write(ctx)
	r.unsure = r.unsure || err != nil && !errors.Is(err, chart.ErrChanged)
	return err
}

// insert writes points, and reports whether any time had another value. Those that their own retention refuses are lost.
func (r *round) insert(ctx context.Context, results []result) (conflicts bool, _ error) {
	for len(results) > 0 {
		b, points, all := new(batch.Builder), 0, results
		var (
			device series.Device
			id     batch.DeviceID
		)
		for ; len(results) > 0 && points < insertPoints; results = results[1:] {
			res := &results[0]
			if len(res.points) == 0 {
				continue
			}
			if points == 0 || res.series.Device != device {
				device, id = res.series.Device, b.Device([]byte(res.series.Device))
				b.BeginLine(id, 0)
			}
			name := b.Name([]byte(res.series.Name))
			for _, p := range res.points {
				b.Add(name, p.T, p.V)
			}
			points += len(res.points)
		}
		if points == 0 {
			break
		}
		var outcomes []batch.Outcome
		parts := b.SplitBy(r.Control.WriteHomes())
		err := r.writing(ctx, func(ctx context.Context) (err error) {
			outcomes, err = r.Writer.WriteAs(ctx, state.ResultsWriter, parts)
			return err
		})
		if err == nil {
			err = r.lose(ctx, tooOld(b, parts, outcomes))
		}
		if err != nil {
			return false, err
		}
		for _, o := range outcomes {
			conflicts = conflicts || len(o.Conflicts) > 0
		}
		r.rejectUnplaced(all[:len(all)-len(results)], b, parts, outcomes)
	}
	return conflicts, nil
}

// replace gives some series the points of their results within a span, unless they have changed since a snapshot.
func (r *round) replace(ctx context.Context, results []result, span rule.Span, snapshot string) error {
	if len(results) == 0 {
		return nil
	}
	next := func() (*chart.Line, series.Type, error) {
		if len(results) == 0 {
			return nil, 0, io.EOF
		}
		row := &chart.Line{Series: results[0].series}
		for _, p := range results[0].points {
			if span.From <= p.T && p.T < span.To {
				row.T, row.V = append(row.T, p.T), append(row.V, p.V)
			}
		}
		results = results[1:]
		return row, series.Float, nil
	}
	return r.writing(ctx, func(ctx context.Context) error {
		_, err := r.Replace(ctx, &chart.Replacement{Next: next, Range: &chart.Range{Start: span.From, End: span.To}, UnchangedSince: snapshot}, replaceStepBytes)
		return err
	})
}
