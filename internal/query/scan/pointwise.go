package scan

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/sampling/derive"
)

// MakePointwise has the item's value follow from the values that hold at each time: see derive.Program. A formula then does
// without the inputs that AND and OR can spare. It must come after all else that sets the Program, but before Limit.
func (it *Item) MakePointwise() {
	it.Pointwise = true
	for i := range it.Inputs {
		if it.derived == nil {
			it.Inputs[i].AtPoints = it.origins[i].sameTime && it.Follows()
			continue
		}
		noValue, _ := it.Expr.Needs(i)
		_, untrue := it.Where.Needs(i)
		it.Inputs[i].Optional = !noValue && !untrue && !it.Beside.Names(i)
	}
}

// CutRises has an increase count only under the item's condition, unless that is about the counter alone. Neither its hold nor
// an outage stops a counter, so the condition gets inputs of its own for it, with no such limits.
func (it *Item) CutRises() {
	for i, o := range it.origins {
		isCounter := it.Expr.Names(i) || o.test != nil || len(it.fields) == 1 && o.field == it.fields[0]
		it.CutsRises = it.CutsRises || !isCounter && it.Where.Names(i)
	}
	for i, o := range it.origins {
		if !it.CutsRises || !it.Expr.Names(i) || !it.Where.Names(i) || o.text != nil {
			continue
		}
		o.endless = true
		limited, endless := formula.OfInput(i)[0], it.addInput(o, derive.Input{Hold: cluster.HoldForever})[0]
		it.Where = slices.Clone(it.Where)
		for k, step := range it.Where {
			if step == limited {
				it.Where[k] = endless
			}
		}
	}
}

// tellingFields returns some of the item's own fields. A device that has none of them has no value. If it returns none, any may.
func (it *Item) tellingFields() (names []string) {
	for i, o := range it.origins {
		if o.field != "" && !it.Inputs[i].Optional {
			return []string{o.field}
		}
	}
	for i, o := range it.origins {
		if !it.Expr.Names(i) {
			continue
		}
		if o.field == "" {
			return nil
		}
		names = append(names, o.field)
	}
	return names
}
