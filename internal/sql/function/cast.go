package function

import (
	"math"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// Context says how freely a cast is applied.
type Context uint8

// The contexts. Each allows the casts of those before it.
const (
	Implicit Context = iota
	Assignment
	Explicit
	never
)

// Each of these lists casts implicitly to the later types, and by assignment to the earlier ones.
var (
	numberTypes = []value.Type{value.Int2, value.Int4, value.Int8, value.Numeric, value.Float4, value.Float8}
	momentTypes = []value.Type{value.Date, value.Timestamp, value.Timestamptz}
)

var stringTypes = []value.Type{value.Text, value.Varchar, value.Name}

func isInteger(t value.Type) bool { return t == value.Int2 || t == value.Int4 || t == value.Int8 }
func isFloat(t value.Type) bool   { return t == value.Float4 || t == value.Float8 }
func isString(t value.Type) bool  { return slices.Contains(stringTypes, t) }
func isVector(t value.Type) bool  { return t == value.Int2Vector || t == value.OIDVector }

func isOID(t value.Type) bool {
	return t == value.OID || t == value.Regclass || t == value.Regtype || t == value.Regproc || t == value.Regnamespace
}

// Casts reports whether there is a cast in that context.
func Casts(from, to value.Type, c Context) bool {
	return from == to || from == value.Unknown || contextOf(from, to) <= c
}

// isImplicit is for arguments. The functions of arrays take their elements as they are.
func isImplicit(from, to value.Type) bool {
	return from == to || from.Elem() == 0 && Casts(from, to, Implicit)
}

func contextOf(from, to value.Type) Context {
	for _, ladder := range [][]value.Type{numberTypes, momentTypes} {
		if i, j := slices.Index(ladder, from), slices.Index(ladder, to); i >= 0 && j >= 0 {
			return implicitIf(i < j)
		}
	}
	switch {
	case from == to:
		return Implicit
	case from == value.Bpchar || to == value.Bpchar:
		return never
	case isString(from) && isString(to):
		return implicitIf(from != value.Name || to != value.Varchar)
	case from == value.Char && isString(to):
		return implicitIf(to == value.Text)
	case isOID(to) && (isInteger(from) || from == value.OID), isOID(from) && to == value.OID,
		to == value.Regclass && (from == value.Text || from == value.Varchar), from == value.Time && to == value.Interval:
		return Implicit
	case isOID(from) && (to == value.Int4 || to == value.Int8), isString(to),
		to == value.Time && (from == value.Timestamp || from == value.Timestamptz):
		return Assignment
	case isString(from), from == value.Bool && to == value.Int4, from == value.Int4 && to == value.Bool:
		return Explicit
	case from.Elem() != 0 && to.Elem() != 0 && !isVector(to):
		return contextOf(from.Elem(), to.Elem())
	}
	return never
}

func implicitIf(is bool) Context {
	if is {
		return Implicit
	}
	return Assignment
}

// Cast returns the function that converts between two different types, or nil if the context has none.
func Cast(from, to value.Type, c Context) *tree.Function {
	if contextOf(from, to) > c {
		return nil
	}
	return &tree.Function{Name: tree.Cast, Params: []value.Type{from}, Result: to, Eval: converter(from, to), Stable: hasStableForm(from) || hasStableForm(to)}
}

// hasStableForm reports whether PostgreSQL's conversions of a type depend on its settings or its catalogue.
func hasStableForm(t value.Type) bool {
	return t.Category() == value.Dates || t == value.Interval || t.Elem() != 0 || isOID(t) && t != value.OID
}

func converter(from, to value.Type) tree.Body {
	switch {
	case from == to:
		return identity
	case from == value.Bool && isString(to) && to != value.Name:
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewText(strconv.FormatBool(a[0].Bool())), nil
		}
	case isString(from):
		return func(s *value.Settings, a []value.Value) (value.Value, error) { return Input(to, a[0].Text(), s) }
	case isString(to):
		return func(s *value.Settings, a []value.Value) (value.Value, error) {
			return value.ParseText(to, value.Format(from, a[0], s), s)
		}
	case isVector(from):
		return nil // the array would count from 0, and ours count from 1
	case from.Elem() != 0:
		return eachElement(converter(from.Elem(), to.Elem()))
	case from == value.Time:
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewInterval(value.Span{Micros: a[0].Int()}), nil
		}
	case from.Category() == value.Dates:
		return momentConverter(from, to)
	case to == value.Bool:
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewBool(a[0].Int() != 0), nil
		}
	case isOID(to):
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			if n := a[0].Int(); from == value.Int8 && (n < 0 || n > math.MaxUint32) {
				return value.Null, value.Errorf(numberOutOfRange, "OID out of range")
			}
			return value.NewInt(int64(uint32(a[0].Int()))), nil
		}
	case isOID(from) && to == value.Int4:
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewInt(int64(int32(a[0].Int()))), nil
		}
	case from == value.Numeric:
		return numericConverter(to)
	case isFloat(from):
		return floatConverter(from, to)
	}
	return integerConverter(to)
}

// Input reads a literal.
func Input(t value.Type, text string, s *value.Settings) (value.Value, error) {
	v, err := value.ParseText(t, text, s)
	if err == nil && t == value.JSONB {
		err = checkNumbersOfJSON(v)
	}
	return v, err
}

func eachElement(convert tree.Body) tree.Body {
	return func(s *value.Settings, a []value.Value) (_ value.Value, err error) {
		elements := slices.Clone(a[0].Array())
		for i, e := range elements {
			if e.IsNull() {
				continue
			}
			if elements[i], err = convert(s, elements[i:i+1]); err == nil {
				err = s.Stopped()
			}
			if err != nil {
				return value.Null, err
			}
		}
		return value.NewArray(elements), nil
	}
}

// Modifier returns the function that fits a value to a type such as numeric(10, 2) or varchar(20).
// Its further arguments are the numbers in brackets.
func Modifier(t value.Type, numbers []int64) (*tree.Function, error) {
	f := &tree.Function{Name: t.Name(), Params: slices.Concat([]value.Type{t}, slices.Repeat([]value.Type{value.Int4}, len(numbers))), Result: t}
	inRange := !slices.ContainsFunc(numbers, func(n int64) bool { return n < 0 || n > maxDigits })
	switch {
	case t == value.Numeric && len(numbers) <= 2 && numbers[0] > 0 && inRange:
		f.Eval = fitNumeric
	case t == value.Varchar && len(numbers) == 1 && numbers[0] > 0 && numbers[0] <= maxTextBytes:
		f.Eval = left
	default:
		return nil, value.Unsupported("the type %s with the modifiers %v", t, numbers)
	}
	return f, nil
}
