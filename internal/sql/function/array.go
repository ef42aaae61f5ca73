package function

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// ArrayName is the name of the call that ARRAY[...] makes.
const ArrayName = "array"

// Array is an array of some expressions of the type elem.
func Array(elem value.Type, args []tree.Expr) tree.Expr {
	return call(ArrayName, elem.Array(), true, args, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return value.NewArray(slices.Clone(a)), nil
	})
}

// Subscript is array[index].
func Subscript(array, index tree.Expr) tree.Expr {
	first := lowerBound(array.Type())
	return call("subscript", array.Type().Elem(), true, []tree.Expr{array, index}, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		if elements, i := elementsOf(a[0]), a[1].Int()-first; !a[1].IsNull() && i >= 0 && i < int64(len(elements)) {
			return elements[i], nil
		}
		return value.Null, nil
	})
}

func lowerBound(t value.Type) int64 {
	if isVector(t) {
		return 0
	}
	return 1
}

func (t table) addArrays() {
	const integer, text = value.Int4, value.Text
	for _, of := range anyTypes() {
		elem := of.Elem()
		if elem == 0 {
			continue
		}
		first := lowerBound(of)
		bound := func(name string, f func(length int64) int64) {
			t.add(name, integer, func(_ *value.Settings, a []value.Value) (value.Value, error) {
				if n := len(a[0].Array()); a[1].Int() == 1 && (n > 0 || isVector(of)) {
					return value.NewInt(f(int64(n))), nil
				}
				return value.Null, nil
			}, of, integer)
		}
		bound("array_length", func(length int64) int64 { return length })
		bound("array_lower", func(int64) int64 { return first })
		bound("array_upper", func(length int64) int64 { return first + length - 1 })
		t.add("cardinality", integer, func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewInt(int64(len(a[0].Array()))), nil
		}, of)
		t.add("array_to_string", text, func(s *value.Settings, a []value.Value) (value.Value, error) {
			return joinTexts(s, slices.Repeat([]value.Type{elem}, len(a[0].Array())), a[0].Array(), a[1].Text())
		}, of, text).stable(true)
		t.addSetReturning("unnest", elem, func(_ context.Context, _ *value.Settings, a []value.Value) (tree.Rows, error) {
			elements := a[0].Array()
			return counted(len(elements), func(i int) value.Value { return elements[i] }), nil
		}, of)
		t.addSetReturning("generate_subscripts", integer, func(_ context.Context, _ *value.Settings, a []value.Value) (tree.Rows, error) {
			n := len(a[0].Array())
			if a[1].Int() != 1 {
				n = 0
			}
			return counted(n, func(i int) value.Value { return value.NewInt(first + int64(i)) }), nil
		}, of, integer)
		if !isVector(of) && CheckComparable(elem) == nil {
			t.addArrayOperators(of)
		}
	}
	t.add("string_to_array", value.TextArray, stringToArray, text, text).takingNulls()
}

func (t table) addArrayOperators(of value.Type) {
	elem := of.Elem()
	compare := value.Comparer(elem)
	// found counts the elements of x that are in y.
	found := func(x, y value.Value) (n int) {
		keys := map[string]bool{}
		for _, e := range y.Array() {
			keys[string(value.AppendKey(nil, elem, e))] = !e.IsNull()
		}
		for _, e := range x.Array() {
			if keys[string(value.AppendKey(nil, elem, e))] {
				n++
			}
		}
		return n
	}
	test := func(name string, f func(x, y value.Value) bool) {
		t.add(name, value.Bool, func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewBool(f(a[0], a[1])), nil
		}, of, of)
	}
	test("&&", func(x, y value.Value) bool { return found(x, y) > 0 })
	test("<@", func(x, y value.Value) bool { return found(x, y) == len(x.Array()) })
	test("@>", func(x, y value.Value) bool { return found(y, x) == len(y.Array()) })
	t.add("array_position", value.Int4, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		for i, e := range elementsOf(a[0]) {
			if e.IsNull() == a[1].IsNull() && (e.IsNull() || compare(e, a[1]) == 0) {
				return value.NewInt(int64(i + 1)), nil
			}
		}
		return value.Null, nil
	}, of, elem).takingNulls()
	t.add("|| array_cat", of, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		if a[0].IsNull() && a[1].IsNull() {
			return value.Null, nil
		}
		return joinArrays(elementsOf(a[0]), elementsOf(a[1]))
	}, of, of).takingNulls()
	t.add("|| array_append", of, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return joinArrays(elementsOf(a[0]), a[1:])
	}, of, elem).takingNulls()
	t.add("|| array_prepend", of, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return joinArrays(a[:1], elementsOf(a[1]))
	}, elem, of).takingNulls()
}

func elementsOf(v value.Value) []value.Value {
	if v.IsNull() {
		return nil
	}
	return v.Array()
}

func joinArrays(x, y []value.Value) (value.Value, error) {
	if joined := value.NewArray(slices.Concat(x, y)); joined.Bytes() <= maxTextBytes {
		return joined, nil
	}
	return value.Null, errLongText
}

func stringToArray(_ *value.Settings, a []value.Value) (value.Value, error) {
	switch {
	case a[0].IsNull():
		return value.Null, nil
	case a[1].IsNull():
		return value.Null, value.Unsupported("string_to_array without a separator")
	case a[0].Text() == "":
		return value.NewArray(nil), nil
	}
	parts, count := split(a[0].Text(), a[1].Text())
	if count*value.Null.Bytes() > maxTextBytes {
		return value.Null, errLongText
	}
	var elements []value.Value
	for part := range parts {
		elements = append(elements, value.NewText(part))
	}
	return joinArrays(elements, nil)
}
