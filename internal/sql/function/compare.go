package function

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// CheckComparable returns an error unless values of the type have an order.
func CheckComparable(t value.Type) error {
	if t == value.JSON || t.Elem() == value.JSON || !slices.Contains(anyTypes(), t) {
		return value.Unsupported("comparing values of type %s", t)
	}
	return nil
}

// outcomes has, for each comparison, its result if the left side is less, equal and greater.
var outcomes = map[string][3]bool{
	"<": {true, false, false}, "<=": {true, true, false}, "=": {false, true, false},
	"<>": {true, false, true}, ">=": {false, true, true}, ">": {false, false, true},
}

// Outcomes returns the results of a built-in comparison if the left side is less, equal and greater, by value.Comparer.
func Outcomes(f *tree.Function) (results [3]bool, ok bool) {
	results, ok = outcomes[f.Name]
	return results, ok && f.Eval != nil && slices.Contains(builtIn()[f.Name], f)
}

// Mixed integers, and mixed dates and times, need no signatures: the casts that are chosen in their place give the same results.
func (t table) addComparisons() {
	pairs := [][2]value.Type{{value.Float4, value.Float8}, {value.Float8, value.Float4}}
	for _, of := range anyTypes() {
		if CheckComparable(of) == nil && of != value.Varchar && (!isOID(of) || of == value.OID) {
			pairs = append(pairs, [2]value.Type{of, of})
		}
	}
	for _, pair := range pairs {
		compare := value.Comparer(pair[0])
		for name, results := range outcomes {
			t.add(name, value.Bool, func(_ *value.Settings, a []value.Value) (value.Value, error) {
				return value.NewBool(results[1+max(-1, min(1, compare(a[0], a[1])))]), nil
			}, pair[0], pair[1])
		}
	}
}

func ofBooleans(name string, n int) *tree.Function {
	return &tree.Function{Name: name, Params: slices.Repeat([]value.Type{value.Bool}, n), Result: value.Bool, TakesNulls: true}
}

// And is the conjunction of some booleans.
func And(args ...tree.Expr) tree.Expr {
	return &tree.Call{Func: ofBooleans(tree.And, len(args)), Args: args}
}

// Or is their disjunction.
func Or(args ...tree.Expr) tree.Expr {
	return &tree.Call{Func: ofBooleans(tree.Or, len(args)), Args: args}
}

// Not negates a boolean.
func Not(arg tree.Expr) tree.Expr {
	return call(tree.Not, value.Bool, false, []tree.Expr{arg}, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return value.NewBool(!a[0].Bool()), nil
	})
}

// IsNull is `arg IS NULL`, or with want false `arg IS NOT NULL`.
func IsNull(arg tree.Expr, want bool) tree.Expr {
	name := tree.IsNotNull
	if want {
		name = tree.IsNull
	}
	return call(name, value.Bool, true, []tree.Expr{arg}, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return value.NewBool(a[0].IsNull() == want), nil
	})
}

// Is is `arg IS TRUE` or `arg IS FALSE`.
func Is(arg tree.Expr, want bool) tree.Expr {
	name := "is false"
	if want {
		name = "is true"
	}
	return call(name, value.Bool, true, []tree.Expr{arg}, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return value.NewBool(!a[0].IsNull() && a[0].Bool() == want), nil
	})
}

// Coalesce is the first of some values of one type that is not null.
func Coalesce(args ...tree.Expr) tree.Expr {
	return call(tree.Coalesce, args[0].Type(), true, args, nil)
}

// IsDistinct makes `a IS DISTINCT FROM b` of the call `a = b`.
func IsDistinct(equal *tree.Call) tree.Expr {
	return call("is distinct from", value.Bool, true, equal.Args, func(s *value.Settings, a []value.Value) (value.Value, error) {
		if a[0].IsNull() || a[1].IsNull() {
			return value.NewBool(a[0].IsNull() != a[1].IsNull()), nil
		}
		same, err := equal.Func.Eval(s, a)
		return value.NewBool(!same.Bool()), err
	})
}

// NullIf makes `nullif(a, b)` of the call `a = b`.
func NullIf(equal *tree.Call) tree.Expr {
	return call(tree.NullIf, equal.Args[0].Type(), true, equal.Args, func(s *value.Settings, a []value.Value) (value.Value, error) {
		if a[0].IsNull() || a[1].IsNull() {
			return a[0], nil
		}
		if same, err := equal.Func.Eval(s, a); err != nil || same.Bool() {
			return value.Null, err
		}
		return a[0], nil
	})
}

// Extreme is "greatest" or "least" of some values of one type.
func Extreme(name string, args []tree.Expr) tree.Expr {
	compare, sign := value.Comparer(args[0].Type()), 1
	if name == "least" {
		sign = -1
	}
	return call(name, args[0].Type(), true, args, func(s *value.Settings, a []value.Value) (best value.Value, _ error) {
		for _, v := range a {
			if err := s.Stopped(); err != nil {
				return value.Null, err
			}
			if best.IsNull() || !v.IsNull() && sign*compare(v, best) > 0 {
				best = v
			}
		}
		return best, nil
	})
}

// call is for a body that only looks at its arguments, and may return some of them.
func call(name string, result value.Type, takesNulls bool, args []tree.Expr, body tree.Body) *tree.Call {
	return &tree.Call{Func: &tree.Function{Name: name, Params: tree.TypesOf(args), Result: result, TakesNulls: takesNulls, Eval: body, Inspects: true}, Args: args}
}
