package exec

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// binder sets the slots of an inner query from a row.
func (r *run) binder(bindings []tree.Binding) func(row) error {
	var slots []*value.Value
	var exprs []evaluator
	for _, b := range bindings {
		slots, exprs = append(slots, r.slot(b.Slot)), append(exprs, r.expr(b.Expr))
	}
	return func(in row) (err error) {
		for i := 0; i < len(slots) && err == nil; i++ {
			*slots[i], err = exprs[i](in)
		}
		return err
	}
}

// maxRememberedBytes bounds the results that a correlated subquery remembers.
const maxRememberedBytes = 8 << 20

func (r *run) subquery(e *tree.Subquery) evaluator {
	free := tree.FreeSlots(e.Query)
	bind, query := r.binder(e.Bindings), r.compiledAs(len(free) > 0, e.Query)
	compute := r.remembered(outersOf(e.Query, free), func(held *account) (value.Value, error) { return collect(e.Kind, query, held) })
	eval := func(in row) (value.Value, error) {
		if err := bind(in); err != nil {
			return value.Null, err
		}
		return compute()
	}
	if e.Op == nil {
		return eval
	}
	return r.comparedWithArray(r.expr(e.Left), e.Op, e.Kind == tree.AllRows, eval, len(free) == 0)
}

// outersOf returns an expression for each of some slots that n reads.
func outersOf(n tree.Node, slots []int) []tree.Expr {
	outers := make([]tree.Expr, len(slots))
	tree.Rewrite(n, func(n tree.Node) tree.Node {
		for _, e := range tree.Exprs(n) {
			tree.Walk(e, func(e tree.Expr) {
				if o, ok := e.(*tree.Outer); ok && slices.Contains(slots, o.Slot) {
					outers[slices.Index(slots, o.Slot)] = o
				}
			})
		}
		return nil
	})
	return outers
}

// equalMeansSame reports whether equal values of a type are the same in every way, as 0 and -0, or 1.0 and 1.00, are not.
func equalMeansSame(t value.Type) bool {
	return t != value.Float4 && t != value.Float8 && t != value.Numeric && t != value.Interval && t != value.Bpchar && t.Elem() == 0
}

// remembered computes a value once for each combination of the values that it depends on, as far as there is room.
func (r *run) remembered(dependsOn []tree.Expr, compute func(*account) (value.Value, error)) func() (value.Value, error) {
	keyer, results, room, held := r.keyer(dependsOn), map[string]value.Value{}, maxRememberedBytes, r.newAccount()
	if slices.ContainsFunc(keyer.types, func(t value.Type) bool { return !equalMeansSame(t) }) {
		room = 0
	}
	return func() (value.Value, error) {
		key, err := keyer.keyOf(nil)
		if v, ok := results[string(key)]; ok || err != nil {
			return v, err
		}
		v, err := compute(held)
		if held.close(); err != nil {
			return v, err
		}
		if room <= 0 {
			return v, r.stopped()
		}
		bytes := entryBytes + len(key) + v.Bytes()
		results[string(key)], room = v, room-bytes
		return v, r.lasting.take(bytes)
	}
}

// collect makes one value of a subquery's rows. For ANY and ALL that is an array.
func collect(kind tree.SubqueryKind, query source, held *account) (value.Value, error) {
	var values []value.Value
	found := false
	err := until(query, func(batch []row) (bool, error) {
		if found = found || len(batch) > 0; kind == tree.Exists {
			return !found, nil
		}
		for _, in := range batch {
			if values = append(values, in[0]); kind == tree.OneValue && len(values) > 1 {
				return false, value.Errorf(value.CardinalityViolation, "more than one row returned by a subquery used as an expression")
			}
			if err := held.take(valueBytes + in[0].Bytes()); err != nil {
				return false, err
			}
		}
		return true, nil
	})
	switch {
	case kind == tree.Exists:
		return value.NewBool(found), err
	case kind != tree.OneValue:
		return value.NewArray(values), err
	case found:
		return values[0], err
	}
	return value.Null, err
}

func (r *run) quantified(e *tree.Quantified) evaluator {
	_, fixed := e.Array.(*tree.Const)
	return r.comparedWithArray(r.expr(e.Left), e.Op, e.All, r.expr(e.Array), fixed)
}

// comparedWithArray is ANY or ALL. For IN and NOT IN, an array that is fixed becomes a set.
func (r *run) comparedWithArray(left evaluator, op *tree.Function, all bool, array evaluator, fixed bool) evaluator {
	test := r.comparingEach(op, all)
	if fixed && (all && isComparison(op, "<>") || !all && isComparison(op, "=")) {
		test = r.lookingUp(op.Params[0], all)
	}
	return func(in row) (value.Value, error) {
		v, err := left(in)
		if err != nil {
			return v, err
		}
		elements, err := array(in)
		switch {
		case err != nil || elements.IsNull():
			return value.Null, err
		case len(elements.Array()) == 0:
			return value.NewBool(all), nil
		case v.IsNull():
			return v, nil
		}
		return test(v, elements.Array())
	}
}

type arrayTest func(v value.Value, elements []value.Value) (value.Value, error)

func (r *run) comparingEach(op *tree.Function, all bool) arrayTest {
	body, args := op.Body(), make([]value.Value, 2)
	return func(v value.Value, elements []value.Value) (value.Value, error) {
		result := value.NewBool(all)
		for _, element := range elements {
			if element.IsNull() {
				result = value.Null
				continue
			}
			args[0], args[1] = v, element
			if outcome, err := body(r.settings, args); err != nil || outcome.Bool() != all {
				return outcome, err
			}
			if err := r.stopped(); err != nil {
				return value.Null, err
			}
		}
		return result, nil
	}
}

func (r *run) lookingUp(of value.Type, negated bool) arrayTest {
	var (
		set    map[string]bool
		absent value.Value
		key    []byte
	)
	return func(v value.Value, elements []value.Value) (value.Value, error) {
		if set == nil {
			if err := r.lasting.take(entryBytes*len(elements) + bytesOf(elements)); err != nil {
				return value.Null, err
			}
			set = map[string]bool{}
			for _, element := range elements {
				set[string(value.AppendKey(key[:0], of, element))] = true
			}
			if !slices.ContainsFunc(elements, value.Value.IsNull) {
				absent = value.NewBool(negated)
			}
		}
		if key = value.AppendKey(key[:0], of, v); set[string(key)] {
			return value.NewBool(!negated), nil
		}
		return absent, nil
	}
}
