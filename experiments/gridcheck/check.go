package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// mismatch says how an answer differs from the reference.
type mismatch string

func (m mismatch) Error() string { return string(m) }

// raw returns the points of a series in a range, at a snapshot.
func (u *user) raw(ctx context.Context, s client.Series, start, end int64, snapshot string) (t []int64, v []float64, _ error) {
	x, err := u.Export(ctx, client.Scope{Series: []client.Series{s}, Start: client.Nanos(start), End: client.Nanos(end), Snapshot: snapshot})
	if err != nil {
		return nil, nil, err
	}
	defer x.Close()
	for {
		p, err := x.Next()
		if errors.Is(err, io.EOF) {
			return t, v, nil
		}
		if err != nil {
			return nil, nil, err
		}
		t, v = append(t, p.T...), append(v, p.V...)
	}
}

func (u *user) checkChart(ctx context.Context, req *client.ChartRequest, got *client.Chart, s client.Series) error {
	t, v, err := u.raw(ctx, s, got.Start, got.End, got.Snapshot)
	if err != nil {
		return err
	}
	line := got.Lines[slices.IndexFunc(got.Lines, func(l client.Line) bool { return l.String() == s.String() })]
	wantT, wantV := reference.OnGrid(chart.Method(req.Method), t, v, chart.Grid{Start: got.Start, End: got.End, Step: got.Step}, req.Points)
	if line.RawPoints != int64(len(t)) || !awkward.Same(line.T, line.V, wantT, wantV) {
		return mismatch(fmt.Sprintf("got %d picks of %d points, want %d of %d", len(line.T), line.RawPoints, len(wantT), len(t)))
	}
	if req.Gaps == 0 {
		return nil
	}
	want := reference.Gaps(t, v, got.Start, got.End, int64(req.Gaps))
	if !slices.EqualFunc(line.Gaps, want, func(a client.Gap, b chart.Gap) bool {
		return a == client.Gap{T: [2]int64{b.BeforeT, b.AfterT}, V: [2]float64{b.BeforeV, b.AfterV}}
	}) {
		return mismatch(fmt.Sprintf("got the gaps %v, want %v", line.Gaps, want))
	}
	return nil
}

// checkAggregate is for a scope of one series.
func (u *user) checkAggregate(ctx context.Context, scope client.Scope, every time.Duration) error {
	answer, err := u.Aggregate(ctx, &client.AggregateRequest{Scope: scope, Every: every, Functions: []client.Function{client.Count, client.Sum, client.Min, client.Last}})
	if err != nil {
		return err
	}
	t, v, err := u.raw(ctx, scope.Series[0], answer.Start, answer.End, answer.Snapshot)
	if err != nil {
		return err
	}
	got, want := answer.Series[0], reference.Aggregate(t, v, answer.Start, answer.End, int64(every))
	if len(got.T) != len(want) {
		return mismatch(fmt.Sprintf("got %d windows, want %d", len(got.T), len(want)))
	}
	for i, w := range want {
		if got.T[i] != w.T || got.Count[i] != w.Count || got.Sum[i] != w.Results[chart.Sum].V ||
			w.Results[chart.Min] != (chart.Point{T: got.MinT[i], V: got.Min[i]}) || w.Results[chart.Last] != (chart.Point{T: got.LastT[i], V: got.Last[i]}) {
			return mismatch(fmt.Sprintf("window %d of %v: want %+v", i, every, w))
		}
	}
	return nil
}
