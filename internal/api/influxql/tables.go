package influxql

import (
	"cmp"
	"context"
	"math"
	"regexp"
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/query/plan"
)

// tableSelect is a SELECT that InfluxDB has too: of raw points or of aggregates.
type tableSelect struct {
	plan.Statement
	st       *ql.SelectStatement // expanded, and without time()
	compiled *selectList
	chosen   selection
}

// planTables takes the windows that the statement has unless it names its own.
func (s *session) planTables(ctx context.Context, st *ql.SelectStatement, sel selection, windows plan.Interval) (*tableSelect, error) {
	q := &tableSelect{Statement: plan.Statement{Sel: sel.Selection, Layout: layoutOf(st)}, chosen: sel}
	own, err := takeInterval(st, s.Now)
	if err != nil {
		return nil, err
	}
	q.Interval = cmp.Or(own, windows)
	if _, err := parseGrouping(st.Dimensions); err != nil {
		return nil, err
	}
	q.st, err = s.expand(ctx, st, sel.lookingBack(st, int64(q.Interval.Every)))
	if err != nil {
		return nil, err
	}
	q.compiled, err = parseSelectList(q.st, q.Interval, sel.from.integers())
	if err == nil {
		err = s.typeRemainders(ctx, q)
	}
	if err != nil {
		return nil, err
	}
	by, err := parseGrouping(q.st.Dimensions)
	q.List, q.Keys = &q.compiled.Outputs, slices.Compact(slices.Sorted(slices.Values(by.Keys)))
	return q, err
}

var fillOptions = map[ql.FillOption]plan.FillOption{
	ql.NullFill: plan.FillNull, ql.NoFill: plan.FillNone, ql.NumberFill: plan.FillNumber, ql.PreviousFill: plan.FillPrevious, ql.LinearFill: plan.FillLinear,
}

func layoutOf(st *ql.SelectStatement) plan.Layout {
	rows := plan.Paging{Offset: st.Offset, Limit: st.Limit, GroupOffset: st.SOffset, GroupLimit: st.SLimit}
	return plan.Layout{Fill: fillingOf(st), Zone: st.Location, Descending: !st.TimeAscending(), Paging: rows}
}

func fillingOf(st *ql.SelectStatement) plan.Filling {
	f := plan.Filling{Option: fillOptions[st.Fill], Number: math.NaN()}
	switch v := st.FillValue.(type) {
	case int64:
		f.Number = float64(v)
	case float64:
		f.Number = v
	}
	return f
}

var anyKey = regexp.MustCompile("")

func parseGrouping(dimensions ql.Dimensions) (plan.Grouping, error) {
	var g plan.Grouping
	for _, d := range dimensions {
		switch e := d.Expr.(type) {
		case *ql.VarRef:
			if e.Val == "time" || (e.Type != ql.Unknown && e.Type != ql.Tag) {
				return g, refuse("GROUP BY takes tags, and %s is not one", e)
			}
			g.Keys = append(g.Keys, e.Val)
		case *ql.Wildcard:
			g.Patterns, g.All = append(g.Patterns, anyKey), true
		case *ql.RegexLiteral:
			g.Patterns = append(g.Patterns, e.Val)
		default:
			return g, refuse("GROUP BY %.200s is not supported: a sample takes only tags, and an aggregate also time()", e.String())
		}
	}
	return g, nil
}
