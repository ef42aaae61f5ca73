package influxql

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/query/plan"
)

var errTimeUnderOr = refuse("a condition on time holds for the whole statement, so it must be joined by AND, not OR: put the tag conditions in parentheses")

// takeTime returns a condition's half-open range, and the rest of it.
func (s *session) takeTime(ctx context.Context, where ql.Expr, zone *time.Location) (rest ql.Expr, start, end int64, err error) {
	depth := depthOf(where)
	if depth > maxDepth {
		return nil, 0, 0, refuse("WHERE joins over %d conditions by AND or OR, or nests as deeply: use a regular expression", maxDepth)
	}
	var wrong error
	release, err := s.front.Prepare(ctx, int64(depth*depth*termBytes/2), func() { rest, start, end, wrong = splitTime(where, s.Now, zone) })
	if err != nil {
		return nil, 0, 0, err
	}
	release()
	return rest, start, end, wrong
}

// splitTime copies the tree below each level of a condition, so its work is the square of the depth.
func splitTime(where ql.Expr, now time.Time, zone *time.Location) (rest ql.Expr, start, end int64, err error) {
	if _, err := timeIn(where); err != nil {
		return nil, 0, 0, err
	}
	rest, span, err := ql.ConditionExpr(where, &ql.NowValuer{Now: now, Location: zone})
	if err != nil {
		return nil, 0, 0, refuse("WHERE: %v", err)
	}
	start, end = math.MinInt64, math.MaxInt64
	if !span.Min.IsZero() {
		start = plan.Nanos(span.Min)
	}
	if !span.Max.IsZero() {
		end = plan.Nanos(span.Max.Add(time.Nanosecond)) // InfluxQL's ranges include their end
	}
	return rest, start, end, nil
}

// timeUse is what a part of WHERE says about time.
type timeUse struct {
	bounds   []string // its comparisons of time, sorted
	tags     bool     // it has other conditions
	enclosed bool     // parentheses tie the bounds to those
}

// timeIn refuses a condition on time that is not meant for the whole statement, since InfluxDB and the parser's library take
// every one to be. Two forms under OR are meant so. Grafana appends its range to alternatives without parentheses, as
// in a OR b AND time > t, and people repeat one range in each alternative.
func timeIn(e ql.Expr) (timeUse, error) {
	switch e := e.(type) {
	case *ql.ParenExpr:
		use, err := timeIn(e.Expr)
		use.enclosed = use.tags && len(use.bounds) > 0
		return use, err
	case *ql.BinaryExpr:
		if e.Op == ql.AND || e.Op == ql.OR {
			return timeInBoth(e)
		}
		if isTime(e.LHS) || isTime(e.RHS) {
			return timeUse{bounds: []string{e.String()}}, nil
		}
	}
	return timeUse{tags: true}, nil
}

func isTime(e ql.Expr) bool {
	ref, ok := e.(*ql.VarRef)
	return ok && strings.EqualFold(ref.Val, "time")
}

func timeInBoth(e *ql.BinaryExpr) (timeUse, error) {
	left, err := timeIn(e.LHS)
	if err != nil {
		return left, err
	}
	right, err := timeIn(e.RHS)
	if err != nil {
		return right, err
	}
	both := timeUse{slices.Concat(left.bounds, right.bounds), left.tags || right.tags, left.enclosed || right.enclosed}
	slices.Sort(both.bounds)
	both.bounds = slices.Compact(both.bounds)
	appended := !both.enclosed && (len(left.bounds) == 0 || len(right.bounds) == 0)
	if e.Op == ql.OR && (!left.tags || !right.tags || !appended && !slices.Equal(left.bounds, right.bounds)) {
		return both, errTimeUnderOr
	}
	return both, nil
}
