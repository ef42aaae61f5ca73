package influxql

import (
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/query/plan"
)

// As in InfluxDB, a tag that a subquery's row lacks is null if it is a column of the subquery, and "" if it is only in its GROUP BY.

// withoutNullTags returns an outer condition in which no comparison holds for a null.
func (sub *subquery) withoutNullTags(where ql.Expr) ql.Expr {
	columns := sub.schema().fields
	return ql.RewriteExpr(ql.CloneExpr(where), func(e ql.Expr) ql.Expr {
		putTagFirst(e)
		test, ok := e.(*ql.BinaryExpr)
		if !ok || !holdsIfAbsent(test) {
			return e
		}
		ref, ok := test.LHS.(*ql.VarRef)
		if !ok || columns[ref.Val] != ql.Tag {
			return e
		}
		present := &ql.BinaryExpr{Op: ql.NEQ, LHS: ql.CloneExpr(ref), RHS: &ql.StringLiteral{}}
		return &ql.ParenExpr{Expr: &ql.BinaryExpr{Op: ql.AND, LHS: test, RHS: present}}
	})
}

// markGroupedTags marks the outer statement's columns in which "" is no null.
func (sub *subquery) markGroupedTags(list *selectList, tables []plan.Table) {
	columns := sub.schema().fields
	for i, f := range list.Formulas {
		for _, tb := range tables {
			if c := &tb.Cells[i]; c.Text != nil {
				name := list.Inputs[int(f[0].Number)].Name
				c.Grouped = columns[name] != ql.Tag && slices.Contains(sub.keys, name)
			}
		}
	}
}
