package pushdown

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// These keep a request's selectors well within a node's limits, with room for those of its pages.
const (
	mostAlternatives = 64
	mostMatchers     = 24
	mostBytes        = 16 << 10
)

// narrowTime applies a condition to the table's range, if it is a bound.
func (s *selection) narrowTime(condition tree.Expr) bool {
	t := testOf(condition, false)
	if t == nil || mirrored[t.op] == "" || t.op == "<>" {
		return false
	}
	var from, until int64 // the nanoseconds at which the column equals the constant
	if _, ok := s.column(t.left, source.Time); ok {
		micros, ok := constant(t.right[0], value.Timestamptz)
		if !ok {
			return false
		}
		from, until = nanosOf(micros.Int()), nanosOf(after(micros.Int()))
	} else if _, ok := s.column(t.left, source.TimeNanos); ok {
		nanos, ok := constant(t.right[0], value.Int8, value.Int4, value.Int2)
		if !ok {
			return false
		}
		from, until = nanos.Int(), after(nanos.Int())
	} else {
		return false
	}
	bounds := map[string][2]int64{
		"=": {from, until}, "<": {math.MinInt64, from}, "<=": {math.MinInt64, until}, ">": {until, math.MaxInt64}, ">=": {from, math.MaxInt64},
	}[t.op]
	s.table = s.table.Between(bounds[0], bounds[1])
	return true
}

// after saturates, as no point lies at the last time.
func after(t int64) int64 { return max(t, t+1) }

func nanosOf(micros int64) int64 {
	switch {
	case micros > math.MaxInt64/1000:
		return math.MaxInt64
	case micros < math.MinInt64/1000:
		return math.MinInt64
	}
	return micros * 1000
}

// narrowLabels applies a condition to the table's selectors, if those can say just that.
func (s *selection) narrowLabels(condition tree.Expr) bool {
	t := testOf(condition, false)
	if t == nil {
		return false
	}
	labels, ok := s.filterOf(t)
	if !ok {
		return false
	}
	narrowed := s.table.Matching(labels)
	if !fits(narrowed.Labels) {
		return false
	}
	s.table = narrowed
	return true
}

func fits(f plan.Filter) bool {
	bytes := 0
	for _, matchers := range f {
		if bytes += len(strings.Join(matchers, ",")); len(matchers) > mostMatchers {
			return false
		}
	}
	return len(f) <= mostAlternatives && bytes <= mostBytes
}

// filterOf minds that a selector takes an absent label for an empty one, where SQL has NULL.
func (s *selection) filterOf(t *test) (plan.Filter, bool) {
	if len(t.parts) > 0 {
		return s.filterOfParts(t)
	}
	column, ok := s.column(t.left, source.Label)
	if !ok {
		return nil, false
	}
	label := s.table.Members[column].Name
	present := plan.Match(label, "!=", "")
	var texts, quoted []string
	for _, e := range t.right {
		text, ok := constant(e, value.Text)
		if !ok {
			return nil, false
		}
		texts, quoted = append(texts, text.Text()), append(quoted, regexp.QuoteMeta(text.Text()))
	}
	switch t.op {
	case tree.IsNull:
		return plan.Match(label, "=", ""), true
	case tree.IsNotNull:
		return present, true
	case "=":
		return present.And(plan.Match(label, "=", texts[0])), true
	case in:
		return present.And(plan.Match(label, "=~", strings.Join(quoted, "|"))), true
	case "<>", notIn:
		return present.And(plan.Match(label, "!~", strings.Join(quoted, "|"))), true
	case like, notLike:
		pattern, ok := patternOf(texts[0])
		return present.And(plan.Match(label, map[string]string{like: "=~", notLike: "!~"}[t.op], pattern)), ok
	}
	return nil, false
}

func (s *selection) filterOfParts(t *test) (all plan.Filter, _ bool) {
	if t.op == tree.And {
		all = plan.Everything
	}
	for _, part := range t.parts {
		f, ok := s.filterOf(part)
		if t.op == tree.And {
			all = all.And(f)
		} else {
			all = append(all, f...)
		}
		if !ok || !fits(all) {
			return nil, false
		}
	}
	return all, true
}

// patternOf translates a short pattern of LIKE. One that ends in its escape is an error, which is the engine's to raise.
func patternOf(like string) (_ string, ok bool) {
	const longest = 200
	var out strings.Builder
	escaped := false
	for _, r := range like {
		switch {
		case escaped || !strings.ContainsRune(`\%_`, r):
			out.WriteString(regexp.QuoteMeta(string(r)))
			escaped = false
		case r == '%':
			out.WriteString("(?s:.*)")
		case r == '_':
			out.WriteString("(?s:.)")
		default:
			escaped = true
		}
	}
	return out.String(), !escaped && len(like) <= longest
}

// requiredByAll returns a few columns of fields, of which a row needs one to pass all of some conditions. Or it returns nil.
func (s *selection) requiredByAll(conditions []tree.Expr) (fewest []int) {
	for _, c := range conditions {
		if some := s.requiredBy(c); some != nil && (fewest == nil || len(some) < len(fewest)) {
			fewest = some
		}
	}
	return fewest
}

func (s *selection) requiredBy(condition tree.Expr) (columns []int) {
	if args, ok := tree.Called(condition, tree.And); ok {
		return s.requiredByAll(args)
	}
	if args, ok := tree.Called(condition, tree.IsNotNull); ok {
		return s.nullWithout(args[0])
	}
	args, ok := tree.Called(condition, tree.Or)
	if !ok {
		return s.nullWithout(condition)
	}
	for _, arg := range args {
		some := s.requiredBy(arg)
		if some == nil {
			return nil
		}
		columns = append(columns, some...)
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}

// nullWithout returns the column of a field whose NULL makes an expression NULL, or nil.
func (s *selection) nullWithout(e tree.Expr) []int {
	if column, ok := s.column(e, source.Numbers, source.Text); ok {
		return []int{column}
	}
	if q, ok := e.(*tree.Quantified); ok && testOfList(q) != nil {
		return s.nullWithout(q.Left)
	}
	if call, ok := e.(*tree.Call); ok && !call.Func.TakesNulls {
		for _, arg := range call.Args {
			if columns := s.nullWithout(arg); columns != nil {
				return columns
			}
		}
	}
	return nil
}
