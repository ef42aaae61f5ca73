package influxql

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	// fieldTag tells apart the tables of a statement that selects several fields.
	fieldTag = "_field"
	usage    = `write SELECT lttb_grid("field", 1500), or likewise m4_grid, lttb, lttb_time or m4`
)

// sampler is what a sample's function asks of a chart.
type sampler struct {
	method chart.Method
	grid   bool
}

var samplers = map[string]sampler{
	"lttb": {chart.LTTB, false}, "lttb_time": {chart.LTTBTime, false}, "m4": {chart.M4, false},
	"lttb_grid": {chart.LTTBTime, true}, "m4_grid": {chart.M4, true},
}

// field is one item of a SELECT list of samples.
type field struct {
	names   filter
	many    bool // names is a pattern
	column  string
	formula formula.Formula // of the sample
	sampler
	points  int
	longGap time.Duration // 0 to judge from the range and the data
}

func parseField(f *ql.Field) (field, error) {
	var call *ql.Call
	t, err := compile(f.Expr, func(e ql.Expr) (term, error) {
		one, ok := e.(*ql.Call)
		if !ok || call != nil && call.String() != one.String() {
			return term{}, refuse("SELECT %.200s is not supported: arithmetic takes one sample and numbers, since samples differ in their times; %s", f.Expr.String(), usage)
		}
		call = one
		return inputTerm(0, false), nil
	})
	if err != nil || call == nil {
		return field{}, cmp.Or(err, refuse("SELECT %.200s names no field", f.Expr.String()))
	}
	out := field{column: f.Name(), formula: t.Formula, sampler: samplers[call.Name], points: chart.DefaultPoints}
	if out.method == "" {
		return out, refuse("%s() is not supported beside a sample: %s", call.Name, usage)
	}
	if len(call.Args) == 0 || len(call.Args) > 3 {
		return out, refuse("%s takes a field, and optionally a number of points and a gap length: %s", call.Name, usage)
	}
	if len(call.Args) > 1 {
		points, ok := call.Args[1].(*ql.IntegerLiteral)
		if !ok || points.Val < 1 || points.Val > math.MaxInt32 {
			return out, refuse("the second argument of %s must be a positive whole number of points", call.Name)
		}
		out.points = int(points.Val)
	}
	if len(call.Args) > 2 {
		gap, ok := call.Args[2].(*ql.DurationLiteral)
		if !ok || gap.Val <= 0 {
			return out, refuse("the third argument of %s must be a positive duration, such as 10m", call.Name)
		}
		out.longGap = gap.Val
	}
	out.names, out.many, err = fieldNames(call.Args[0])
	return out, err
}

func fieldNames(e ql.Expr) (names filter, many bool, err error) {
	switch e := e.(type) {
	case *ql.VarRef:
		if e.Type == ql.Unknown || e.Type == ql.AnyField || e.Type == ql.Float {
			return matcher(series.NameLabel, "=", e.Val), false, nil
		}
	case *ql.RegexLiteral:
		return matcher(series.NameLabel, "=~", unanchored(e.Val)), true, nil
	case *ql.Wildcard:
		if e.Type != ql.TAG {
			return everything, true, nil
		}
	}
	return nil, false, refuse("%.200s is not the name of a field: %s", e.String(), usage)
}

func parseSelect(st *ql.SelectStatement) ([]field, grouping, error) {
	if st.Fill != ql.NullFill && st.Fill != ql.NoFill {
		return nil, grouping{}, refuse("a sample takes only fill(null) and fill(none), because it has only stored points")
	}
	var fields []field
	for _, item := range st.Fields {
		f, err := parseField(item)
		if err != nil {
			return nil, grouping{}, err
		}
		fields = append(fields, f)
	}
	groups, err := parseGrouping(st.Dimensions)
	return fields, groups, err
}

func (s *session) selectPoints(ctx context.Context, st *ql.SelectStatement) ([]table, error) {
	if err := useOwnZones(st); err != nil {
		return nil, err
	}
	var from *subquery
	inner, err := takeSubquery(st)
	if inner != nil {
		from, err = s.planSubquery(ctx, inner, st)
	}
	if err != nil {
		return nil, err
	}
	sel, err := s.chooseFor(ctx, st, from)
	if err != nil {
		return nil, err
	}
	tables, err := s.selectChosen(ctx, st, sel)
	if err != nil {
		return nil, err
	}
	return tables, s.checkTexts(ctx, st, sel, tables)
}

func (s *session) selectChosen(ctx context.Context, st *ql.SelectStatement, sel selection) ([]table, error) {
	if slices.ContainsFunc(st.Fields, isSample) {
		return s.selectSamples(ctx, st, sel)
	}
	q, err := s.planTables(ctx, st, sel, interval{})
	if err != nil {
		return nil, err
	}
	if sel.from != nil {
		sel.from.markRowsFor(q.list)
	}
	return q.run(ctx)
}

func (s *session) chooseFor(ctx context.Context, st *ql.SelectStatement, from *subquery) (selection, error) {
	if st.Target != nil {
		return selection{}, refuse("SELECT INTO is not supported")
	}
	if err := checkShape(st); err != nil {
		return selection{}, err
	}
	return s.choose(ctx, clauses{policy: policyChoice{name: s.policy}, from: st.Sources, subquery: from, where: st.Condition, zone: st.Location})
}

func isSample(f *ql.Field) (found bool) {
	ql.WalkFunc(f.Expr, func(n ql.Node) {
		if call, ok := n.(*ql.Call); ok && samplers[call.Name].method != "" {
			found = true
		}
	})
	return found
}

func (s *session) selectSamples(ctx context.Context, st *ql.SelectStatement, sel selection) ([]table, error) {
	if len(sel.where.formula) > 0 {
		return nil, refuse("conditions on values are not supported with a sample, which is of all points: use an aggregate such as max(), with GROUP BY time()")
	}
	fields, groups, err := parseSelect(st)
	if err != nil {
		return nil, err
	}
	var charts []grouped
	for i, f := range fields {
		lines, err := s.chart(ctx, sel, f, st.Fill == ql.NullFill)
		if err != nil {
			return nil, err
		}
		for _, line := range lines {
			charts = append(charts, grouped{Line: line, field: i})
		}
	}
	keys := groups.expand(charts)
	leftOut, err := s.limitGroups(ctx, st, sel, keys)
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
	var tables []table
	for _, run := range runs {
		for _, g := range run {
			f := fields[g.field]
			t := table{Name: g.measurement, Tags: g.tags, Columns: []string{"time", f.column}, zone: cmp.Or(st.Location, time.UTC)}
			if f.many || len(fields) > 1 {
				t.Tags[fieldTag] = g.Series.Name
			}
			times, values := withNulls(g.Line)
			if !st.TimeAscending() {
				slices.Reverse(times)
				slices.Reverse(values)
			}
			t.t, t.cells = page(times, st.Offset, st.Limit), []cells{{v: page(values, st.Offset, st.Limit)}}
			if err := s.spendWork(len(t.t), f.formula.Nanos()); err != nil {
				return nil, err
			}
			if len(t.t) > 0 {
				t.cells[0] = evaluate(f.formula, t.cells, len(t.t))
				tables = append(tables, t)
			}
		}
	}
	return tables, nil
}

// chart returns one field's lines, with only the gaps that should break them.
func (s *session) chart(ctx context.Context, sel selection, f field, nulls bool) ([]chart.Line, error) {
	if f.method != chart.LTTB {
		if sel.start == math.MinInt64 {
			return nil, refuse("every sample but lttb divides a time range, and so needs its start: add WHERE time >= now() - 1h, or $timeFilter")
		}
		if sel.end == math.MaxInt64 {
			sel.end = s.now.UnixNano() + 1
		}
	}
	sel.labels = sel.labels.and(f.names)
	scope, err := s.scope(sel)
	if scope == nil {
		return nil, err
	}
	req := &chart.Request{Scope: *scope, Method: f.method, Points: f.points, Grid: f.grid}
	if nulls {
		req.GapNanos = cmp.Or(int64(f.longGap), visibleGap(*req, s.now))
	}
	lines, err := s.store.lines(ctx, req)
	if err != nil {
		return nil, err
	}
	for i := 0; i < len(lines) && f.longGap == 0; i++ {
		lines[i].KeepOutages(req.GapNanos)
	}
	if err := s.fitToRange(ctx, req, lines); err != nil {
		return nil, err
	}
	lines = slices.DeleteFunc(lines, func(l chart.Line) bool { return len(l.T) == 0 })
	return lines, s.spendPicks(lines)
}
