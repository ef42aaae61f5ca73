package bind

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// windowDefinition is a bound window. Of its WindowCall, only the frame is set.
type windowDefinition struct {
	partition []tree.Expr
	order     []tree.SortKey
	hasFrame  bool
	tree.WindowCall
}

// windowCall is a definition whose AggregateCall is set too.
type windowCall windowDefinition

func (c windowCall) mapped(f func(tree.Expr) tree.Expr) windowCall {
	c.partition, c.order, c.AggregateCall = slices.Clone(c.partition), tree.MapKeys(c.order, f), c.Map(f)
	for i, e := range c.partition {
		c.partition[i] = f(e)
	}
	return c
}

func sameWindow(x, y windowCall) bool {
	return equalAll(x.partition, y.partition) && equalKeys(x.order, y.order)
}

func equalWindowCalls(x, y windowCall) bool {
	sameBound := func(x, y tree.FrameBound) bool {
		return x.Unbounded == y.Unbounded && x.Preceding == y.Preceding && equal(x.Offset, y.Offset)
	}
	return sameWindow(x, y) && equalCalls(x.AggregateCall, y.AggregateCall) && x.Unit == y.Unit && sameBound(x.Start, y.Start) && sameBound(x.End, y.End)
}

func (k *block) defineWindows(named []syntax.NamedWindow) {
	k.namedWindows = map[string]*windowDefinition{}
	for _, w := range named {
		if k.namedWindows[w.Name] != nil {
			fail(windowingError, "window %q is already defined", w.Name)
		}
		k.namedWindows[w.Name] = k.defineWindow(w.Window)
	}
}

func (k *block) defineWindow(w *syntax.Window) *windowDefinition {
	d := &windowDefinition{}
	if w.Base != "" {
		base := k.namedWindows[w.Base]
		if base == nil {
			fail(value.UndefinedObject, "window %q does not exist", w.Base)
		}
		k.step(len(base.partition) + len(base.order))
		if w.Bare {
			return base
		}
		if w.Partition != nil || base.hasFrame || base.order != nil && w.Order != nil {
			fail(windowingError, "cannot override the clauses of window %q", w.Base)
		}
		d.partition, d.order = base.partition, base.order
	}
	k.scope.in("window definitions", aggregates, func() {
		for _, e := range k.exprs(w.Partition, k.scope) {
			e = k.typed(e)
			check(function.CheckComparable(e.Type()))
			d.partition = append(d.partition, e)
		}
		if w.Order != nil {
			d.order = k.orderOf(w.Order, k.scope)
		}
	})
	if d.Start = (tree.FrameBound{Unbounded: true, Preceding: true}); w.Frame != nil {
		k.setFrame(d, w.Frame)
	}
	return d
}

var frameUnits = map[string]tree.FrameUnit{"range": tree.InRange, "rows": tree.InRows, "groups": tree.InGroups}

func (k *block) setFrame(d *windowDefinition, f *syntax.Frame) {
	side := func(b syntax.Bound) int {
		switch {
		case b.Preceding:
			return -1
		case b.Unbounded || b.Offset != nil:
			return 1
		}
		return 0
	}
	if side(f.Start) > side(f.End) || f.Start.Unbounded && !f.Start.Preceding || f.End.Unbounded && f.End.Preceding {
		fail(windowingError, "the frame ends before it starts")
	}
	if d.hasFrame, d.Unit = true, frameUnits[f.Unit]; d.Unit == tree.InGroups && d.order == nil {
		fail(windowingError, "GROUPS mode requires an ORDER BY clause")
	}
	d.Start, d.End = k.frameBound(d, f.Start), k.frameBound(d, f.End)
}

func (k *block) frameBound(d *windowDefinition, from syntax.Bound) tree.FrameBound {
	b := tree.FrameBound{Unbounded: from.Unbounded, Preceding: from.Preceding}
	if from.Offset == nil {
		return b
	}
	b.Offset = k.expr(from.Offset, &scope{parent: k.scope.parent, clause: "a frame"})
	if d.Unit != tree.InRange {
		b.Offset = k.assign(b.Offset, value.Int8, "a frame")
		return b
	}
	if len(d.order) != 1 {
		fail(windowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	key := d.order[0].Expr.Type()
	f, err := function.Resolve(function.InRange, []value.Type{key, key, b.Offset.Type(), value.Bool, value.Bool}, nil)
	if err != nil || f.Params[0] != key {
		refuse("RANGE with a column of type %s and an offset of type %s", key, b.Offset.Type())
	}
	b.InRange, b.Offset = f, k.coerce(b.Offset, f.Params[2], function.Implicit)
	return b
}

func (k *block) windowCall(call tree.AggregateCall, over *syntax.Window) tree.Expr {
	forbid(operandsOf(call), "a window function's arguments", tree.Windowing, tree.SetReturning)
	c := windowCall(*k.defineWindow(over))
	c.AggregateCall = call
	return &placeholder{kind: tree.Windowing, index: positionIn(&k.windowCalls, c, equalWindowCalls), of: call.Func.Result}
}

// window adds a node for each partition and order that the window functions have.
func (k *block) window(input tree.Node) tree.Node {
	if len(k.windowCalls) == 0 {
		return input
	}
	positions, width := map[int]int{}, len(input.Types())
	for first, c := range k.windowCalls {
		if _, placed := positions[first]; placed {
			continue
		}
		k.step(width) // each node copies every column
		node := &tree.Window{Input: input, Partition: c.partition, Order: c.order}
		for i, other := range k.windowCalls {
			if sameWindow(c, other) {
				node.Calls, positions[i] = append(node.Calls, other.WindowCall), width
				width++
			}
		}
		input = node
	}
	k.place(tree.Windowing, func(p *placeholder) int { return positions[p.index] })
	return input
}
