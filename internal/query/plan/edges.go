package plan

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// fitToRange turns lines that the grid drew for a wider range into lines of the range that was asked for. It drops the picks
// outside it, and adds those that the wider range passed over: the first and last point, and by M4 those of the two columns that it cuts.
func (s *Session) fitToRange(ctx context.Context, req *chart.Request, lines []chart.Line) error {
	drawn := req.Drawn()
	if len(lines) == 0 || drawn.Start == req.Start && drawn.End == req.End {
		return nil
	}
	spans, functions := [][2]int64{{req.Start, req.End}}, chart.SetOf(chart.First, chart.Last)
	if req.Method == chart.M4 {
		spans, functions = cutColumns(req.Start, req.End, drawn.Step), functions|chart.SetOf(chart.Min, chart.Max)
	}
	picks := map[series.Series][]fold.Value{}
	for _, span := range spans {
		ask := &fold.Request{Scope: req.Scope, Spec: fold.Spec{Reducers: fold.ReducersOf(functions), Apart: true}}
		ask.Start, ask.End = span[0], span[1]
		rows, err := s.store.fold(ctx, ask)
		if err != nil {
			return err
		}
		for _, row := range rows {
			picks[row.Series] = append(picks[row.Series], slices.Concat(row.Columns...)...)
		}
	}
	for i := range lines {
		line := &lines[i]
		for _, pick := range picks[line.Series] {
			if at, has := slices.BinarySearch(line.T, pick.T); !has {
				line.T, line.V = slices.Insert(line.T, at, pick.T), slices.Insert(line.V, at, pick.V)
			}
		}
		clip(line, req.Start, req.End)
	}
	return nil
}

// cutColumns returns the parts of [start, end) that lie in steps which it does not hold whole.
func cutColumns(start, end int64, step uint64) (spans [][2]int64) {
	head, tail := (step-chart.Past(start, step))%step, chart.Past(end, step)
	if head >= uint64(end-start) || tail >= uint64(end-start) {
		return [][2]int64{{start, end}}
	}
	if head > 0 {
		spans = append(spans, [2]int64{start, start + int64(head)})
	}
	if tail > 0 {
		spans = append(spans, [2]int64{end - int64(tail), end})
	}
	return spans
}

// clip keeps a line's picks in [start, end), and the gaps between those.
func clip(line *chart.Line, start, end int64) {
	from, _ := slices.BinarySearch(line.T, start)
	to, _ := slices.BinarySearch(line.T, end)
	line.T, line.V = line.T[from:to], line.V[from:to]
	line.Gaps = slices.DeleteFunc(line.Gaps, func(g chart.Gap) bool {
		return from == to || g.BeforeT < line.T[0] || g.AfterT > line.T[len(line.T)-1]
	})
}
