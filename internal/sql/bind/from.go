package bind

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// from binds an item of FROM. Most see only the scope outer. A LATERAL one, and any function, also sees the items before it.
func (b *binder) from(item syntax.From, outer, lateral *scope) (tree.Node, namespace) {
	if b.tables++; b.tables > maxTables {
		fail(value.StatementTooComplex, "the statement has over %d tables and joins", maxTables)
	}
	switch item := item.(type) {
	case *syntax.Table:
		return b.table(item, outer)
	case *syntax.Derived:
		if item.Lateral {
			outer = lateral
		}
		return b.aliased(b.resolved(b.query(item.Query, outer)), "", item.Alias)
	case *syntax.TableFunction:
		return b.tableFunction(item, &scope{parent: lateral, clause: "functions in FROM"})
	}
	return b.join(item.(*syntax.Join), outer, lateral)
}

func (b *binder) aliased(r result, schema string, alias syntax.Alias) (tree.Node, namespace) {
	r = r.renamed(alias)
	t := relation{schema: schema, name: alias.Name}
	for i, e := range columnsOf(r.node) {
		t.columns = append(t.columns, column{r.names[i], e, r.fields[i]})
	}
	b.stepBy(len(t.columns), stepBytes/2) // most are never read
	return r.node, namespace{[]relation{t}, t.columns}
}

func (b *binder) table(ref *syntax.Table, s *scope) (tree.Node, namespace) {
	alias := syntax.Alias{Name: cmp.Or(ref.Alias.Name, ref.Name), Columns: ref.Alias.Columns}
	for ; s != nil && ref.Schema == ""; s = s.parent {
		if i := slices.IndexFunc(s.with, func(q *namedQuery) bool { return q.name == ref.Name }); i >= 0 {
			return b.aliased(s.with[i].read(), "", alias)
		}
	}
	table, err := b.catalog.Table(b.ctx, ref.Schema, ref.Name)
	if checkAt(ref.Position, err); table == nil {
		failAt(ref.Position, value.UndefinedTable, "relation %q does not exist", strings.TrimPrefix(ref.Schema+"."+ref.Name, "."))
	}
	scan := &tree.Scan{Table: table, Name: ref.Name}
	r := result{node: scan}
	for i, c := range table.Columns() {
		scan.Columns, r.names = append(scan.Columns, i), append(r.names, c.Name)
	}
	schema := cmp.Or(ref.Schema, "public")
	if ref.Schema == "" && strings.HasPrefix(ref.Name, "pg_") {
		schema = "pg_catalog"
	}
	if ref.Alias.Name != "" {
		schema = ""
	}
	return b.aliased(r, schema, alias)
}

func (b *binder) tableFunction(item *syntax.TableFunction, s *scope) (tree.Node, namespace) {
	alias := syntax.Alias{Name: cmp.Or(item.Alias.Name, item.Call.Name), Columns: item.Alias.Columns}
	call := b.resolve(item.Call.Name, item.Call.Position, b.exprs(item.Call.Args, s)...)
	b.checkCallSyntax(item.Call, call.Func)
	r := result{node: &tree.Expand{Input: oneEmptyRow(), Calls: []*tree.Call{call}, Ordinality: item.Ordinality}}
	switch {
	case call.Func.Kind == tree.Scalar && !item.Ordinality:
		r.node = &tree.Project{Input: oneEmptyRow(), Exprs: []tree.Expr{call}}
	case call.Func.Kind != tree.SetReturning:
		refuse("the function %s in FROM", item.Call.Name)
	}
	for _, c := range call.Func.Columns {
		r.names = append(r.names, c.Name)
	}
	if len(r.names) == 0 {
		r.names = []string{alias.Name}
	}
	if item.Ordinality {
		r.names = append(r.names, "ordinality")
	}
	return b.aliased(r, "", alias)
}

var joinKinds = map[string]tree.JoinKind{"inner": tree.InnerJoin, "left": tree.LeftJoin, "right": tree.RightJoin, "full": tree.FullJoin}

func (b *binder) join(item *syntax.Join, outer, lateral *scope) (tree.Node, namespace) {
	j := &tree.Join{Kind: joinKinds[item.Kind]}
	var left, right namespace
	j.Left, left = b.from(item.Left, outer, lateral)
	before := &scope{parent: lateral, namespace: left}
	j.Right, right = b.from(item.Right, outer, before)
	if j.Lateral = before.bindings; len(j.Lateral) > 0 && j.Kind != tree.InnerJoin && j.Kind != tree.LeftJoin {
		fail(invalidColumnReference, "the combining JOIN type must be INNER or LEFT for a LATERAL reference")
	}
	right = right.shifted(len(j.Left.Types()))
	for _, l := range left.tables {
		for _, r := range right.tables {
			if l.name == r.name && (l.schema == r.schema || l.schema == "" || r.schema == "") {
				fail(duplicateAlias, "table name %q specified more than once", l.name)
			}
		}
	}
	both := namespace{slices.Concat(left.tables, right.tables), slices.Concat(left.columns, right.columns)}
	if item.On != nil {
		j.On = []tree.Expr{b.condition(item.On, &scope{parent: outer, namespace: both, clause: "JOIN conditions"}, "JOIN/ON")}
	}
	using := item.Using
	for _, c := range left.columns {
		if item.Natural && slices.ContainsFunc(right.columns, func(r column) bool { return r.name == c.name }) {
			using = append(using, c.name)
		}
	}
	var merged []column
	for i, name := range using {
		l, r := named(left.columns, name, 0), named(right.columns, name, 0)
		if l == nil || r == nil {
			fail(value.UndefinedColumn, "column %q specified in USING clause does not exist in both tables", name)
		}
		if slices.Contains(using[:i], name) {
			fail(duplicateColumn, "column name %q appears more than once in USING clause", name)
		}
		merged = append(merged, column{name: name, expr: b.merge(j.Kind, l.expr, r.expr)})
		j.On = append(j.On, b.resolve("=", 0, l.expr, r.expr))
	}
	both.columns = append(merged, slices.DeleteFunc(both.columns, func(c column) bool { return slices.Contains(using, c.name) })...)
	return j, both
}

// merge makes the one column that USING leaves of two.
func (b *binder) merge(kind tree.JoinKind, left, right tree.Expr) tree.Expr {
	both := b.unify("JOIN/USING", []tree.Expr{left, right})
	switch {
	case kind == tree.FullJoin:
		return function.Coalesce(both...)
	case kind == tree.RightJoin, kind == tree.InnerJoin && both[0] != left && both[1] == right:
		return both[1]
	}
	return both[0]
}
