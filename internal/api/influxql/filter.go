package influxql

import (
	"context"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/query/plan"
)

// maxConjuncts bounds the conditions that AND joins. Each takes two of a selector's quoted strings.
const maxConjuncts = selector.MaxMatchers / 2

// unanchored rewrites an InfluxQL pattern, which may match anywhere, as a selector's, which must match all.
// An end that is anchored stays so, which lets the store look up the values of /^(a|b)$/.
func unanchored(re *regexp.Regexp) string {
	parsed, _ := syntax.Parse(re.String(), syntax.Perl) // it has been compiled
	text := "(?:" + re.String() + ")"
	if !anchored(parsed, syntax.OpBeginText) {
		text = ".*" + text
	}
	if !anchored(parsed, syntax.OpEndText) {
		text += ".*"
	}
	return text
}

// anchored reports whether every match must touch one end of the text.
func anchored(re *syntax.Regexp, end syntax.Op) bool {
	switch re.Op {
	case syntax.OpConcat, syntax.OpCapture:
		if end == syntax.OpBeginText {
			return anchored(re.Sub[0], end)
		}
		return anchored(re.Sub[len(re.Sub)-1], end)
	case syntax.OpAlternate:
		return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !anchored(sub, end) })
	}
	return re.Op == end
}

// named matches a database or a measurement by the name that InfluxQL knows it by.
func named(label, name string) plan.Filter {
	if name == plan.Unnamed { // which a client that reads it may also write to
		return plan.Match(label, "=~", "|"+plan.Unnamed)
	}
	return plan.Match(label, "=", name)
}

// clauses are the parts of a statement that choose its series and its time range.
type clauses struct {
	database string       // from ON
	policy   policyChoice // of sources that name none
	from     ql.Sources
	subquery *subquery // in place of those
	where    ql.Expr
	zone     *time.Location
}

// selection is what clauses chose.
type selection struct {
	plan.Selection
	texts []textName // of WHERE
	from  *subquery  // nil for the store
}

func (s *session) choose(ctx context.Context, c clauses) (selection, error) {
	sources, err := s.sourceFilter(c)
	if err != nil {
		return selection{}, err
	}
	rest, start, end, err := s.takeTime(ctx, c.where, c.zone)
	if err != nil {
		return selection{}, err
	}
	ql.WalkFunc(rest, putTagFirst)
	byTags, err := tagFilter(rest)
	if err != nil {
		return selection{}, err
	}
	sel := selection{plan.Selection{Labels: sources.And(byTags), Sources: sources, Start: start, End: end, Unnamed: onlyUnnamed(c.from)}, textsIn(rest), c.subquery}
	if c.subquery != nil {
		sel.Over = c.subquery.Subquery
	}
	var byValues conditions
	if err := byValues.require(rest); err != nil {
		return selection{}, err
	}
	sel.Where = byValues.Condition
	integers, err := s.integersIn(ctx, sel, rest)
	if err == nil && len(integers) > 0 { // only now are its fields known, and bounded
		byValues = conditions{integers: integers}
		err = byValues.require(rest)
	}
	if sel.Where = byValues.Condition; err != nil {
		return selection{}, err
	}
	if err := s.refuseQuotedTags(ctx, sel, rest); err != nil {
		return selection{}, err
	}
	if err := s.refuseAbsentText(ctx, sel); err != nil {
		return selection{}, err
	}
	return sel, s.refuseFields(ctx, sel, rest)
}

// putTagFirst turns 'north' = site around.
func putTagFirst(n ql.Node) {
	if e, ok := n.(*ql.BinaryExpr); ok && (e.Op == ql.EQ || e.Op == ql.NEQ) {
		if _, ok := e.LHS.(*ql.StringLiteral); ok {
			e.LHS, e.RHS = e.RHS, e.LHS
		}
	}
}

// refuseFields fails if a condition that holds for an absent tag names a field of the sources, since it would
// let every row through.
func (s *session) refuseFields(ctx context.Context, sel selection, where ql.Expr) error {
	var names []string
	ql.WalkFunc(where, func(n ql.Node) {
		if e, ok := n.(*ql.BinaryExpr); ok && holdsIfAbsent(e) {
			if ref, ok := e.LHS.(*ql.VarRef); ok && ref.Type == ql.Unknown {
				names = append(names, ref.Val)
			}
		}
	})
	fields, err := s.FieldsAmong(ctx, sel.Selection, names)
	if len(fields) > 0 {
		return refuse("WHERE: %q is a field, which only a number can be compared with; for a tag of that name write %[1]q::tag", fields[0])
	}
	return err
}

// refuseQuotedTags fails for site = "north", which compares two names. If neither is a field, it cannot be what was meant.
func (s *session) refuseQuotedTags(ctx context.Context, sel selection, where ql.Expr) error {
	var pairs []string
	ql.WalkFunc(where, func(n ql.Node) {
		if e, ok := n.(*ql.BinaryExpr); ok && (e.Op == ql.EQ || e.Op == ql.NEQ) {
			left, isName := e.LHS.(*ql.VarRef)
			if right, alsoName := e.RHS.(*ql.VarRef); isName && alsoName {
				pairs = append(pairs, left.Val, right.Val)
			}
		}
	})
	sel.Start, sel.End = math.MinInt64, math.MaxInt64
	fields, err := s.FieldsAmong(ctx, sel.Selection, pairs)
	for pair := range slices.Chunk(pairs, 2) {
		if err == nil && !slices.Contains(fields, pair[0]) && !slices.Contains(fields, pair[1]) {
			err = needsText(pair[0])
		}
	}
	return err
}

func holdsIfAbsent(e *ql.BinaryExpr) bool {
	switch value := e.RHS.(type) {
	case *ql.StringLiteral:
		return (value.Val == "") == (e.Op == ql.EQ)
	case *ql.RegexLiteral:
		return value.Val.MatchString("") == (e.Op == ql.EQREGEX)
	}
	return false
}

func tagFilter(e ql.Expr) (plan.Filter, error) {
	switch e := e.(type) {
	case nil:
		return plan.Everything, nil
	case *ql.ParenExpr:
		return tagFilter(e.Expr)
	case *ql.BooleanLiteral:
		if e.Val {
			return plan.Everything, nil
		}
		return nil, nil
	case *ql.BinaryExpr:
		if comparesValues(e) { // any series may have such a value
			return plan.Everything, nil
		}
		if e.Op != ql.AND && e.Op != ql.OR {
			return comparison(e)
		}
		left, err := tagFilter(e.LHS)
		if err != nil {
			return nil, err
		}
		right, err := tagFilter(e.RHS)
		if e.Op == ql.OR {
			either := append(slices.Clip(left), right...)
			if slices.ContainsFunc(either, func(all []string) bool { return len(all) == 0 }) {
				return plan.Everything, err
			}
			return either, err
		}
		both := left.And(right)
		if slices.ContainsFunc(both, func(all []string) bool { return len(all) > maxConjuncts }) {
			return nil, refuse("WHERE joins over %d conditions by AND: use a regular expression", maxConjuncts)
		}
		return both, err
	}
	return nil, unsupportedCondition(e)
}

var operators = map[ql.Token]string{ql.EQ: "=", ql.NEQ: "!=", ql.EQREGEX: "=~", ql.NEQREGEX: "!~"}

func comparison(e *ql.BinaryExpr) (plan.Filter, error) {
	tag, ok := e.LHS.(*ql.VarRef)
	op := operators[e.Op]
	if !ok || op == "" || (tag.Type != ql.Unknown && tag.Type != ql.Tag) || tag.Val == "_name" || tag.Val == "_tagKey" {
		return nil, unsupportedCondition(e)
	}
	switch value := e.RHS.(type) {
	case *ql.StringLiteral:
		return plan.Match(tag.Val, op, value.Val), nil
	case *ql.RegexLiteral:
		if value != nil {
			return plan.Match(tag.Val, op, unanchored(value.Val)), nil
		}
	}
	return nil, needsText(tag.Val)
}

func needsText(tag string) error {
	return refuse("WHERE: compare the tag %q with a 'string' in single quotes or a /pattern/", tag)
}

func unsupportedCondition(e ql.Expr) error {
	return refuse("WHERE %.200s is not supported: a condition is on time, compares fields and numbers, or compares a tag by =, !=, =~ or !~", e.String())
}
