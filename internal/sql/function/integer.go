package function

import (
	"math"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// integers checks results against the range of one type.
type integers struct {
	least, most int64
	outOfRange  error
}

func integersOf(t value.Type) integers {
	shift := 64 - 8*t.Size()
	return integers{math.MinInt64 >> shift, math.MaxInt64 >> shift, value.Errorf(numberOutOfRange, "%s out of range", t)}
}

// make takes a result, which is not ok if it overflowed 64 bits.
func (r integers) make(n int64, ok bool) (value.Value, error) {
	if !ok || n < r.least || n > r.most {
		return value.Null, r.outOfRange
	}
	return value.NewInt(n), nil
}

func add64(x, y int64) (int64, bool)      { return x + y, x+y > x == (y > 0) }
func subtract64(x, y int64) (int64, bool) { return x - y, x-y < x == (y > 0) }

func multiply64(x, y int64) (int64, bool) {
	product := x * y
	return product, x == int64(int32(x)) && y == int64(int32(y)) || x == 0 || product/x == y && (x != -1 || y != math.MinInt64)
}

func (t table) addIntegers() {
	for _, of := range []value.Type{value.Int2, value.Int4, value.Int8} {
		r := integersOf(of)
		binary := func(names string, op func(x, y int64) (int64, bool)) {
			t.add(names, of, func(_ *value.Settings, a []value.Value) (value.Value, error) {
				return r.make(op(a[0].Int(), a[1].Int()))
			}, of, of)
		}
		dividing := func(names string, op func(x, y int64) (int64, bool)) {
			t.add(names, of, func(_ *value.Settings, a []value.Value) (value.Value, error) {
				if a[1].Int() == 0 {
					return value.Null, errDivisionByZero
				}
				return r.make(op(a[0].Int(), a[1].Int()))
			}, of, of)
		}
		unary := func(names string, op func(x int64) (int64, bool)) {
			t.add(names, of, func(_ *value.Settings, a []value.Value) (value.Value, error) { return r.make(op(a[0].Int())) }, of)
		}
		binary("+", add64)
		binary("-", subtract64)
		binary("*", multiply64)
		dividing("/", func(x, y int64) (int64, bool) { return x / y, x != math.MinInt64 || y != -1 })
		dividing("% mod", func(x, y int64) (int64, bool) { return x % y, true })
		binary("&", func(x, y int64) (int64, bool) { return x & y, true })
		binary("|", func(x, y int64) (int64, bool) { return x | y, true })
		binary("#", func(x, y int64) (int64, bool) { return x ^ y, true })
		unary("+", func(x int64) (int64, bool) { return x, true })
		unary("~", func(x int64) (int64, bool) { return ^x, true })
		unary("-", func(x int64) (int64, bool) { return -x, x != math.MinInt64 })
		unary("abs @", func(x int64) (int64, bool) { return max(x, -x), x != math.MinInt64 })
		t.add("<<", of, shifter(of, func(x, by int64) int64 { return x << by }), of, value.Int4)
		t.add(">>", of, shifter(of, func(x, by int64) int64 { return x >> by }), of, value.Int4)
		t.add(InRange, value.Bool, integerInRange, of, of, value.Int8, value.Bool, value.Bool)
	}
}

func shifter(of value.Type, shift func(x, by int64) int64) tree.Body {
	spare := 64 - 8*int64(of.Size())
	return func(_ *value.Settings, a []value.Value) (value.Value, error) {
		by := a[1].Int()
		if by < 0 || by >= 64-spare {
			return value.Null, value.Unsupported("shifting a %s by %d bits", of, by)
		}
		return value.NewInt(shift(a[0].Int(), by) << spare >> spare), nil
	}
}

func integerConverter(to value.Type) tree.Body {
	switch to {
	case value.Numeric:
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return scaledInteger(a[0].Int(), 0), nil
		}
	case value.Float8:
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewFloat(float64(a[0].Int())), nil
		}
	case value.Float4:
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewFloat(float64(float32(a[0].Int()))), nil
		}
	}
	r := integersOf(to)
	return func(_ *value.Settings, a []value.Value) (value.Value, error) { return r.make(a[0].Int(), true) }
}
