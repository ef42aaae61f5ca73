package influxql

import (
	"cmp"
	"context"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// textFunctions take a field's text.
var textFunctions = []string{"count", "first", "last", "mode", "distinct", "elapsed"}

// suitsText reports whether no function in a call would compute with the strings of its field.
func suitsText(c *ql.Call) bool {
	inner, nested := c.Args[0].(*ql.Call)
	counted := false
	ql.WalkFunc(c, func(n ql.Node) {
		if call, ok := n.(*ql.Call); ok && call.Name == "count" {
			counted = true
		}
	})
	return counted || slices.Contains(textFunctions, c.Name) && (!nested || suitsText(inner))
}

// textOperand returns that of a comparison of a field's text, or of previous(field), with a string or a pattern.
func textOperand(e *ql.BinaryExpr) (o fold.Operand, ok bool) {
	ref, isRef := e.LHS.(*ql.VarRef)
	if call, isCall := e.LHS.(*ql.Call); isCall && call.Name == "previous" && len(call.Args) == 1 {
		ref, isRef = call.Args[0].(*ql.VarRef)
		o.Previous = true
	}
	if !isRef || ref.Val == "" || ref.Type != ql.String && ref.Type != ql.AnyField && (!o.Previous || ref.Type != ql.Unknown) {
		return o, false
	}
	o.Field = ref.Val + series.TextMark
	if text, isText := e.RHS.(*ql.StringLiteral); isText && (e.Op == ql.EQ || e.Op == ql.NEQ) {
		o.Text = chart.TextTest{Op: "=", Operand: text.Val}
	} else if pattern, _ := e.RHS.(*ql.RegexLiteral); pattern != nil {
		o.Text = chart.TextTest{Op: "=~", Operand: pattern.Val.String()}
	}
	return o, o.Text.Op != ""
}

// readsStore returns the statement, or its subquery.
func readsStore(st *ql.SelectStatement) *ql.SelectStatement {
	if sub, ok := st.Sources[0].(*ql.SubQuery); ok {
		return sub.Statement
	}
	return st
}

func oneMeasurement(st *ql.SelectStatement) bool {
	m, ok := st.Sources[0].(*ql.Measurement)
	return ok && len(st.Sources) == 1 && m.Regex == nil
}

// mayMeanText reports whether an outcome leaves it open that some bare name is of text.
func mayMeanText(st *ql.SelectStatement, tables []plan.Table, err error) bool {
	if err != nil {
		return cluster.Is(err, cluster.BadRequest) || cluster.Is(err, cluster.OverBudget)
	}
	if len(tables) == 0 || !oneMeasurement(st) {
		return true
	}
	if slices.ContainsFunc(st.Fields, isSample) {
		return false
	}
	if st.Fill == ql.NumberFill || hasOperator(st.Fields) {
		return len(selectedNames(st)) > 0 // a column may have values though its field has none
	}
	for column := range tables[0].Cells {
		if !slices.ContainsFunc(tables, func(tb plan.Table) bool {
			c := tb.Cells[column]
			return c.Text != nil || slices.ContainsFunc(c.V, func(v float64) bool { return v != 0 && !math.IsNaN(v) })
		}) {
			return len(selectedNames(st)) > 0
		}
	}
	return false
}

// testsForAnyText reports whether a statement has a comparison whose outcome cannot show if its name is a tag.
func testsForAnyText(st *ql.SelectStatement) bool {
	for _, some := range comparisonsWithText(readsStore(st).Condition) {
		if slices.ContainsFunc(some, holdsForAnyText) {
			return true
		}
	}
	return false
}

// selectedNames returns the names of fields in a SELECT list that have no type.
func selectedNames(st *ql.SelectStatement) (refs []*ql.VarRef) {
	var tags []ql.Expr
	st.RewriteDistinct()
	ql.WalkFunc(st.Fields, func(n ql.Node) {
		switch n := n.(type) {
		case *ql.Call:
			if len(n.Args) > 0 && !isMath(n) {
				tags = append(tags, n.Args[1:]...)
			}
		case *ql.VarRef:
			if n.Val != "time" && (n.Type == ql.Unknown || n.Type == ql.AnyField) && !slices.Contains(tags, ql.Expr(n)) {
				refs = append(refs, n)
			}
		}
	})
	return refs
}

// namesOfFloats returns the names that a SELECT list has with ::float.
func namesOfFloats(st *ql.SelectStatement) (names []string) {
	ql.WalkFunc(st.Fields, func(n ql.Node) {
		if ref, ok := n.(*ql.VarRef); ok && ref.Type == ql.Float {
			names = append(names, ref.Val)
		}
	})
	return names
}

// markText gives the type string to the bare names that mean text, in WHERE and perhaps in SELECT, and reports whether there are any.
func (s *session) markText(ctx context.Context, st *ql.SelectStatement, selected bool) (marked bool, err error) {
	inner := readsStore(st)
	if checkShape(st) != nil || checkShape(inner) != nil {
		return false, nil
	}
	sources, err := s.sourceFilter(clauses{policy: policyChoice{name: s.policy}, from: inner.Sources})
	if err == nil && selected && !slices.ContainsFunc(inner.Fields, isSample) {
		marked, err = s.markSelected(ctx, st, sources)
	}
	if err != nil {
		return false, err
	}
	compared, err := s.markCompared(ctx, inner, sources)
	return marked || compared, err
}

// markSelected marks the fields that have no numbers in the weeks that the range touches, as expand does for a wildcard.
// One whose numbers the statement needs must have none at any time, and is otherwise marked as a float.
func (s *session) markSelected(ctx context.Context, outer *ql.SelectStatement, sources plan.Filter) (marked bool, err error) {
	st, sel := readsStore(outer), plan.Selection{Start: math.MinInt64, End: math.MaxInt64}
	refs := selectedNames(st)
	if len(refs) == 0 {
		return false, nil
	}
	for _, one := range []*ql.SelectStatement{outer, st} {
		_, start, end, err := s.takeTime(ctx, ql.CloneExpr(one.Condition), cmp.Or(one.Location, outer.Location))
		if err != nil {
			return false, err
		}
		sel.Start, sel.End = max(sel.Start, start), min(sel.End, end)
	}
	sel.Labels = sources.And(plan.OneOf(namesIn(st.Fields)))
	fields, err := s.Fields(ctx, sel.WholeWeeks())
	if err != nil {
		return false, err
	}
	isText := func(name string) bool { return fields[name].Text && !fields[name].Numbers }
	computed := computedNames(st)
	if outer != st && len(computedNames(outer)) > 0 {
		computed = namesIn(st.Fields)
	}
	always := plan.Selection{Sources: sources, Start: math.MinInt64, End: math.MaxInt64, Spared: true}
	numbers, err := s.FieldsAmong(ctx, always, slices.DeleteFunc(computed, func(name string) bool { return !isText(name) }))
	for _, ref := range refs {
		if slices.Contains(numbers, ref.Val) { // lest expand take it for text
			ref.Type, marked = ql.Float, true
		} else if isText(ref.Val) {
			ref.Type, marked = ql.String, true
		}
	}
	return marked, err
}

// computedNames returns those that a SELECT list has in arithmetic, or in a function that text does not suit.
func computedNames(st *ql.SelectStatement) (names []string) {
	for _, f := range st.Fields {
		computes := hasOperator(f.Expr)
		ql.WalkFunc(f.Expr, func(n ql.Node) {
			if call, ok := n.(*ql.Call); ok && len(call.Args) > 0 && !suitsText(call) {
				computes = true
			}
		})
		if computes {
			names = append(names, namesIn(f.Expr)...)
		}
	}
	return names
}

// markCompared marks a name that is compared with text in each measurement that has such text, and no such tag.
func (s *session) markCompared(ctx context.Context, st *ql.SelectStatement, sources plan.Filter) (marked bool, err error) {
	names := slices.Sorted(maps.Keys(comparisonsWithText(st.Condition)))
	if len(names) == 0 {
		return false, nil
	}
	s.textFields, err = s.TextFields(ctx, sources, names)
	if len(s.textFields) == 0 {
		return false, err
	}
	st.Condition = ql.RewriteExpr(st.Condition, func(e ql.Expr) ql.Expr { return s.onTextField(e, oneMeasurement(st)) })
	return true, nil
}

// onTextField has a comparison test the field in those measurements where its name is one, and the tag in any others.
func (s *session) onTextField(e ql.Expr, alone bool) ql.Expr {
	onTag, _ := e.(*ql.BinaryExpr)
	name, ok := comparedWithText(onTag)
	if !ok || len(s.textFields[name]) == 0 {
		return e
	}
	onField := &ql.BinaryExpr{Op: onTag.Op, LHS: &ql.VarRef{Val: name, Type: ql.String}, RHS: onTag.RHS}
	if alone {
		return onField
	}
	var quoted []string
	for _, measurement := range s.textFields[name] {
		if quoted = append(quoted, regexp.QuoteMeta(measurement)); measurement == plan.Unnamed {
			quoted = append(quoted, "")
		}
	}
	those := &ql.RegexLiteral{Val: regexp.MustCompile("^(" + strings.Join(quoted, "|") + ")$")}
	in := func(op ql.Token, test ql.Expr) ql.Expr {
		return &ql.BinaryExpr{Op: ql.AND, LHS: &ql.BinaryExpr{Op: op, LHS: &ql.VarRef{Val: series.MeasurementLabel, Type: ql.Tag}, RHS: those}, RHS: test}
	}
	return &ql.ParenExpr{Expr: &ql.BinaryExpr{Op: ql.OR, LHS: in(ql.EQREGEX, onField), RHS: in(ql.NEQREGEX, onTag)}}
}

// refuseAbsentText fails for a condition on a field's text if the sources have none, as it may have been skipped.
func (s *session) refuseAbsentText(ctx context.Context, sel selection) error {
	names := slices.DeleteFunc(sel.Where.Fields(), func(name string) bool { return !series.IsText(name) || s.textFields[series.Field(name)] != nil })
	sel.Start, sel.End, sel.Spared = math.MinInt64, math.MaxInt64, true
	stored, err := s.FieldsAmong(ctx, sel.Selection, names)
	for _, name := range names {
		if err == nil && sel.from == nil && !slices.Contains(stored, name) {
			err = refuse("WHERE compares the field %q with text, but it has no text that is stored", series.Field(name))
		}
	}
	return err
}
