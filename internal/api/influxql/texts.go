package influxql

import (
	"context"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
)

// A name that WHERE compares with text is taken for a tag, unless markText finds it a field. A tag is empty where a series lacks it. But it may be a string
// field that was skipped or refused, of which nothing is stored. So it must be seen to be a tag, or be written as one.

// textName is a name that is compared with text, and not written as a tag.
type textName struct {
	name     string
	required bool // no series without that tag meets the whole condition
	passes   bool // some comparison holds for a series without it
}

// anyText matches the patterns that Grafana sends for "All" or an empty variable, which hold whatever the text is.
var anyText = regexp.MustCompile(`^(\^?(\.\*|\(\.\*\))\$?)?$`)

func textsIn(where ql.Expr) (all []textName) {
	ql.WalkFunc(where, func(n ql.Node) {
		e, _ := n.(*ql.BinaryExpr)
		name, ok := comparedWithText(e)
		if !ok || holdsForAnyText(e) {
			return
		}
		at := slices.IndexFunc(all, func(t textName) bool { return t.name == name })
		if at < 0 {
			at, all = len(all), append(all, textName{name: name, required: requires(where, name)})
		}
		all[at].passes = all[at].passes || holdsIfAbsent(e)
	})
	return all
}

// comparedWithText takes nil too.
func comparedWithText(e *ql.BinaryExpr) (name string, ok bool) {
	if e == nil {
		return "", false
	}
	ref, isRef := e.LHS.(*ql.VarRef)
	if !isRef || ref.Type != ql.Unknown {
		return "", false
	}
	switch e.RHS.(type) {
	case *ql.StringLiteral, *ql.RegexLiteral:
		return ref.Val, true
	}
	return "", false
}

// holdsForAnyText reports whether a comparison needs no tag of its name. On a field of text it still needs a point.
func holdsForAnyText(e *ql.BinaryExpr) bool {
	pattern, _ := e.RHS.(*ql.RegexLiteral)
	return e.Op == ql.EQREGEX && pattern != nil && anyText.MatchString(pattern.Val.String())
}

// comparisonsWithText returns those of bare names in a condition, by name.
func comparisonsWithText(where ql.Expr) map[string][]*ql.BinaryExpr {
	all := map[string][]*ql.BinaryExpr{}
	ql.WalkFunc(where, func(n ql.Node) {
		putTagFirst(n)
		e, _ := n.(*ql.BinaryExpr)
		if name, ok := comparedWithText(e); ok && !strings.EqualFold(name, "time") {
			all[name] = append(all[name], e)
		}
	})
	return all
}

func requires(e ql.Expr, tag string) bool {
	switch e := e.(type) {
	case *ql.ParenExpr:
		return requires(e.Expr, tag)
	case *ql.BinaryExpr:
		switch e.Op {
		case ql.AND:
			return requires(e.LHS, tag) || requires(e.RHS, tag)
		case ql.OR:
			return requires(e.LHS, tag) && requires(e.RHS, tag)
		}
		name, ok := comparedWithText(e)
		return ok && name == tag && !holdsIfAbsent(e)
	}
	return false
}

// checkTexts fails unless the names that a statement and its subquery compare with text are tags. It comes after the statement has
// run, as in the usual case its rows prove that at no cost.
func (s *session) checkTexts(ctx context.Context, st *ql.SelectStatement, sel selection, tables []plan.Table) error {
	texts, advice := sel.texts, "For"
	if sub := sel.from; sub != nil {
		columns := sub.schema().fields
		texts = slices.DeleteFunc(slices.Clone(texts), func(t textName) bool { return columns[t.name] == ql.Tag })
		for _, t := range texts {
			if advice = "For a field, move the condition into the subquery, and for"; s.textFields[t.name] != nil {
				return refuseOuterText(t.name)
			}
		}
		st, sel = sub.inner.st, sub.inner.chosen
		texts = append(texts, sel.texts...)
	}
	answered := map[string]bool{}
	for i := range tables {
		answered[tables[i].Name] = true
	}
	texts = slices.DeleteFunc(slices.Clone(texts), func(t textName) bool { return t.required && len(tables) > 0 })
	if len(texts) == 0 {
		return nil
	}
	fields, someSeries := plan.OneOf(namesIn(st.Fields)), false
	for _, labels := range []plan.Filter{sel.Labels.And(fields), sel.Sources.And(fields), sel.Sources} { // the cheapest first
		keys, err := s.TagKeys(ctx, labels)
		if err != nil {
			return err
		}
		someSeries = len(keys) > 0
		for name, measurements := range s.textFields { // there the condition is not on a tag
			for _, measurement := range measurements {
				if keys[measurement] != nil {
					keys[measurement][name] = true
				}
			}
		}
		if texts = slices.DeleteFunc(texts, func(t textName) bool { return t.isTag(keys, answered) }); len(texts) == 0 {
			return nil
		}
	}
	if !someSeries {
		return nil
	}
	texts, err := s.withoutTagsElsewhere(ctx, st.Sources, texts)
	if err != nil || len(texts) == 0 {
		return err
	}
	return refuse("WHERE compares %q with text, but the database has no such tag, and the measurement no such text: string fields are not "+
		"stored with strings=skip or refuse. %s a tag that is absent write %[1]q::tag", texts[0].name, advice)
}

// withoutTagsElsewhere drops the names that are tags of other measurements in the database. Grafana adds an ad hoc filter on
// any of those to the statements of all panels.
func (s *session) withoutTagsElsewhere(ctx context.Context, from ql.Sources, texts []textName) ([]textName, error) {
	databases, err := s.databasesOf(from)
	var left []textName
	for i := 0; i < len(texts) && err == nil; i++ {
		var found []series.Series
		tagged := plan.Selection{Labels: databases.And(plan.Match(texts[i].name, "!=", "")), Start: math.MinInt64, End: math.MaxInt64}
		found, err = s.List(ctx, tagged, plan.OnlyLabels(series.MeasurementLabel))
		if len(found) == 0 {
			left = append(left, texts[i])
		}
	}
	return left, err
}

// isTag asks that some measurement has the tag. If the condition holds without it, each measurement that gave rows must.
func (t textName) isTag(keys map[string]map[string]bool, answered map[string]bool) bool {
	for measurement := range answered {
		if t.passes && !keys[measurement][t.name] {
			return false
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(keys)), func(of map[string]bool) bool { return of[t.name] })
}
