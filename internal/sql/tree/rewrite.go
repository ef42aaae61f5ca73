package tree

import "slices"

// Rewrite offers each node to f from the top down, also those of subqueries.
// If f returns a node, that takes its place as it is. If f returns nil, the node stays, and those below it are offered.
func Rewrite(n Node, f func(Node) Node) Node {
	if replaced := f(n); replaced != nil {
		return replaced
	}
	return MapBelow(n, func(below Node) Node { return Rewrite(below, f) })
}

// MapBelow returns n with f applied to its inputs, and to the queries in its expressions.
func MapBelow(n Node, f func(Node) Node) Node {
	return MapSubqueries(MapInputs(n, f), f)
}

// MapSubqueries returns n with f applied to the queries in its own expressions.
func MapSubqueries(n Node, f func(Node) Node) Node {
	var visit func(Expr) Expr
	visit = func(e Expr) Expr {
		e = MapOperands(e, visit)
		if s, ok := e.(*Subquery); ok {
			s.Query = f(s.Query) // s is a copy
		}
		return e
	}
	return MapExprs(n, visit)
}

// Inputs returns the nodes that MapInputs visits.
func Inputs(n Node) []Node {
	var all []Node
	MapInputs(n, func(in Node) Node { all = append(all, in); return in })
	return all
}

// Exprs returns the expressions that MapExprs visits.
func Exprs(n Node) []Expr {
	var all []Expr
	MapExprs(n, func(e Expr) Expr { all = append(all, e); return e })
	return all
}

// MapInputs returns n with f applied to each node directly below it.
func MapInputs(n Node, f func(Node) Node) Node {
	switch n := n.(type) {
	case *Filter:
		return &Filter{f(n.Input), n.Where}
	case *Project:
		return &Project{f(n.Input), n.Exprs}
	case *Expand:
		return &Expand{f(n.Input), n.Calls, n.Ordinality}
	case *Aggregate:
		return &Aggregate{f(n.Input), n.Groups, n.Calls}
	case *Window:
		return &Window{f(n.Input), n.Partition, n.Order, n.Calls}
	case *Join:
		return &Join{n.Kind, f(n.Left), f(n.Right), n.On, n.Lateral}
	case *Sort:
		return &Sort{f(n.Input), n.Keys}
	case *Limit:
		return &Limit{f(n.Input), n.Count, n.Offset}
	case *Distinct:
		return &Distinct{f(n.Input), n.On}
	case *SetOp:
		return &SetOp{n.Kind, n.All, f(n.Left), f(n.Right)}
	case *With:
		queries := slices.Clone(n.Queries)
		for i, q := range queries {
			queries[i] = f(q)
		}
		return &With{queries, f(n.Input)}
	}
	return n
}

// MapExprs returns n with f applied to each of its own expressions.
func MapExprs(n Node, f func(Expr) Expr) Node {
	switch n := n.(type) {
	case *Values:
		rows := slices.Clone(n.Rows)
		for i, row := range rows {
			rows[i] = mapAll(row, f)
		}
		return &Values{rows, n.Of}
	case *Filter:
		return &Filter{n.Input, mapAll(n.Where, f)}
	case *Project:
		return &Project{n.Input, mapAll(n.Exprs, f)}
	case *Expand:
		calls := slices.Clone(n.Calls)
		for i, c := range calls {
			calls[i] = &Call{c.Func, mapAll(c.Args, f)}
		}
		return &Expand{n.Input, calls, n.Ordinality}
	case *Aggregate:
		groups, calls := mapAll(n.Groups, f), slices.Clone(n.Calls)
		for i, c := range calls {
			calls[i] = c.Map(f)
		}
		return &Aggregate{n.Input, groups, calls}
	case *Window:
		partition, order, calls := mapAll(n.Partition, f), MapKeys(n.Order, f), slices.Clone(n.Calls)
		for i := range calls {
			c := &calls[i]
			c.AggregateCall = c.Map(f)
			c.Start.Offset, c.End.Offset = mapOptional(c.Start.Offset, f), mapOptional(c.End.Offset, f)
		}
		return &Window{n.Input, partition, order, calls}
	case *Join:
		return &Join{n.Kind, n.Left, n.Right, mapAll(n.On, f), mapBindings(n.Lateral, f)}
	case *Sort:
		return &Sort{n.Input, MapKeys(n.Keys, f)}
	case *Limit:
		return &Limit{n.Input, mapOptional(n.Count, f), mapOptional(n.Offset, f)}
	case *Distinct:
		return &Distinct{n.Input, mapAll(n.On, f)}
	}
	return n
}

// Map returns c with f applied to each of its expressions.
func (c AggregateCall) Map(f func(Expr) Expr) AggregateCall {
	return AggregateCall{c.Func, mapAll(c.Args, f), c.Distinct, MapKeys(c.Order, f), mapOptional(c.Filter, f)}
}

// MapKeys returns the keys with f applied to each expression.
func MapKeys(keys []SortKey, f func(Expr) Expr) []SortKey {
	out := slices.Clone(keys)
	for i := range out {
		out[i].Expr = f(out[i].Expr)
	}
	return out
}

// FreeSlots returns the slots that n reads, and that an enclosing query must bind. If there are none, n always has the same rows.
func FreeSlots(n Node) []int {
	var read, bound []int
	bind := func(bindings []Binding) {
		for _, b := range bindings {
			bound = append(bound, b.Slot)
		}
	}
	if j, ok := n.(*Join); ok {
		bind(j.Lateral)
	}
	for _, in := range Inputs(n) {
		read = append(read, FreeSlots(in)...)
	}
	for _, e := range Exprs(n) {
		Walk(e, func(e Expr) {
			switch e := e.(type) {
			case *Outer:
				read = append(read, e.Slot)
			case *Subquery:
				bind(e.Bindings)
				read = append(read, FreeSlots(e.Query)...)
			}
		})
	}
	slices.Sort(read)
	return slices.DeleteFunc(slices.Compact(read), func(slot int) bool { return slices.Contains(bound, slot) })
}
