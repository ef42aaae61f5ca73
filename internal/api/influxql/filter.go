package influxql

import (
	"cmp"
	"context"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	databaseLabel    = "_db"
	measurementLabel = "_measurement"
	// unnamed is the database of series without _db, and the measurement of series without _measurement.
	unnamed = "_none"
	// maxAlternatives bounds the selectors that FROM and WHERE expand to.
	maxAlternatives = 256
	// maxConjuncts bounds the conditions that AND joins. Each takes two of a selector's quoted strings.
	maxConjuncts = selector.MaxMatchers / 2
)

// filter is a condition on labels as alternatives, each a list of matchers in selector syntax that must all
// hold. No alternatives match nothing.
type filter [][]string

var everything = filter{nil}

func matcher(label, op, value string) filter {
	if label != series.NameLabel {
		label = series.Quote(label)
	}
	return filter{{label + op + series.Quote(value)}}
}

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

// and returns a filter that is past maxAlternatives, but no more than needed, if the product would be.
func (f filter) and(g filter) filter {
	var both filter
	for _, a := range f {
		for _, b := range g {
			both = append(both, slices.Concat(a, b))
			if len(both) > maxAlternatives {
				return both
			}
		}
	}
	return both
}

// named matches a database or a measurement by the name that InfluxQL knows it by.
func named(label, name string) filter {
	if name == unnamed { // which a client that reads it may also write to
		return matcher(label, "=~", "|"+unnamed)
	}
	return matcher(label, "=", name)
}

func nameOf(s series.Series, label string) string {
	return cmp.Or(series.Value(s.Device, label), unnamed)
}

// tags yields the labels of a device that InfluxQL sees as tags.
func tags(d series.Device) func(yield func(key, value string) bool) {
	return func(yield func(key, value string) bool) {
		for key, value := range series.Labels(d) {
			if key != databaseLabel && key != series.PolicyLabel && key != measurementLabel && !yield(key, value) {
				return
			}
		}
	}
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
	labels     filter
	start, end int64
	sources    filter // labels, without WHERE
	where      condition
	texts      []textName // of WHERE
	from       *subquery  // nil for the store
	unnamed    bool       // FROM names only that measurement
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
	conditions, err := tagFilter(rest)
	if err != nil {
		return selection{}, err
	}
	sel := selection{labels: sources.and(conditions), sources: sources, from: c.subquery, start: start, end: end, unnamed: onlyUnnamed(c.from)}
	if err := sel.where.require(rest); err != nil {
		return selection{}, err
	}
	integers, err := s.integersIn(ctx, sel, rest)
	if err == nil && len(integers) > 0 { // only now are its fields known, and bounded
		sel.where = condition{integers: integers}
		err = sel.where.require(rest)
	}
	if err != nil {
		return selection{}, err
	}
	sel.texts = textsIn(rest)
	if err := s.refuseQuotedTags(ctx, sel, rest); err != nil {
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
	fields, err := s.fieldsAmong(ctx, sel, names)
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
	sel.start, sel.end = math.MinInt64, math.MaxInt64
	fields, err := s.fieldsAmong(ctx, sel, pairs)
	for pair := range slices.Chunk(pairs, 2) {
		if err == nil && !slices.Contains(fields, pair[0]) && !slices.Contains(fields, pair[1]) {
			err = needsText(pair[0])
		}
	}
	return err
}

// fieldsAmong returns those of some names that are fields of the sources in the range.
func (s *session) fieldsAmong(ctx context.Context, sel selection, names []string) (fields []string, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	if sel.from != nil {
		known := sel.from.schema()
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return known.fields[name] != ql.Float }), nil
	}
	sel.labels = sel.sources.and(oneOf(names))
	found, err := s.list(ctx, sel, chart.Reduction{Others: chart.DropOthers})
	for _, one := range found {
		fields = append(fields, one.Name)
	}
	return fields, err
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

func nanos(t time.Time) int64 { return int64(t.Sub(time.Unix(0, 0))) } // Sub saturates

// scope returns nil if the selection can hold no points.
func (s *session) scope(sel selection) (*chart.Scope, error) {
	if len(sel.labels) > maxAlternatives {
		return nil, refuse("FROM and WHERE expand to over %d alternatives: use a regular expression in place of OR", maxAlternatives)
	}
	if len(sel.labels) == 0 || sel.start >= sel.end {
		return nil, nil
	}
	scope := &chart.Scope{Start: sel.start, End: sel.end, Timeout: chart.DefaultTimeout, Client: s.front.Client()}
	var budget selector.Budget
	for _, matchers := range sel.labels {
		text := "{" + strings.Join(matchers, ",") + "}"
		if err := budget.AddSelectors(text); err != nil {
			return nil, refuse("FROM and WHERE: %v", err)
		}
		scope.Selectors = append(scope.Selectors, text)
	}
	return scope, nil
}

func tagFilter(e ql.Expr) (filter, error) {
	switch e := e.(type) {
	case nil:
		return everything, nil
	case *ql.ParenExpr:
		return tagFilter(e.Expr)
	case *ql.BooleanLiteral:
		if e.Val {
			return everything, nil
		}
		return nil, nil
	case *ql.BinaryExpr:
		if comparesValues(e) { // any series may have such a value
			return everything, nil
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
				return everything, err
			}
			return either, err
		}
		both := left.and(right)
		if slices.ContainsFunc(both, func(all []string) bool { return len(all) > maxConjuncts }) {
			return nil, refuse("WHERE joins over %d conditions by AND: use a regular expression", maxConjuncts)
		}
		return both, err
	}
	return nil, unsupportedCondition(e)
}

var operators = map[ql.Token]string{ql.EQ: "=", ql.NEQ: "!=", ql.EQREGEX: "=~", ql.NEQREGEX: "!~"}

func comparison(e *ql.BinaryExpr) (filter, error) {
	tag, ok := e.LHS.(*ql.VarRef)
	op := operators[e.Op]
	if !ok || op == "" || (tag.Type != ql.Unknown && tag.Type != ql.Tag) || tag.Val == "_name" || tag.Val == "_tagKey" {
		return nil, unsupportedCondition(e)
	}
	switch value := e.RHS.(type) {
	case *ql.StringLiteral:
		return matcher(tag.Val, op, value.Val), nil
	case *ql.RegexLiteral:
		if value != nil {
			return matcher(tag.Val, op, unanchored(value.Val)), nil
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
