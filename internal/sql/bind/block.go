package bind

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// block binds one SELECT. All its expressions first read the row of FROM, with a placeholder for each call that a node must compute.
// As each such node is added, they are rewritten to read its row.
type block struct {
	*binder
	scope *scope

	// targets has the select list, of which there are shown, and then what else is ordered or grouped by.
	targets []column
	shown   int

	aggregates   []tree.AggregateCall
	windowCalls  []windowCall
	expansions   []*tree.Call
	namedWindows map[string]*windowDefinition
}

// placeholder stands for the result of one of a block's calls.
type placeholder struct {
	kind        tree.Kind
	index, part int // part is a column of a set-returning function
	of          value.Type
}

func (p *placeholder) Type() value.Type { return p.of }

func (b *binder) selectBlock(q *syntax.Select, body *syntax.Block, outer *scope) result {
	s := &scope{parent: outer}
	k := &block{binder: b, scope: s}
	s.block = k
	node := oneEmptyRow()
	if body.From != nil {
		node, s.namespace = b.from(body.From, outer, outer)
	}
	k.defineWindows(body.Windows)
	s.allowed = aggregates | windows | setReturning
	k.selectList(body.Targets)
	if body.Where != nil {
		s.in("WHERE", 0, func() { node = &tree.Filter{Input: node, Where: []tree.Expr{b.condition(body.Where, s, "WHERE")}} })
	}
	var having tree.Expr
	if body.Having != nil {
		s.in("HAVING", aggregates, func() { having = b.condition(body.Having, s, "HAVING") })
	}
	order := k.sortKeys(q.Order)
	groups := k.groupKeys(body.GroupBy)
	distinctOn, order := k.distinctKeys(body, order)

	if len(groups) > 0 || len(k.aggregates) > 0 || having != nil {
		node = k.aggregate(node, groups, having)
	}
	node = k.expand(k.window(node))

	// Literals of unknown type wait above all else, for a UNION to give them one.
	computed, shown := &tree.Project{Input: node}, &tree.Project{}
	r := result{node: shown, fields: map[int][]value.Column{}}
	for i, t := range k.targets {
		e := tree.Expr(&tree.Column{Index: i, Of: t.expr.Type()})
		if e.Type() == value.Unknown {
			e, t.expr = t.expr, &tree.Const{Of: value.Text}
		}
		if computed.Exprs = append(computed.Exprs, t.expr); i < k.shown {
			shown.Exprs, r.names, r.fields[i] = append(shown.Exprs, e), append(r.names, t.name), t.fields
		}
	}
	if node = computed; body.Distinct {
		node = &tree.Aggregate{Input: node, Groups: distinctOn}
	}
	if node = sorted(node, order); body.DistinctOn != nil {
		node = &tree.Distinct{Input: node, On: distinctOn}
	}
	shown.Input = b.limited(node, q, outer)
	return r
}

func (k *block) setTargets(targets []column) {
	k.targets, k.shown = slices.Clone(targets), len(targets)
}

func (k *block) selectList(list []syntax.Target) {
	var targets []column
	for _, t := range list {
		if ref, ok := t.Expr.(*syntax.Column); ok && ref.Name == "" {
			targets = append(targets, k.star(ref, k.scope)...)
		} else {
			c := k.withFields(t.Expr, k.scope)
			c.name = cmp.Or(t.Alias, k.columnName(t.Expr))
			targets = append(targets, c)
		}
		checkWidth(len(targets))
	}
	k.setTargets(targets)
}

// target finds the target that an item of ORDER BY, GROUP BY or DISTINCT ON means, or adds it. It returns the target as a column.
func (k *block) target(e syntax.Expr, clause string) *tree.Column {
	i := k.shownTarget(e, clause)
	if i < 0 {
		bound := k.expr(e, k.scope)
		if i = slices.IndexFunc(k.targets, func(t column) bool { return equal(t.expr, bound) }); i < 0 {
			i, k.targets = len(k.targets), append(k.targets, column{expr: bound})
			checkWidth(len(k.targets))
		}
	}
	return k.targetAt(i)
}

func (k *block) targetAt(i int) *tree.Column {
	k.targets[i].expr = k.typed(k.targets[i].expr)
	check(function.CheckComparable(k.targets[i].expr.Type()))
	return &tree.Column{Index: i, Of: k.targets[i].expr.Type()}
}

// shownTarget returns the target that a number or a bare name stands for, or -1.
func (k *block) shownTarget(e syntax.Expr, clause string) int {
	found := -1
	switch e := e.(type) {
	case *syntax.Literal:
		n, err := strconv.ParseInt(e.Text, 10, 32)
		if e.Kind != syntax.Number || err != nil {
			failAt(e.Position, value.SyntaxError, "non-integer constant in %s", clause)
		}
		if n < 1 || int(n) > k.shown {
			failAt(e.Position, invalidColumnReference, "%s position %d is not in select list", clause, n)
		}
		return int(n) - 1
	case *syntax.Column:
		if e.Table != "" || clause == "GROUP BY" && named(k.scope.columns, e.Name, e.Position) != nil {
			return -1
		}
		for i, t := range k.targets[:k.shown] {
			if t.name == e.Name && found < 0 {
				found = i
			} else if t.name == e.Name && !equal(t.expr, k.targets[found].expr) {
				failAt(e.Position, value.AmbiguousColumn, "%s %q is ambiguous", clause, e.Name)
			}
		}
	}
	return found
}

func (k *block) sortKeys(order []syntax.SortKey) (keys []tree.SortKey) {
	checkWidth(len(order))
	for _, o := range order {
		keys = append(keys, tree.SortKey{Expr: k.target(o.Expr, "ORDER BY"), Desc: o.Desc, NullsFirst: o.NullsFirst})
	}
	return keys
}

func (k *block) groupKeys(items []syntax.Expr) (groups []tree.Expr) {
	checkWidth(len(items))
	for _, item := range items {
		i := k.target(item, "GROUP BY").Index
		e := k.targets[i].expr
		forbid([]tree.Expr{e}, "GROUP BY", tree.Aggregating, tree.Windowing, tree.SetReturning)
		if !containsEqual(groups, e) {
			groups = append(groups, e)
		}
	}
	return groups
}

// distinctKeys returns the targets in which rows must differ, and the order, which DISTINCT ON makes longer.
func (k *block) distinctKeys(body *syntax.Block, order []tree.SortKey) (on []tree.Expr, _ []tree.SortKey) {
	isOn := func(key tree.SortKey) bool { return containsEqual(on, key.Expr) }
	if body.Distinct {
		for i := range k.shown {
			on = append(on, k.targetAt(i))
		}
		if slices.ContainsFunc(order, func(key tree.SortKey) bool { return !isOn(key) }) {
			fail(invalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		}
		k.targets = k.targets[:k.shown]
		return on, order
	}
	checkWidth(len(body.DistinctOn))
	for _, e := range body.DistinctOn {
		on = append(on, k.target(e, "DISTINCT ON"))
	}
	leading := 0
	for leading < len(order) && isOn(order[leading]) {
		leading++
	}
	for _, e := range on {
		switch {
		case slices.ContainsFunc(order[:leading], func(key tree.SortKey) bool { return equal(key.Expr, e) }):
		case leading < len(order):
			fail(invalidColumnReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		default:
			order, leading = append(order, tree.SortKey{Expr: e}), leading+1
		}
	}
	return on, order
}

// rewrite applies f to every expression that is still to be computed.
func (k *block) rewrite(f func(tree.Expr) tree.Expr) {
	for i := range k.targets {
		k.targets[i].expr = f(k.targets[i].expr)
	}
	for i, c := range k.expansions {
		k.expansions[i] = tree.MapOperands(c, f).(*tree.Call)
	}
	for i, c := range k.windowCalls {
		k.windowCalls[i] = c.mapped(f)
	}
}

// place makes each placeholder of one kind a column.
func (k *block) place(kind tree.Kind, position func(*placeholder) int) {
	var visit func(tree.Expr) tree.Expr
	visit = func(e tree.Expr) tree.Expr {
		if p, ok := e.(*placeholder); ok && p.kind == kind {
			return &tree.Column{Index: position(p), Of: p.of}
		}
		return tree.MapOperands(e, visit)
	}
	k.rewrite(visit)
}

func (k *block) aggregate(input tree.Node, groups []tree.Expr, having tree.Expr) tree.Node {
	var grouped func(tree.Expr) tree.Expr
	grouped = func(e tree.Expr) tree.Expr {
		if _, isConst := e.(*tree.Const); isConst {
			return e
		}
		if i := slices.IndexFunc(groups, func(g tree.Expr) bool { return equal(g, e) }); i >= 0 {
			return &tree.Column{Index: i, Of: e.Type()}
		}
		switch e := e.(type) {
		case *placeholder:
			if e.kind == tree.Aggregating {
				return &tree.Column{Index: len(groups) + e.index, Of: e.of}
			}
		case *tree.Column:
			fail(value.GroupingError, "column %q must appear in the GROUP BY clause or be used in an aggregate function", k.nameOf(e))
		}
		return tree.MapOperands(e, grouped)
	}
	k.rewrite(grouped)
	node := &tree.Aggregate{Input: input, Groups: groups, Calls: k.aggregates}
	if having == nil {
		return node
	}
	return &tree.Filter{Input: node, Where: []tree.Expr{grouped(having)}}
}

func (k *block) nameOf(e *tree.Column) string {
	for _, t := range k.scope.tables {
		if i := slices.IndexFunc(t.columns, func(c column) bool { return equal(c.expr, e) }); i >= 0 {
			return t.name + "." + t.columns[i].name
		}
	}
	return "?column?"
}

// expand adds the node for the set-returning functions of the select list.
func (k *block) expand(input tree.Node) tree.Node {
	if len(k.expansions) == 0 {
		return input
	}
	firsts := []int{len(input.Types())}
	for i, c := range k.expansions {
		firsts = append(firsts, firsts[i]+len(c.Func.Results()))
	}
	k.place(tree.SetReturning, func(p *placeholder) int { return firsts[p.index] + p.part })
	return &tree.Expand{Input: input, Calls: k.expansions}
}
