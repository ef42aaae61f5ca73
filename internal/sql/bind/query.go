package bind

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// result is a bound query. If a column is still of the type Unknown, the node is a Project, which has its literal.
type result struct {
	node   tree.Node
	names  []string
	fields map[int][]value.Column // of the columns that are records
}

func (r result) renamed(alias syntax.Alias) result {
	if len(alias.Columns) > len(r.names) {
		fail(invalidColumnReference, "%q has %d columns available but %d columns specified", alias.Name, len(r.names), len(alias.Columns))
	}
	r.names = slices.Concat(alias.Columns, r.names[len(alias.Columns):])
	return r
}

// converted casts each column to its type.
func (b *binder) converted(n tree.Node, types []value.Type) tree.Node {
	if slices.Equal(n.Types(), types) {
		return n
	}
	p, ok := n.(*tree.Project)
	if !ok {
		p = &tree.Project{Input: n, Exprs: columnsOf(n)}
	}
	exprs := slices.Clone(p.Exprs)
	for i, e := range exprs {
		exprs[i] = b.coerce(e, types[i], function.Implicit)
	}
	return &tree.Project{Input: p.Input, Exprs: exprs}
}

// resolved takes the columns of unknown type for text.
func (b *binder) resolved(r result) result {
	types := slices.Clone(r.node.Types())
	for i, t := range types {
		if t == value.Unknown {
			types[i] = value.Text
		}
	}
	r.node = b.converted(r.node, types)
	return r
}

// namedQuery is a query of WITH.
type namedQuery struct {
	name string
	result
	correlated, wasRead bool
}

func (q *namedQuery) read() result {
	if q.correlated && q.wasRead {
		refuse("reading a WITH query twice, if it depends on an enclosing query,")
	}
	q.wasRead = true
	return q.result
}

func (b *binder) withQueries(with []syntax.Named, outer *scope) *scope {
	checkWidth(len(with))
	s := &scope{parent: outer}
	for _, w := range with {
		if slices.ContainsFunc(s.with, func(q *namedQuery) bool { return q.name == w.Name }) {
			fail(duplicateAlias, "WITH query name %q specified more than once", w.Name)
		}
		q := &namedQuery{name: w.Name, result: b.resolved(b.query(w.Query, s)).renamed(w.Alias)}
		if w.Materialized {
			q.node = &tree.Limit{Input: q.node} // below which no condition moves
		}
		if q.correlated = len(tree.FreeSlots(q.node)) > 0; !q.correlated {
			b.with = append(b.with, q.node)
			q.node = &tree.WithScan{Index: len(b.with) - 1, Name: w.Name, Of: q.node.Types()}
		}
		s.with = append(s.with, q)
	}
	return s
}

func (b *binder) query(q *syntax.Select, outer *scope) result {
	b.step(10)
	if q.With != nil {
		outer = b.withQueries(q.With, outer)
	}
	var r result
	switch body := q.Body.(type) {
	case *syntax.Block:
		return b.selectBlock(q, body, outer)
	case *syntax.Values:
		r = b.values(body, outer)
	case *syntax.SetOp:
		r = b.setOp(body, outer)
	}
	k := &block{binder: b, scope: &scope{parent: outer, clause: "ORDER BY"}}
	for i, e := range columnsOf(r.node) {
		k.scope.columns = append(k.scope.columns, column{name: r.names[i], expr: e})
	}
	k.setTargets(k.scope.columns)
	order := k.sortKeys(q.Order)
	if len(k.targets) > k.shown {
		refuse("ordering a UNION or VALUES by anything but its columns")
	}
	r.node = b.limited(sorted(r.node, order), q, outer)
	return r
}

func (b *binder) values(v *syntax.Values, outer *scope) result {
	s := &scope{parent: outer, clause: "VALUES"}
	n := &tree.Values{}
	for _, row := range v.Rows {
		if len(row) != len(v.Rows[0]) {
			fail(value.SyntaxError, "VALUES lists must all be the same length")
		}
		n.Rows = append(n.Rows, b.exprs(row, s))
	}
	checkWidth(len(v.Rows[0]))
	r := result{node: n}
	for i := range v.Rows[0] {
		exprs := make([]tree.Expr, len(n.Rows))
		for k, row := range n.Rows {
			exprs[k] = row[i]
		}
		for k, e := range b.unify("VALUES", exprs) {
			n.Rows[k][i] = e
		}
		n.Of, r.names = append(n.Of, n.Rows[0][i].Type()), append(r.names, fmt.Sprint("column", i+1))
	}
	return r
}

var setOpKinds = map[string]tree.SetOpKind{"union": tree.Union, "intersect": tree.Intersect, "except": tree.Except}

func (b *binder) setOp(op *syntax.SetOp, outer *scope) result {
	left, right, name := b.query(op.Left, outer), b.query(op.Right, outer), strings.ToUpper(op.Kind)
	types, rightTypes := slices.Clone(left.node.Types()), right.node.Types()
	if len(types) != len(rightTypes) {
		fail(value.SyntaxError, "each %s query must have the same number of columns", name)
	}
	for i := range types {
		var err error
		types[i], err = function.CommonType(name, []value.Type{types[i], rightTypes[i]})
		if check(err); !op.All || op.Kind != "union" {
			check(function.CheckComparable(types[i]))
		}
	}
	left.node = &tree.SetOp{Kind: setOpKinds[op.Kind], All: op.All, Left: b.converted(left.node, types), Right: b.converted(right.node, types)}
	return left
}

func sorted(n tree.Node, keys []tree.SortKey) tree.Node {
	if len(keys) == 0 {
		return n
	}
	return &tree.Sort{Input: n, Keys: keys}
}

func (b *binder) limited(n tree.Node, q *syntax.Select, outer *scope) tree.Node {
	if q.Limit == nil && q.Offset == nil {
		return n
	}
	count := func(e syntax.Expr, clause string) tree.Expr {
		if e == nil {
			return nil
		}
		return b.assign(b.expr(e, &scope{parent: outer, clause: clause}), value.Int8, clause)
	}
	return &tree.Limit{Input: n, Offset: count(q.Offset, "OFFSET"), Count: count(q.Limit, "LIMIT")}
}
