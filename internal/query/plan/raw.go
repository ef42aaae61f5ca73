package plan

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

const (
	// maxRawPoints is the most points of one series that a SELECT without a function reads as a chart.
	maxRawPoints = 10_000
	// maxRawLimit is the most rows that LIMIT and OFFSET may reach by charts of a longer series.
	maxRawLimit = maxRawPoints / 4
)

func (s *Session) selectRaw(ctx context.Context, q *Statement) ([]Table, error) {
	if q.Interval.Every > 0 && !q.Interval.Inherited {
		return nil, refuse(`GROUP BY time() needs an aggregate, such as mean("field")`)
	}
	if q.Fill.Option != FillNull && q.Fill.Option != FillNone {
		return nil, refuse(`fill() needs an aggregate, such as mean("field")`)
	}
	var names []string
	for _, in := range q.List.Inputs {
		if !in.Tag {
			names = append(names, in.Name)
		}
	}
	if sub := q.Sel.Over; sub != nil && sub.Mark != "" { // its rows exist whichever columns are chosen
		names = append(names, sub.Mark)
	}
	if len(names) == 0 {
		return nil, nil
	}
	read := s.rawLines
	if q.Paging.Limit == 1 && q.Paging.Offset == 0 || q.outer != nil || q.Sel.Over != nil || len(q.Sel.Where.Formula) > 0 ||
		slices.ContainsFunc(names, series.IsText[string]) {
		read = s.foldedLines
	}
	lines, err := read(ctx, q, names)
	if err != nil {
		return nil, err
	}
	all := groups[chart.Line]{}
	for _, line := range lines {
		g, err := all.of(q, line.Series)
		if err != nil {
			return nil, err
		}
		if g != nil {
			g.members = append(g.members, line)
		}
	}
	return all.tables(q, q.join)
}

// foldedLines returns the points of each series that meet the condition, as far as LIMIT can reach.
func (s *Session) foldedLines(ctx context.Context, q *Statement, names []string) ([]chart.Line, error) {
	r, end := AllPoints, chart.First
	if q.Descending {
		r.Op, end = fold.Latest, chart.Last
	}
	if q.Paging.Limit > 0 {
		r.Arg = min(r.Arg, float64(q.Paging.Limit)+float64(q.Paging.Offset))
	}
	if r.Arg == 1 {
		r = fold.ReducersOf(chart.SetOf(end))[0]
	}
	rows, err := s.fold(ctx, q.Sel, names, fold.Spec{Reducers: []fold.Reducer{r}, Apart: true})
	lines := make([]chart.Line, len(rows))
	for i, row := range rows {
		l := &lines[i]
		l.Series = row.Series
		for _, v := range row.Columns[0] {
			l.T, l.V = append(l.T, v.T), append(l.V, v.V)
		}
	}
	return lines, err
}

// rawLines returns at least the points of each series that LIMIT can reach.
func (s *Session) rawLines(ctx context.Context, q *Statement, names []string) ([]chart.Line, error) {
	sel := q.Sel
	sel.Labels = sel.Labels.And(OneOf(names))
	scope, err := s.scope(sel)
	if scope == nil {
		return nil, err
	}
	reach, points := 0, maxRawPoints
	if q.Paging.Limit > 0 && q.Paging.Limit <= maxRawLimit && q.Paging.Offset <= maxRawLimit-q.Paging.Limit {
		reach = q.Paging.Limit + q.Paging.Offset
		points = min(max(64*reach, 512), maxRawPoints)
	}
	lines, err := s.store.lines(ctx, &chart.Request{Scope: *scope, Method: chart.LTTB, Points: points})
	if err != nil {
		return nil, err
	}
	lines = slices.DeleteFunc(lines, func(l chart.Line) bool { return q.leftOut(l.Series) })
	for i := range lines {
		line, narrow := &lines[i], *scope
		if line.RawPoints > int64(points) && reach == 0 {
			return s.longLines(ctx, q, names, lines)
		}
		// A sample's picks are stored points, so the range can close in on the last or first of them.
		narrow.Selectors, narrow.Exact = nil, []series.Series{line.Series}
		for line.RawPoints > int64(points) {
			if q.Descending {
				narrow.Start = line.T[len(line.T)-reach]
			} else {
				narrow.End = line.T[reach-1] + 1
			}
			closer, err := s.store.lines(ctx, &chart.Request{Scope: narrow, Method: chart.LTTB, Points: points})
			if err != nil {
				return nil, err
			}
			if len(closer) == 0 { // it was unavailable, which the reader has noted
				return nil, nil
			}
			*line = closer[0]
		}
	}
	return lines, nil
}

// longLines is rawLines for series that have more points than their samples.
func (s *Session) longLines(ctx context.Context, q *Statement, names []string, samples []chart.Line) ([]chart.Line, error) {
	var points int64
	for i := range samples {
		points += samples[i].RawPoints
	}
	if q.Paging.Limit == 0 && points > maxCells {
		return nil, refuse("the series have %d points in this range, and the limit without a function is %d: add a LIMIT, "+
			"read /api/v1/table/export.csv, use an aggregate, or %s", points, maxCells, Usage)
	}
	return s.foldedLines(ctx, q, names)
}

// join returns a row for each time at which a device of the group has a point.
func (q *Statement) join(group []chart.Line) (f frame, err error) {
	type row struct {
		t      int64
		device int // the first of its lines
	}
	slices.SortStableFunc(group, func(a, b chart.Line) int {
		return series.Compare(series.Series{Device: a.Series.Device}, series.Series{Device: b.Series.Device})
	})
	order := func(a, b row) int {
		if q.Descending {
			a, b = b, a
		}
		return cmp.Or(cmp.Compare(a.t, b.t), cmp.Compare(a.device, b.device))
	}
	var rows []row
	devices := make([]int, len(group))
	for i, line := range group {
		devices[i], f.origins = i, append(f.origins, line.Series.Device)
		if i > 0 && line.Series.Device == group[i-1].Series.Device {
			devices[i] = devices[i-1]
		}
		for _, at := range line.T {
			rows = append(rows, row{at, devices[i]})
		}
	}
	slices.SortFunc(rows, order)
	rows = Page(slices.Compact(rows), q.Paging.Offset, q.Paging.Limit)
	if err := q.session.spend(len(rows), len(q.List.Inputs)); err != nil {
		return f, err
	}
	inputs, places := make([]Cells, len(q.List.Inputs)), map[string]int{}
	for i, in := range q.List.Inputs {
		if earlier, twice := places[in.Name]; twice && !in.Tag {
			inputs[i] = inputs[earlier]
			continue
		}
		if !in.Tag {
			inputs[i].V, places[in.Name] = nulls(len(rows)), i
			continue
		}
		for _, r := range rows {
			inputs[i].Text = append(inputs[i].Text, series.Value(group[r.device].Series.Device, in.Name))
		}
	}
	for i, line := range group {
		place, selected := places[line.Series.Name]
		for k := 0; selected && k < len(line.T); k++ {
			if r, ok := slices.BinarySearchFunc(rows, row{line.T[k], devices[i]}, order); ok {
				inputs[place].V[r] = line.V[k]
			}
		}
	}
	for _, r := range rows {
		f.t, f.devices = append(f.t, r.t), append(f.devices, r.device)
	}
	f.inputs = inputs
	return f, nil
}
