package exec

import (
	"cmp"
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

// addAll adds each row to the state at its position. An argument that is a column is passed where it lies.
func (a *aggregator) addAll(states []tree.State, positions []int, batch []row, held *account) error {
	t := a.operands
	if a.filter != nil || len(t.values) > 1 || len(t.values) != len(t.copied) || a.Func.TakesNulls {
		for i, in := range batch {
			if err := a.add(states[positions[i]], in, held); err != nil {
				return err
			}
		}
		return nil
	}
	first, end, total := 0, len(t.copied), 0
	if end > 0 {
		first = t.copied[0][1]
		end += first
	}
	for i, in := range batch {
		if args := in[first:end]; !hasNull(args) {
			grown, err := states[positions[i]].Add(args)
			if total += grown; total > budgetStep && err == nil {
				total, err = 0, held.take(total)
			}
			if err != nil {
				return err
			}
		}
	}
	return held.take(total)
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

func (s *sortingState) Result(settings *value.Settings) (value.Value, error) {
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
	return s.State.Result(settings)
}

// groups has the groups so far, in the order in which they were first seen.
type groups struct {
	*run
	keyer  *keyer
	calls  []*aggregator
	keys   store
	states []tree.State // those of each group in turn
	byKey  map[string]int

	current int   // the group of the last row
	firsts  []int // for each row of a batch, where its group's states begin
}

func (g *groups) find(in row) error {
	if changed, err := g.keyer.advance(in); err != nil || !changed && len(g.byKey) > 0 {
		return err
	}
	var known bool
	if g.current, known = g.byKey[string(g.keyer.key)]; known {
		return nil
	}
	g.current = len(g.byKey)
	g.byKey[string(g.keyer.key)] = g.current
	return g.start(len(g.keyer.key), g.keyer.values)
}

// add finds the groups of a whole batch, and then feeds one call after the other.
func (g *groups) add(batch []row) error {
	g.firsts = slices.Grow(g.firsts[:0], len(batch))[:len(batch)]
	for i := 0; i < len(batch) && len(g.keyer.types) > 0; i++ {
		if err := g.find(batch[i]); err != nil {
			return err
		}
		g.firsts[i] = g.current * len(g.calls)
	}
	for k, a := range g.calls {
		if err := cmp.Or(a.addAll(g.states[min(k, len(g.states)):], g.firsts, batch, g.keys.account), g.stopped()); err != nil {
			return err
		}
	}
	return nil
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
	r.readWhole(n)
	input, keyer, out := r.node(n.Input), r.keyer(n.Groups), r.newOutput(n.Types())
	calls := make([]*aggregator, len(n.Calls))
	for i, c := range n.Calls {
		calls[i] = r.aggregator(c)
	}
	return func(emit sink) error {
		held := r.newAccount()
		defer held.close()
		g := &groups{run: r, keyer: keyer, calls: calls, keys: store{account: held}, byKey: map[string]int{}}
		if len(n.Groups) == 0 {
			if err := g.find(nil); err != nil {
				return err
			}
		}
		if err := input(g.add); err != nil {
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
			if results[i], err = g.states[group*len(results)+i].Result(g.settings); err != nil {
				return err
			}
		}
		if err = out.keep(); err != nil {
			return err
		}
	}
	return nil
}
