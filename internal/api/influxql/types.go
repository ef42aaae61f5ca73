package influxql

import (
	"context"
	"maps"
	"math"
	"slices"

	ql "github.com/influxdata/influxql"
)

// integersIn returns those of the names in a condition that are integers, if that matters.
func (s *session) integersIn(ctx context.Context, sel selection, where ql.Expr) (map[string]bool, error) {
	if !hasOperator(where, ql.DIV, ql.MOD) && !hasInexactInteger(where) {
		return nil, nil
	}
	var held []string
	for _, o := range sel.Where.Operands {
		if o.Previous {
			held = append(held, o.Field)
		}
	}
	others := slices.DeleteFunc(sel.Where.Fields(), func(name string) bool { return slices.Contains(held, name) })
	integers, err := s.integersAmong(ctx, sel, others)
	if err != nil || len(held) == 0 {
		return integers, err
	}
	sel.Start, sel.Spared = math.MinInt64, true // a value that holds may come from any earlier time
	heldIntegers, err := s.integersAmong(ctx, sel, held)
	if err != nil {
		return nil, err
	}
	maps.Copy(heldIntegers, integers)
	return heldIntegers, nil
}

// hasOperator reports whether one of some is under a node, or with none given any.
func hasOperator(node ql.Node, ops ...ql.Token) (found bool) {
	ql.WalkFunc(node, func(n ql.Node) {
		if e, ok := n.(*ql.BinaryExpr); ok && (len(ops) == 0 || slices.Contains(ops, e.Op)) {
			found = true
		}
	})
	return found
}

// typeRemainders has x % 0 give 0 in a SELECT list if both are integers. Nothing else there depends on the stored types.
func (s *session) typeRemainders(ctx context.Context, q *tableSelect) error {
	if !hasOperator(q.st.Fields, ql.MOD) {
		return nil
	}
	integers, err := s.integersAmong(ctx, q.chosen, namesIn(q.st.Fields))
	if err != nil {
		return err
	}
	typed, err := parseSelectList(q.st, q.Interval, integers)
	if err == nil {
		q.compiled.Formulas = typed.Formulas
	}
	return err
}

func (s *session) integersAmong(ctx context.Context, sel selection, names []string) (map[string]bool, error) {
	if sel.from == nil {
		return s.storedIntegers(ctx, sel, names)
	}
	inner := sel.from.inner
	stored, err := s.storedIntegers(ctx, inner.chosen.within(sel), namesIn(inner.st.Fields))
	if err != nil {
		return nil, err
	}
	list, err := parseSelectList(inner.st, inner.Interval, stored)
	if err != nil {
		return nil, err
	}
	return list.integerColumns(inner.st), nil
}

// storedIntegers looks at the sources' series in the weeks that the range touches, whatever their tags.
func (s *session) storedIntegers(ctx context.Context, sel selection, names []string) (map[string]bool, error) {
	return s.IntegersAmong(ctx, sel.WholeWeeks(), names)
}

// namesIn returns the distinct names of fields and tags under a node.
func namesIn(node ql.Node) (names []string) {
	ql.WalkFunc(node, func(n ql.Node) {
		if ref, ok := n.(*ql.VarRef); ok && !slices.Contains(names, ref.Val) {
			names = append(names, ref.Val)
		}
	})
	return names
}

// within returns a subquery's selection, cut to the range of its statement's.
func (sel selection) within(outer selection) selection {
	sel.Start, sel.End = max(sel.Start, outer.Start), min(sel.End, outer.End)
	return sel
}
