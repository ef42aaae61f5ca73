package exec

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// aggregator feeds the states of one call.
type aggregator struct {
	tree.AggregateCall
	filter []evaluator
	// operands has the arguments, and then the keys of the call's own order.
	operands *tuple
	args     []value.Value
}

func (r *run) aggregator(c tree.AggregateCall) *aggregator {
	operands := slices.Clone(c.Args)
	for _, key := range c.Order {
		operands = append(operands, key.Expr)
	}
	a := &aggregator{AggregateCall: c, operands: r.tuple(operands)}
	if a.args = a.operands.values[:len(c.Args)]; c.Filter != nil {
		a.filter = []evaluator{r.expr(c.Filter)}
	}
	return a
}

// takes computes the operands, and reports whether the row counts.
func (a *aggregator) takes(in row) (bool, error) {
	if a.filter != nil {
		if ok, err := passes(a.filter, in); !ok {
			return false, err
		}
	}
	err := a.operands.compute(in)
	return err == nil && (a.Func.TakesNulls || !hasNull(a.args)), err
}

func (a *aggregator) add(state tree.State, in row, held *account) error {
	if ok, err := a.takes(in); !ok {
		return err
	}
	grown, err := state.Add(a.operands.values)
	if err == nil && grown > 0 {
		return held.take(grown)
	}
	return err
}

func (r *run) newState(a *aggregator, held *account) (tree.State, error) {
	if a.Func.NewState == nil {
		return nil, a.Func.Refusal()
	}
	const stateBytes = 32 // a state's place in a list that grows
	state, size := a.Func.NewState(), stateBytes+a.Func.StateBytes
	if len(a.Order) > 0 {
		sorting := &sortingState{State: state, run: r, arity: len(a.Args), rows: store{account: held}}
		for i, key := range a.Order {
			sorting.order = append(sorting.order, orderKeyOf(len(a.Args)+i, key))
		}
		state, size = sorting, size+8*entryBytes
	}
	if a.Distinct {
		state, size = &distinctState{State: state, types: tree.TypesOf(a.Args), seen: tally{held, map[string]int{}}}, size+8*entryBytes
	}
	return state, held.take(size)
}

// distinctState passes each combination of arguments on once.
type distinctState struct {
	tree.State
	types []value.Type
	seen  tally
	key   []byte
}

func (s *distinctState) Add(operands []value.Value) (int, error) {
	s.key = appendKey(s.key[:0], s.types, operands)
	if isNew, err := s.seen.add(s.key, false); !isNew || err != nil {
		return 0, err
	}
	return s.State.Add(operands)
}

// sortingState passes all arguments on in order, when its one result is asked for.
type sortingState struct {
	tree.State
	run   *run
	arity int
	order order
	rows  store
}

func (s *sortingState) Add(operands []value.Value) (int, error) { return 0, s.rows.add(operands) }

func (s *sortingState) Result() (value.Value, error) {
	if err := s.run.sortRows(s.rows.rows, s.order); err != nil {
		return value.Null, err
	}
	for _, operands := range s.rows.rows {
		grown, err := s.State.Add(operands[:s.arity])
		if err == nil {
			err = s.rows.take(grown)
		}
		if err != nil {
			return value.Null, err
		}
	}
	return s.State.Result()
}

// groups has the groups so far, in the order in which they were first seen.
type groups struct {
	*run
	calls  []*aggregator
	keys   store
	states []tree.State // those of each group in turn
	byKey  map[string]int

	// Neighbours mostly belong to one group.
	lastKey []byte
	last    int
}

func (g *groups) find(key []byte, values []value.Value) (int, error) {
	if len(g.byKey) > 0 && bytes.Equal(key, g.lastKey) {
		return g.last, nil
	}
	i, known := g.byKey[string(key)]
	if !known {
		i = len(g.byKey)
		g.byKey[string(key)] = i
		if err := g.start(len(key), values); err != nil {
			return 0, err
		}
	}
	g.lastKey, g.last = append(g.lastKey[:0], key...), i
	return i, nil
}

func (g *groups) start(keyBytes int, values []value.Value) error {
	for _, a := range g.calls {
		state, err := g.newState(a, g.keys.account)
		if err != nil {
			return err
		}
		g.states = append(g.states, state)
	}
	if err := g.keys.take(entryBytes + keyBytes); err != nil {
		return err
	}
	return g.keys.add(values)
}

func (r *run) aggregate(n *tree.Aggregate) source {
	input, keyer, out := r.node(n.Input), r.keyer(n.Groups), &output{width: len(n.Groups) + len(n.Calls)}
	calls := make([]*aggregator, len(n.Calls))
	for i, c := range n.Calls {
		calls[i] = r.aggregator(c)
	}
	return func(emit sink) error {
		held := r.newAccount()
		defer held.close()
		g := &groups{run: r, calls: calls, keys: store{account: held}, byKey: map[string]int{}}
		if len(n.Groups) == 0 {
			if _, err := g.find(nil, nil); err != nil {
				return err
			}
		}
		err := eachRow(input, func(in row) error {
			group := 0
			if len(n.Groups) > 0 {
				key, err := keyer.keyOf(in)
				if err == nil {
					group, err = g.find(key, keyer.values)
				}
				if err != nil {
					return err
				}
			}
			for i, a := range calls {
				if err := a.add(g.states[group*len(calls)+i], in, held); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		return out.fill(emit, func() error { return g.results(out) })
	}
}

func (g *groups) results(out *output) (err error) {
	for group, key := range g.keys.rows {
		made := out.next()
		results := made[copy(made, key):]
		for i := range results {
			if results[i], err = g.states[group*len(results)+i].Result(); err != nil {
				return err
			}
		}
		if err = g.worked(1); err == nil {
			err = out.keep()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
