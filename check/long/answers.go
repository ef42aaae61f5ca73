package long

import (
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// Answer is what a read of the whole device gave. It returns how that differs from what a state gives, or nil.
type Answer func(State) error

// Chart judges a chart that was asked for over [start, end). The caller must not change it afterwards.
func Chart(req *client.ChartRequest, start, end int64, got *client.Chart) Answer {
	asked := chart.Request{Scope: chart.Scope{Start: start, End: end}, Method: chart.Method(req.Method), Points: req.Points, Grid: req.Grid}
	return func(s State) error {
		drawn := chart.Grid{Start: got.Start, End: got.End, Step: got.Step}
		if !req.Align && drawn != asked.Drawn() {
			return fmt.Errorf("its range is %+v, want %+v", drawn, asked.Drawn())
		}
		var want []client.Line
		for _, p := range s {
			t, v := reference.Clip(p.T, p.V, got.Start, got.End)
			line := client.Line{Series: p.Series, RawPoints: int64(len(t)), T: t, V: v}
			if req.Neighbours {
				before, after := reference.Neighbours(p.T, p.V, got.Start, got.End)
				line.Before, line.After = (*client.Point)(before), (*client.Point)(after)
			}
			if len(t) > 0 || line.Before != nil {
				want = append(want, line)
			}
		}
		// The outlines are cheap, and tell most states apart.
		if a, b := outlines(got.Lines), outlines(want); a != b {
			return fmt.Errorf("it has %s, want %s", a, b)
		}
		for i, raw := range want {
			line := got.Lines[i]
			t, v := reference.OnGrid(asked.Method, raw.T, raw.V, drawn, req.Points)
			if err := samePoints(client.Points{Series: line.Series, T: line.T, V: line.V}, client.Points{Series: raw.Series, T: t, V: v}); err != nil {
				return err
			}
			if a, b := fmt.Sprint(line.Gaps), fmt.Sprint(gapsOf(raw, req, got)); a != b {
				return fmt.Errorf("%s has the gaps %.300s, want %.300s", raw.Name, a, b)
			}
		}
		return nil
	}
}

func gapsOf(raw client.Line, req *client.ChartRequest, got *client.Chart) (gaps []client.Gap) {
	if req.Gaps == 0 {
		return nil
	}
	for _, g := range reference.Gaps(raw.T, raw.V, got.Start, got.End, int64(req.Gaps)) {
		gaps = append(gaps, client.Gap{T: [2]int64{g.BeforeT, g.AfterT}, V: [2]float64{g.BeforeV, g.AfterV}})
	}
	return gaps
}

func outlines(lines []client.Line) (text string) {
	for _, l := range lines {
		text += fmt.Sprintf("[%v: %d points, between %v and %v]", l.Series, l.RawPoints, l.Before, l.After)
	}
	return text
}

// Functions are those that Aggregates expects.
var Functions = []client.Function{client.Count, client.Sum, client.Mean, client.Min, client.Max, client.First, client.Last}

// Aggregates judges an aggregate.
func Aggregates(every int64, got *client.Aggregates) Answer {
	return func(s State) error {
		stored := s.Within(got.Start, got.End).Stored()
		if len(stored) != len(got.Series) {
			return fmt.Errorf("it has %d series, want %d", len(got.Series), len(stored))
		}
		for i, p := range stored {
			var table chart.Table
			for _, w := range reference.Aggregate(p.T, p.V, got.Start, got.End, every) {
				table.Append(chart.AllFunctions, &w)
			}
			v, t := table.Values, table.Times
			want := client.Windows{
				Series: p.Series, T: table.T, Count: table.Count, Sum: v[chart.Sum], Mean: v[chart.Mean], Min: v[chart.Min], MinT: t[chart.Min],
				Max: v[chart.Max], MaxT: t[chart.Max], First: v[chart.First], FirstT: t[chart.First], Last: v[chart.Last], LastT: t[chart.Last],
			}
			// Only this verb passes over the String method of the series.
			if a, b := fmt.Sprintf("%#v", got.Series[i]), fmt.Sprintf("%#v", want); a != b {
				return fmt.Errorf("it has %.600s, want %.600s", a, b)
			}
		}
		return nil
	}
}

// Raw judges an export of [start, end).
func Raw(start, end int64, got []client.Points) Answer {
	return func(s State) error {
		want := s.Within(start, end).Stored()
		if len(got) != len(want) {
			return fmt.Errorf("it has %d series, want %d", len(got), len(want))
		}
		for i := range got {
			if err := samePoints(got[i], want[i]); err != nil {
				return err
			}
		}
		return nil
	}
}

// Listed judges a look-up of [start, end).
func Listed(start, end int64, got []client.Series) Answer {
	return func(s State) error {
		var want []client.Series
		for _, p := range s.Within(start, end).Stored() {
			want = append(want, p.Series)
		}
		if !slices.EqualFunc(got, want, func(a, b client.Series) bool { return a.String() == b.String() }) {
			return fmt.Errorf("it lists %v, want %v", got, want)
		}
		return nil
	}
}

func samePoints(got, want client.Points) error {
	if got.String() != want.String() || len(got.T) != len(want.T) {
		return fmt.Errorf("%v has %d points, want %d of %v", got.Series, len(got.T), len(want.T), want.Series)
	}
	for i, t := range got.T {
		if t != want.T[i] || math.Float64bits(got.V[i]) != math.Float64bits(want.V[i]) {
			return fmt.Errorf("point %d of %s is %v at %d, want %v at %d", i, got.Name, got.V[i], t, want.V[i], want.T[i])
		}
	}
	return nil
}
