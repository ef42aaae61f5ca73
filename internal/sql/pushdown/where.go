package pushdown

import (
	"math"
	"slices"
	"strconv"
	"strings"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/api/influxql"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// whereOf spells some conditions as the formula of an aggregate's where. That has SQL's three values, but its arithmetic raises no
// errors, so only comparisons are taken.
func (s *selection) whereOf(conditions []tree.Expr) (formula string, ok bool) {
	if len(conditions) == 0 {
		return "", true
	}
	all := &test{op: tree.And}
	for _, c := range conditions {
		if all.parts = append(all.parts, testOf(c, false)); slices.Contains(all.parts, nil) {
			return "", false
		}
	}
	if formula, ok = s.spell(all); !ok {
		return "", false
	}
	_, pastLimits := new(influxql.Formulas).Compile(formula)
	return formula, pastLimits == nil
}

func (s *selection) spell(t *test) (string, bool) {
	var terms []string
	ok, joint := true, map[string]string{tree.And: " AND ", tree.Or: " OR ", in: " OR ", notIn: " AND "}[t.op]
	add := func(term string, known bool) { terms, ok = append(terms, term), ok && known }
	switch t.op {
	case tree.And, tree.Or:
		for _, part := range t.parts {
			add(s.spell(part))
		}
	case in, notIn:
		for _, item := range t.right {
			add(s.spellComparison(t.left, map[string]string{in: "=", notIn: "<>"}[t.op], item))
		}
	case tree.IsNotNull:
		add(s.spellComparison(t.left, "=", t.left))
	default:
		if ok = mirrored[t.op] != ""; ok {
			add(s.spellComparison(t.left, t.op, t.right[0]))
		}
	}
	if len(terms) == 1 {
		return terms[0], ok
	}
	return "(" + strings.Join(terms, joint) + ")", ok
}

func (s *selection) spellComparison(left tree.Expr, op string, right tree.Expr) (string, bool) {
	column, ok := s.column(left, source.Numbers, source.Text)
	if !ok {
		return "", false
	}
	member := s.table.Members[column]
	start := ql.QuoteIdent(member.Name) + " " + op + " "
	if member.Role == source.Text {
		text, ok := constant(right, value.Text)
		if !ok || op != "=" && op != "<>" || strings.ContainsRune(text.Text(), '\r') { // which the formula's scanner takes for a line's end
			return "", false
		}
		return start + ql.QuoteString(text.Text()), true
	}
	if other, ok := s.column(right, source.Numbers); ok {
		return start + ql.QuoteIdent(s.table.Members[other].Name), true
	}
	number, ok := constant(right, value.Float8)
	if !ok || math.IsNaN(number.Float()) || math.IsInf(number.Float(), 0) {
		return "", false
	}
	digits := strconv.FormatFloat(number.Float(), 'f', -1, 64)
	if !strings.Contains(digits, ".") {
		digits += ".0"
	}
	return start + digits, true
}
