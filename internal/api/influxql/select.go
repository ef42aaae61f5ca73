package influxql

import (
	"cmp"
	"context"
	"math"
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
)

var samplers = map[string]plan.Sampler{
	"lttb": {Method: chart.LTTB}, "lttb_time": {Method: chart.LTTBTime}, "m4": {Method: chart.M4},
	"lttb_grid": {Method: chart.LTTBTime, Grid: true}, "m4_grid": {Method: chart.M4, Grid: true},
}

func parseField(f *ql.Field) (plan.Sample, error) {
	var call *ql.Call
	t, err := compile(f.Expr, func(e ql.Expr) (term, error) {
		one, ok := e.(*ql.Call)
		if !ok || call != nil && call.String() != one.String() {
			return term{}, refuse("SELECT %.200s is not supported: arithmetic takes one sample and numbers, since samples differ in their times; %s", f.Expr.String(), plan.Usage)
		}
		call = one
		return inputTerm(0, false), nil
	})
	if err != nil || call == nil {
		return plan.Sample{}, cmp.Or(err, refuse("SELECT %.200s names no field", f.Expr.String()))
	}
	out := plan.Sample{Column: f.Name(), Formula: t.Formula, Sampler: samplers[call.Name], Points: chart.DefaultPoints}
	if out.Method == "" {
		return out, refuse("%s() is not supported beside a sample: %s", call.Name, plan.Usage)
	}
	if len(call.Args) == 0 || len(call.Args) > 3 {
		return out, refuse("%s takes a field, and optionally a number of points and a gap length: %s", call.Name, plan.Usage)
	}
	if len(call.Args) > 1 {
		points, ok := call.Args[1].(*ql.IntegerLiteral)
		if !ok || points.Val < 1 || points.Val > math.MaxInt32 {
			return out, refuse("the second argument of %s must be a positive whole number of points", call.Name)
		}
		out.Points = int(points.Val)
	}
	if len(call.Args) > 2 {
		gap, ok := call.Args[2].(*ql.DurationLiteral)
		if !ok || gap.Val <= 0 {
			return out, refuse("the third argument of %s must be a positive duration, such as 10m", call.Name)
		}
		out.LongGap = gap.Val
	}
	out.Names, out.Many, err = fieldNames(call.Args[0])
	return out, err
}

func fieldNames(e ql.Expr) (names plan.Filter, many bool, err error) {
	switch e := e.(type) {
	case *ql.VarRef:
		if e.Type == ql.Unknown || e.Type == ql.AnyField || e.Type == ql.Float {
			return plan.Match(series.NameLabel, "=", e.Val), false, nil
		}
	case *ql.RegexLiteral:
		return plan.Match(series.NameLabel, "=~", unanchored(e.Val)), true, nil
	case *ql.Wildcard:
		if e.Type != ql.TAG {
			return plan.Everything, true, nil
		}
	}
	return nil, false, refuse("%.200s is not the name of a field: %s", e.String(), plan.Usage)
}

func parseSelect(st *ql.SelectStatement) ([]plan.Sample, plan.Grouping, error) {
	if st.Fill != ql.NullFill && st.Fill != ql.NoFill {
		return nil, plan.Grouping{}, refuse("a sample takes only fill(null) and fill(none), because it has only stored points")
	}
	var fields []plan.Sample
	for _, item := range st.Fields {
		f, err := parseField(item)
		if err != nil {
			return nil, plan.Grouping{}, err
		}
		fields = append(fields, f)
	}
	groups, err := parseGrouping(st.Dimensions)
	return fields, groups, err
}

// selectPoints first takes bare names for numbers and tags, which they usually are. Only if the answer leaves a doubt does it
// look for text by those names.
func (s *session) selectPoints(ctx context.Context, st *ql.SelectStatement) ([]plan.Table, error) {
	if err := useOwnZones(st); err != nil {
		return nil, err
	}
	tables, err := s.selectTyped(ctx, st.Clone())
	selected := mayMeanText(st, tables, err)
	if !selected && !testsForAnyText(st) {
		return tables, err
	}
	defer func() { s.textFields = nil }()
	if marked, failure := s.markText(ctx, st, selected); failure != nil || !marked {
		return tables, cmp.Or(err, failure)
	}
	return s.selectTyped(ctx, st)
}

func (s *session) selectTyped(ctx context.Context, st *ql.SelectStatement) ([]plan.Table, error) {
	var from *subquery
	inner, err := takeSubquery(st)
	if inner != nil {
		if from, err = s.planSubquery(ctx, inner, st); err == nil {
			err = from.refuseTextIn(st.Condition)
			st.Condition = from.withoutNullTags(st.Condition)
		}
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

func (s *session) selectChosen(ctx context.Context, st *ql.SelectStatement, sel selection) ([]plan.Table, error) {
	if slices.ContainsFunc(st.Fields, isSample) {
		return s.selectSamples(ctx, st, sel)
	}
	floats := namesOfFloats(st)
	q, err := s.planTables(ctx, st, sel, plan.Interval{})
	if err == nil {
		err = s.AddText(ctx, &q.Statement, floats)
	}
	if err != nil {
		return nil, err
	}
	if sel.from == nil {
		return s.Tables(ctx, &q.Statement)
	}
	sel.from.markRowsFor(q.compiled)
	tables, err := s.Tables(ctx, &q.Statement)
	sel.from.markGroupedTags(q.compiled, tables)
	return tables, err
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
		if call, ok := n.(*ql.Call); ok && samplers[call.Name].Method != "" {
			found = true
		}
	})
	return found
}

func (s *session) selectSamples(ctx context.Context, st *ql.SelectStatement, sel selection) ([]plan.Table, error) {
	if len(sel.Where.Formula) > 0 {
		return nil, refuse("conditions on values are not supported with a sample, which is of all points: use an aggregate such as max(), with GROUP BY time()")
	}
	fields, groups, err := parseSelect(st)
	if err != nil {
		return nil, err
	}
	return s.Samples(ctx, sel.Selection, fields, groups, layoutOf(st))
}
