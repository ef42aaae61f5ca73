package influxql

import (
	"slices"
	"strings"

	ql "github.com/influxdata/influxql"
)

var errTimeUnderOr = refuse("a condition on time holds for the whole statement, so it must be joined by AND, not OR: put the tag conditions in parentheses")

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
