package plan

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
)

const (
	// fieldTag tells apart the tables of a statement that selects several fields.
	fieldTag = "_field"
	// Usage tells how to ask for a sample.
	Usage = `write SELECT lttb_grid("field", 1500), or likewise m4_grid, lttb, lttb_time or m4`
)

// Sampler is what a sample's function asks of a chart.
type Sampler struct {
	Method chart.Method
	Grid   bool
}

// Sample is one item of a SELECT list of samples.
type Sample struct {
	Names   Filter
	Many    bool // Names is a pattern
	Column  string
	Formula formula.Formula // of the sample
	Sampler
	Points  int
	LongGap time.Duration // 0 to judge from the range and the data
}

// Samples returns a table for each group and each of some fields.
func (s *Session) Samples(ctx context.Context, sel Selection, fields []Sample, groups Grouping, how Layout) ([]Table, error) {
	var charts []grouped
	for i, f := range fields {
		lines, err := s.chart(ctx, sel, f, how.Fill.Option == FillNull)
		if err != nil {
			return nil, err
		}
		for _, line := range lines {
			charts = append(charts, grouped{Line: line, field: i})
		}
	}
	keys := groups.expand(charts)
	leftOut, err := s.limitGroups(ctx, how.Paging, sel, keys)
	if err != nil {
		return nil, err
	}
	charts = slices.DeleteFunc(charts, func(g grouped) bool { return leftOut(g.Series) })
	if err := s.spendTags(len(charts), len(keys)); err != nil {
		return nil, err
	}
	runs, err := split(charts, keys)
	if err != nil {
		return nil, err
	}
	var tables []Table
	for _, run := range runs {
		for _, g := range run {
			f := fields[g.field]
			t := Table{Name: g.measurement, Tags: g.tags, Columns: []string{"time", f.Column}, Zone: cmp.Or(how.Zone, time.UTC)}
			if f.Many || len(fields) > 1 {
				t.Tags[fieldTag] = g.Series.Name
			}
			times, values := withNulls(g.Line)
			if how.Descending {
				slices.Reverse(times)
				slices.Reverse(values)
			}
			t.T, t.Cells = Page(times, how.Paging.Offset, how.Paging.Limit), []Cells{{V: Page(values, how.Paging.Offset, how.Paging.Limit)}}
			if err := s.spendWork(len(t.T), f.Formula.Nanos()); err != nil {
				return nil, err
			}
			if len(t.T) > 0 {
				t.Cells[0] = evaluate(f.Formula, t.Cells, len(t.T))
				tables = append(tables, t)
			}
		}
	}
	return tables, nil
}

// chart returns one field's lines, with only the gaps that should break them.
func (s *Session) chart(ctx context.Context, sel Selection, f Sample, nulls bool) ([]chart.Line, error) {
	if f.Method != chart.LTTB {
		if sel.Start == math.MinInt64 {
			return nil, refuse("every sample but lttb divides a time range, and so needs its start: add WHERE time >= now() - 1h, or $timeFilter")
		}
		if sel.End == math.MaxInt64 {
			sel.End = s.Now.UnixNano() + 1
		}
	}
	sel.Labels = sel.Labels.And(f.Names)
	scope, err := s.scope(sel)
	if scope == nil {
		return nil, err
	}
	req := &chart.Request{Scope: *scope, Method: f.Method, Points: f.Points, Grid: f.Grid}
	if nulls {
		req.GapNanos = cmp.Or(int64(f.LongGap), visibleGap(*req, s.Now))
	}
	lines, err := s.store.lines(ctx, req)
	if err != nil {
		return nil, err
	}
	for i := 0; i < len(lines) && f.LongGap == 0; i++ {
		lines[i].KeepOutages(req.GapNanos)
	}
	if err := s.fitToRange(ctx, req, lines); err != nil {
		return nil, err
	}
	lines = slices.DeleteFunc(lines, func(l chart.Line) bool { return len(l.T) == 0 })
	return lines, s.spendPicks(lines)
}
