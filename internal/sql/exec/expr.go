package exec

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// evaluator computes an expression from a row.
type evaluator func(row) (value.Value, error)

func (r *run) expr(e tree.Expr) evaluator {
	switch e := e.(type) {
	case *tree.Column:
		i := e.Index
		return func(in row) (value.Value, error) { return in[i], nil }
	case *tree.Const:
		return func(row) (value.Value, error) { return e.Value, nil }
	case *tree.Outer:
		slot := r.slot(e.Slot)
		return func(row) (value.Value, error) { return *slot, nil }
	case *tree.Call:
		return r.callOf(e)
	case *tree.Case:
		return r.caseOf(e)
	case *tree.Quantified:
		return r.quantified(e)
	case *tree.Subquery:
		return r.subquery(e)
	}
	return func(row) (value.Value, error) {
		return value.Null, value.Errorf(value.UndefinedParameter, "a parameter has no value")
	}
}

func (r *run) exprs(exprs []tree.Expr) []evaluator {
	all := make([]evaluator, len(exprs))
	for i, e := range exprs {
		all[i] = r.expr(e)
	}
	return all
}

// tuple computes several expressions into a buffer of its own. Constants are put there once, and columns copied without a call.
type tuple struct {
	values   []value.Value
	copied   [][2]int // a place in values, and a column
	computed []computedPlace
}

type computedPlace struct {
	place int
	eval  evaluator
}

func (r *run) tuple(exprs []tree.Expr) *tuple {
	t := &tuple{values: make([]value.Value, len(exprs))}
	for i, e := range exprs {
		switch e := e.(type) {
		case *tree.Const:
			t.values[i] = e.Value
		case *tree.Column:
			t.copied = append(t.copied, [2]int{i, e.Index})
		default:
			t.computed = append(t.computed, computedPlace{i, r.expr(e)})
		}
	}
	return t
}

func (t *tuple) compute(in row) (err error) {
	for _, c := range t.copied {
		t.values[c[0]] = in[c[1]]
	}
	for _, c := range t.computed {
		if t.values[c.place], err = c.eval(in); err != nil {
			return err
		}
	}
	return nil
}

func hasNull(values []value.Value) bool {
	for i := range values {
		if values[i].IsNull() {
			return true
		}
	}
	return false
}

func (r *run) callOf(c *tree.Call) evaluator {
	switch c.Func.Name {
	case tree.And, tree.Or:
		return connective(r.exprs(c.Args), c.Func.Name == tree.Or)
	case tree.Coalesce:
		args := r.exprs(c.Args)
		return func(in row) (v value.Value, err error) {
			for i := 0; i < len(args) && v.IsNull() && err == nil; i++ {
				v, err = args[i](in)
			}
			return v, err
		}
	}
	args, body, strict := r.tuple(c.Args), c.Func.Body(), !c.Func.TakesNulls
	eval := func(in row) (value.Value, error) {
		if err := args.compute(in); err != nil || strict && hasNull(args.values) {
			return value.Null, err
		}
		return body(r.settings, args.values)
	}
	if strict && len(args.copied) == 1 && len(args.computed) == 0 && !slices.ContainsFunc(c.Args, isNullConstant) {
		place, column := &args.values[args.copied[0][0]], args.copied[0][1]
		eval = func(in row) (value.Value, error) { // the commonest call, of one column and some constants
			if *place = in[column]; in[column].IsNull() {
				return value.Null, nil
			}
			return body(r.settings, args.values)
		}
	}
	if !c.Func.Result.IsLong() {
		return withPlainFloats(c, eval)
	}
	// A statement may have very many such calls, each of whose results is held until its next.
	largest := peak{bytes: 256}
	return func(in row) (value.Value, error) {
		v, err := eval(in)
		if err != nil {
			return v, err
		}
		return v, largest.reach(r, v.Bytes())
	}
}

func isNullConstant(e tree.Expr) bool {
	c, ok := e.(*tree.Const)
	return ok && c.Value.IsNull()
}

// connective is AND, or with decisive true OR.
func connective(args []evaluator, decisive bool) evaluator {
	return func(in row) (value.Value, error) {
		result := value.NewBool(!decisive)
		for _, arg := range args {
			switch v, err := arg(in); {
			case err != nil:
				return v, err
			case v.IsNull():
				result = v
			case v.Bool() == decisive:
				return v, nil
			}
		}
		return result, nil
	}
}

func (r *run) caseOf(c *tree.Case) evaluator {
	when, then, otherwise := r.exprs(c.When), r.exprs(c.Then), r.expr(c.Else)
	return func(in row) (value.Value, error) {
		for i, test := range when {
			if v, err := test(in); err != nil {
				return v, err
			} else if v.Bool() {
				return then[i](in)
			}
		}
		return otherwise(in)
	}
}

// passes reports whether every condition is true.
func passes(conditions []evaluator, in row) (bool, error) {
	for _, test := range conditions {
		if v, err := test(in); err != nil || !v.Bool() {
			return false, err
		}
	}
	return true, nil
}

// keyer makes the key under which rows are equal in some expressions.
type keyer struct {
	*tuple
	types []value.Type
	key   []byte
	last  []value.Value // those of key
	run   *run
	peak  peak
}

func (r *run) keyer(exprs []tree.Expr) *keyer {
	return &keyer{tuple: r.tuple(exprs), types: tree.TypesOf(exprs), run: r}
}

// keyOf returns bytes that last until the next call.
func (k *keyer) keyOf(in row) ([]byte, error) {
	_, err := k.advance(in)
	return k.key, err
}

// advance sets the key to a row's, and reports whether that may be another. Neighbours mostly have the same.
func (k *keyer) advance(in row) (changed bool, _ error) {
	if err := k.compute(in); err != nil {
		return false, err
	}
	changed = k.last == nil
	for i := range k.last {
		changed = changed || !k.last[i].Same(k.values[i])
	}
	if !changed {
		return false, nil
	}
	if err := k.peak.reach(k.run, 2*bytesOf(k.values)); err != nil { // one long text may be many of the values
		return false, err
	}
	k.key, k.last = appendKey(k.key[:0], k.types, k.values), append(k.last[:0], k.values...)
	return true, k.run.stopped()
}

func appendKey(key []byte, types []value.Type, values []value.Value) []byte {
	for i, t := range types {
		key = value.AppendKey(key, t, values[i])
	}
	return key
}

// equality returns both sides of a condition that is true just if their keys are equal and neither is null.
func equality(e tree.Expr) (left, right tree.Expr, ok bool) {
	c, ok := e.(*tree.Call)
	if !ok || !isComparison(c.Func, "=") {
		return nil, nil, false
	}
	return c.Args[0], c.Args[1], true
}

func isComparison(f *tree.Function, name string) bool {
	_, ok := function.Outcomes(f)
	return ok && f.Name == name
}

func columnsOf(types []value.Type) []tree.Expr {
	columns := make([]tree.Expr, len(types))
	for i, t := range types {
		columns[i] = &tree.Column{Index: i, Of: t}
	}
	return columns
}
