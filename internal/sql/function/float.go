package function

import (
	"math"
	"strconv"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

var (
	errOverflow  = value.Errorf(numberOutOfRange, "value out of range: overflow")
	errUnderflow = value.Errorf(numberOutOfRange, "value out of range: underflow")
	errDomain    = value.Errorf(numberOutOfRange, "input is out of range")
	errRoot      = value.Errorf(invalidPower, "cannot take square root of a negative number")
)

const radiansPerDegree = 0.0174532925199432957692

// macaddr is a type that we lack. It makes trunc of a bare literal ambiguous.
const macaddr value.Type = 829

func isInf(x float64) bool    { return math.Abs(x) > math.MaxFloat64 }
func isFinite(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }

// checked refuses a result that is infinite or zero only because it is out of range.
func checked(result float64, mayBeInf, mayBeZero bool) (value.Value, error) {
	if isInf(result) && !mayBeInf {
		return value.Null, errOverflow
	}
	if result == 0 && !mayBeZero {
		return value.Null, errUnderflow
	}
	return value.NewFloat(result), nil
}

func addFloats[F float32 | float64](_ *value.Settings, a []value.Value) (value.Value, error) {
	x, y := a[0].Float(), a[1].Float()
	return checked(float64(F(x)+F(y)), isInf(x) || isInf(y), true)
}

func subtractFloats[F float32 | float64](_ *value.Settings, a []value.Value) (value.Value, error) {
	x, y := a[0].Float(), a[1].Float()
	return checked(float64(F(x)-F(y)), isInf(x) || isInf(y), true)
}

func multiplyFloats[F float32 | float64](_ *value.Settings, a []value.Value) (value.Value, error) {
	x, y := a[0].Float(), a[1].Float()
	return checked(float64(F(x)*F(y)), isInf(x) || isInf(y), x == 0 || y == 0)
}

func divideFloats[F float32 | float64](_ *value.Settings, a []value.Value) (value.Value, error) {
	x, y := a[0].Float(), a[1].Float()
	if y == 0 && !math.IsNaN(x) {
		return value.Null, errDivisionByZero
	}
	return checked(float64(F(x)/F(y)), isInf(x), x == 0 || isInf(y))
}

func (t table) addFloats() {
	const f4, f8 = value.Float4, value.Float8
	t.add("+", f4, addFloats[float32], f4, f4)
	t.add("-", f4, subtractFloats[float32], f4, f4)
	t.add("*", f4, multiplyFloats[float32], f4, f4)
	t.add("/", f4, divideFloats[float32], f4, f4)
	for _, params := range [][]value.Type{{f8, f8}, {f4, f8}, {f8, f4}} {
		t.add("+", f8, addFloats[float64], params...)
		t.add("-", f8, subtractFloats[float64], params...)
		t.add("*", f8, multiplyFloats[float64], params...)
		t.add("/", f8, divideFloats[float64], params...)
	}
	total := func(names string, of value.Type, f func(float64) float64) {
		t.add(names, of, func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewFloat(f(a[0].Float())), nil
		}, of)
	}
	partial := func(names string, f func(float64) (value.Value, error)) {
		t.add(names, f8, func(_ *value.Settings, a []value.Value) (value.Value, error) { return f(a[0].Float()) }, f8)
	}
	for _, of := range []value.Type{f4, f8} {
		t.add("+", of, identity, of)
		total("-", of, func(x float64) float64 { return -x })
		total("abs @", of, math.Abs)
		t.add(InRange, value.Bool, floatInRange, of, of, f8, value.Bool, value.Bool)
	}
	total("round", f8, math.RoundToEven)
	total("trunc", f8, math.Trunc)
	t.add("trunc", macaddr, nil, macaddr)
	total("floor", f8, math.Floor)
	total("ceil ceiling", f8, math.Ceil)
	total("sign", f8, func(x float64) float64 { return float64(value.NewBool(x > 0).Int() - value.NewBool(x < 0).Int()) })
	total("atan", f8, func(x float64) float64 { return arctangent(wide{x, 0}, wide{1, 0}) })
	partial("sqrt |/", func(x float64) (value.Value, error) {
		if x < 0 {
			return value.Null, errRoot
		}
		return value.NewFloat(math.Sqrt(x)), nil
	})
	partial("radians", func(x float64) (value.Value, error) { return checked(x*radiansPerDegree, isInf(x), x == 0) })
	partial("degrees", func(x float64) (value.Value, error) { return checked(x/radiansPerDegree, isInf(x), x == 0) })
	partial("exp", func(x float64) (value.Value, error) { return checked(exponential(wide{x, 0}), isInf(x), isInf(x)) })
	partial("ln", func(x float64) (value.Value, error) { return logarithm(x, wide{1, 0}) })
	partial("log log10", func(x float64) (value.Value, error) { return logarithm(x, wideLn10) })
	partial("sin", trigonometric(func(sin, _ wide) wide { return sin }))
	partial("cos", trigonometric(func(_, cos wide) wide { return cos }))
	partial("tan", trigonometric(wide.over))
	partial("asin", inverseTrigonometric(arctangent))
	partial("acos", inverseTrigonometric(func(x, other wide) float64 { return arctangent(other, x) }))
	t.add("atan2", f8, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return value.NewFloat(arctangent(wide{a[0].Float(), 0}, wide{a[1].Float(), 0})), nil
	}, f8, f8)
	t.add("pi", f8, func(*value.Settings, []value.Value) (value.Value, error) { return value.NewFloat(math.Pi), nil })
	t.add("^ pow power", f8, floatPower, f8, f8)
	t.add("width_bucket", value.Int4, floatBucket, f8, f8, f8, value.Int4)
}

func logarithm(x float64, ofBase wide) (value.Value, error) {
	switch {
	case x == 0:
		return value.Null, value.Errorf(invalidLogarithm, "cannot take logarithm of zero")
	case x < 0:
		return value.Null, value.Errorf(invalidLogarithm, "cannot take logarithm of a negative number")
	case !isFinite(x):
		return value.NewFloat(x), nil
	}
	return value.NewFloat(naturalLogarithm(x).over(ofBase).high), nil
}

func floatPower(_ *value.Settings, a []value.Value) (value.Value, error) {
	x, y := a[0].Float(), a[1].Float()
	switch {
	case math.IsNaN(x) || math.IsNaN(y):
	case x == 0 && y < 0:
		return value.Null, value.Errorf(invalidPower, "zero raised to a negative power is undefined")
	case x < 0 && y != math.Floor(y):
		return value.Null, value.Errorf(invalidPower, "a negative number raised to a non-integer power yields a complex result")
	case x != 0 && isFinite(x) && isFinite(y):
		size := power(math.Abs(x), y)
		if x < 0 && math.Mod(y, 2) != 0 {
			size = -size
		}
		return checked(size, false, false)
	}
	return value.NewFloat(math.Pow(x, y)), nil
}

func trigonometric(of func(sin, cos wide) wide) func(float64) (value.Value, error) {
	return func(x float64) (value.Value, error) {
		switch {
		case isInf(x):
			return value.Null, errDomain
		case math.Abs(x) > largestAngle:
			return value.Null, value.Unsupported("an angle beyond %g", largestAngle)
		case x == 0 && of(wide{}, wide{1, 0}).high == 0, math.IsNaN(x):
			return value.NewFloat(x), nil // which keeps the sign of zero
		}
		return value.NewFloat(of(sineAndCosine(x)).high), nil
	}
}

// inverseTrigonometric gives angle both legs of a right triangle whose hypotenuse is 1.
func inverseTrigonometric(angle func(x, other wide) float64) func(float64) (value.Value, error) {
	return func(x float64) (value.Value, error) {
		if math.Abs(x) > 1 {
			return value.Null, errDomain
		}
		return value.NewFloat(angle(wide{x, 0}, sumOf(1, x).times(sumOf(1, -x)).root())), nil
	}
}

func checkBuckets(count int64, boundsDiffer bool) error {
	switch {
	case count <= 0:
		return value.Errorf(invalidWidthBucket, "count must be greater than zero")
	case !boundsDiffer:
		return value.Errorf(invalidWidthBucket, "lower bound cannot equal upper bound")
	case count == math.MaxInt32:
		return value.Unsupported("width_bucket with so many buckets")
	}
	return nil
}

func floatBucket(_ *value.Settings, a []value.Value) (value.Value, error) {
	x, from, to, count := a[0].Float(), a[1].Float(), a[2].Float(), a[3].Int()
	if math.IsNaN(x) || !isFinite(float64(count)*(to-from)) {
		return value.Null, value.Unsupported("width_bucket with NaN, or with such wide bounds")
	}
	if err := checkBuckets(count, from != to); err != nil {
		return value.Null, err
	}
	if from > to {
		x, from, to = -x, -from, -to
	}
	switch {
	case x < from:
		return value.NewInt(0), nil
	case x >= to:
		return value.NewInt(count + 1), nil
	}
	return value.NewInt(int64(float64(count)*(x-from)/(to-from) + 1)), nil
}

func floatConverter(from, to value.Type) tree.Body {
	switch to {
	case value.Float8:
		return identity
	case value.Float4:
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			x := a[0].Float()
			return checked(float64(float32(x)), isInf(x), x == 0)
		}
	case value.Numeric:
		digits := 15
		if from == value.Float4 {
			digits = 6
		}
		return func(s *value.Settings, a []value.Value) (value.Value, error) {
			return value.ParseText(to, strconv.FormatFloat(a[0].Float(), 'g', digits, 64), s)
		}
	}
	r := integersOf(to)
	return func(_ *value.Settings, a []value.Value) (value.Value, error) {
		x := math.RoundToEven(a[0].Float())
		if x >= -0x1p63 && x < 0x1p63 {
			return r.make(int64(x), true)
		}
		return value.Null, r.outOfRange
	}
}
