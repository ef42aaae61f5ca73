package function

import (
	"sync"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

const (
	// maxDigits bounds a numeric's digits on each side of the point. PostgreSQL allows more.
	maxDigits = 1000
	// quotientDigits is how many significant digits PostgreSQL means a quotient or a root to have.
	quotientDigits = 16
)

var errLongNumeric = value.Unsupported("a numeric with over %d digits", maxDigits)

// decimal is units × 10^-scale, with a scale of at least 0. Its methods are exact unless they take a scale.
type decimal struct {
	units *apd.BigInt
	scale int64
}

func decimalOf(v value.Value) decimal {
	d := v.Numeric()
	units := &d.Coeff
	if d.Negative {
		units = new(apd.BigInt).Neg(units)
	}
	if d.Exponent > 0 {
		return decimal{shifted(units, int64(d.Exponent)), 0}
	}
	return decimal{units, -int64(d.Exponent)}
}

func wholeDecimal(n int64) decimal { return decimal{apd.NewBigInt(n), 0} }

func scaledInteger(units int64, scale int32) value.Value {
	return value.NewNumeric(apd.New(units, -scale))
}

func (x decimal) value() (value.Value, error) {
	if x.scale > maxDigits || x.units.BitLen() > 3*maxDigits && apd.NumDigits(x.units)-x.scale > maxDigits {
		return value.Null, errLongNumeric
	}
	return value.NewNumeric(apd.NewWithBigInt(x.units, int32(-x.scale))), nil
}

// shifted returns n × 10^digits, or n itself if digits is not positive.
func shifted(n *apd.BigInt, digits int64) *apd.BigInt {
	if digits <= 0 {
		return n
	}
	return new(apd.BigInt).Mul(n, powerOfTen(digits))
}

var smallPowersOfTen = sync.OnceValue(func() (powers *[39]apd.BigInt) {
	powers = new([39]apd.BigInt)
	powers[0].SetInt64(1)
	for i := 1; i < len(powers); i++ {
		powers[i].Mul(&powers[i-1], apd.NewBigInt(10))
	}
	return powers
})

// powerOfTen returns a number that must not be changed.
func powerOfTen(n int64) *apd.BigInt {
	if small := smallPowersOfTen(); n < int64(len(small)) {
		return &small[n]
	}
	return new(apd.BigInt).Exp(apd.NewBigInt(10), apd.NewBigInt(n), nil)
}

// aligned applies op to both numbers in units of the finer scale.
func (x decimal) aligned(op func(z, x, y *apd.BigInt) *apd.BigInt, y decimal) decimal {
	return decimal{op(new(apd.BigInt), shifted(x.units, y.scale-x.scale), shifted(y.units, x.scale-y.scale)), max(x.scale, y.scale)}
}

func (x decimal) plus(y decimal) decimal  { return x.aligned((*apd.BigInt).Add, y) }
func (x decimal) minus(y decimal) decimal { return x.aligned((*apd.BigInt).Sub, y) }
func (x decimal) sign() int               { return x.units.Sign() }

func (x decimal) times(y decimal) decimal {
	return decimal{new(apd.BigInt).Mul(x.units, y.units), x.scale + y.scale}
}

// rounding says whether to move a quotient away from zero, given its sign and whether at least half a unit was cut off.
type rounding func(sign int, half bool) bool

func toNearest(_ int, half bool) bool { return half }
func toZero(int, bool) bool           { return false }
func upward(sign int, _ bool) bool    { return sign > 0 }
func downward(sign int, _ bool) bool  { return sign < 0 }

// overAt divides by a number other than zero. A negative scale rounds to tens, hundreds and so on.
func (x decimal) overAt(y decimal, scale int64, away rounding) decimal {
	shift := scale + y.scale - x.scale
	divisor := shifted(y.units, -shift)
	quotient, rest := new(apd.BigInt).QuoRem(shifted(x.units, shift), divisor, new(apd.BigInt))
	if sign := x.sign() * y.sign(); rest.Sign() != 0 && away(sign, rest.Lsh(rest, 1).CmpAbs(divisor) >= 0) {
		quotient.Add(quotient, apd.NewBigInt(int64(sign)))
	}
	return decimal{shifted(quotient, -scale), max(0, scale)}
}

func (x decimal) rounded(scale int64, away rounding) decimal {
	return x.overAt(decimal{powerOfTen(0), 0}, scale, away)
}

// leading returns the place and the value of the first digit in base 10,000, in which PostgreSQL chooses scales.
func (x decimal) leading() (weight, digit int64) {
	if x.sign() == 0 {
		return 0, 0
	}
	weight, _ = value.FloorDivide(apd.NumDigits(x.units)-1-x.scale, 4)
	shift := 4*weight + x.scale
	digit = new(apd.BigInt).Quo(shifted(x.units, -shift), powerOfTen(max(0, shift))).Int64()
	return weight, max(digit, -digit)
}

// over divides by a number other than zero, at the scale that PostgreSQL chooses.
func (x decimal) over(y decimal) decimal {
	xWeight, xDigit := x.leading()
	yWeight, yDigit := y.leading()
	weight := xWeight - yWeight
	if xDigit <= yDigit {
		weight--
	}
	return x.overAt(y, min(maxDigits, max(quotientDigits-4*weight, x.scale, y.scale)), toNearest)
}

// root takes a number that is not negative, and a scale of at least its own.
func (x decimal) root(scale int64) decimal {
	finer := new(apd.BigInt).Sqrt(shifted(x.units, 2*(scale+1)-x.scale))
	return decimal{finer, scale + 1}.rounded(scale, toNearest)
}

func (t table) addNumerics() {
	const n = value.Numeric
	unary := func(names string, op func(decimal) decimal) {
		t.add(names, n, func(_ *value.Settings, a []value.Value) (value.Value, error) { return op(decimalOf(a[0])).value() }, n)
	}
	binary := func(names string, divides bool, op func(x, y decimal) decimal) {
		t.add(names, n, func(_ *value.Settings, a []value.Value) (value.Value, error) {
			if divides && a[1].Numeric().IsZero() {
				return value.Null, errDivisionByZero
			}
			return op(decimalOf(a[0]), decimalOf(a[1])).value()
		}, n, n)
	}
	binary("+", false, decimal.plus)
	binary("-", false, decimal.minus)
	binary("*", false, decimal.times)
	binary("/", true, decimal.over)
	binary("% mod", true, func(x, y decimal) decimal { return x.aligned((*apd.BigInt).Rem, y) })
	binary("div", true, func(x, y decimal) decimal { return x.overAt(y, 0, toZero) })
	t.add("+", n, identity, n)
	unary("-", wholeDecimal(0).minus)
	unary("abs @", func(x decimal) decimal { return decimal{new(apd.BigInt).Abs(x.units), x.scale} })
	unary("sign", func(x decimal) decimal { return wholeDecimal(int64(x.sign())) })
	unary("floor", func(x decimal) decimal { return x.rounded(0, downward) })
	unary("ceil ceiling", func(x decimal) decimal { return x.rounded(0, upward) })
	for name, away := range map[string]rounding{"round": toNearest, "trunc": toZero} {
		unary(name, func(x decimal) decimal { return x.rounded(0, away) })
		t.add(name, n, func(_ *value.Settings, a []value.Value) (value.Value, error) {
			if scale := a[1].Int(); scale >= -maxDigits && scale <= maxDigits {
				return decimalOf(a[0]).rounded(scale, away).value()
			}
			return value.Null, errLongNumeric
		}, n, value.Int4)
	}
	t.add("sqrt", n, numericRoot, n)
	t.add("^ pow power", n, numericPower, n, n)
	t.add("width_bucket", value.Int4, numericBucket, n, n, n, value.Int4)
	t.add(InRange, value.Bool, numericInRange, n, n, n, value.Bool, value.Bool)
	t.add("exp ln log log10", n, nil, n)
	t.add("log", n, nil, n, n)
}

func numericRoot(_ *value.Settings, a []value.Value) (value.Value, error) {
	x := decimalOf(a[0])
	if x.sign() < 0 {
		return value.Null, errRoot
	}
	weight, _ := x.leading()
	return x.root(min(maxDigits, max(quotientDigits-(2*weight+1), x.scale))).value()
}

// numericPower answers only where nothing is rounded.
func numericPower(_ *value.Settings, a []value.Value) (value.Value, error) {
	const largestExponent = 64
	x, y := decimalOf(a[0]), decimalOf(a[1])
	whole := y.rounded(0, toZero)
	if n := whole.units.Int64(); whole.minus(y).sign() == 0 && whole.units.IsInt64() && n >= 0 && n <= largestExponent {
		exact := decimal{new(apd.BigInt).Exp(x.units, whole.units, nil), x.scale * n}
		if scale := max(quotientDigits, x.scale); exact.scale <= scale {
			return exact.rounded(scale, toZero).value()
		}
	}
	return value.Null, value.Unsupported("a power of type numeric that must be rounded, unless you cast to double precision,")
}

func numericBucket(_ *value.Settings, a []value.Value) (value.Value, error) {
	from, count := decimalOf(a[1]), a[3].Int()
	width := decimalOf(a[2]).minus(from)
	if err := checkBuckets(count, width.sign() != 0); err != nil {
		return value.Null, err
	}
	x := decimalOf(a[0]).minus(from)
	switch {
	case x.sign() == -width.sign():
		return value.NewInt(0), nil
	case x.minus(width).sign() != -width.sign():
		return value.NewInt(count + 1), nil
	}
	return value.NewInt(x.times(wholeDecimal(count)).over(width).rounded(0, downward).units.Int64() + 1), nil
}

// fitNumeric casts to numeric(precision) or numeric(precision, scale).
func fitNumeric(_ *value.Settings, a []value.Value) (value.Value, error) {
	var scale int64
	if len(a) == 3 {
		scale = a[2].Int()
	}
	x := decimalOf(a[0]).rounded(scale, toNearest)
	if apd.NumDigits(x.units) > a[1].Int() {
		return value.Null, value.Errorf(numberOutOfRange, "numeric field overflow")
	}
	return x.value()
}

func numericConverter(to value.Type) tree.Body {
	if isFloat(to) {
		return func(s *value.Settings, a []value.Value) (value.Value, error) {
			return value.ParseText(to, value.Format(value.Numeric, a[0], s), s)
		}
	}
	r := integersOf(to)
	return func(_ *value.Settings, a []value.Value) (value.Value, error) {
		units := decimalOf(a[0]).rounded(0, toNearest).units
		return r.make(units.Int64(), units.IsInt64())
	}
}
