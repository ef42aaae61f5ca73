package value

import (
	"math"
	"unsafe"

	"github.com/cockroachdb/apd/v3"
)

// Value is one value, whose type is known from elsewhere. The zero Value is NULL.
// Making a number, a time or a text allocates nothing. Values never change, nor does what they point to.
type Value struct {
	_    [0]func() // == would compare the addresses of texts
	word uint64    // a scalar's bits, a text's length, or an array's length and size
	ref  any       // nil, scalar, textData, arrayData, *apd.Decimal or *Span
}

type (
	scalar    struct{}
	textData  *byte
	arrayData *Value
)

// Null is SQL's NULL.
var Null Value

// Span is an interval. Its three parts are kept apart, since months and days vary in length.
type Span struct {
	Months, Days int32
	Micros       int64
}

// NewBool makes a boolean.
func NewBool(b bool) Value {
	if b {
		return NewInt(1)
	}
	return NewInt(0)
}

// NewInt makes an integer of any size, an OID, a date or a time.
func NewInt(n int64) Value { return Value{word: uint64(n), ref: scalar{}} }

// NewFloat makes a float. A real must already be rounded to float32.
func NewFloat(f float64) Value { return Value{word: math.Float64bits(f), ref: scalar{}} }

// NewText makes a value of any type that is held as a string.
func NewText(s string) Value { return Value{word: uint64(len(s)), ref: textData(unsafe.StringData(s))} }

// NewNumeric makes a numeric, whose scale is the negated exponent, or 0 if that is positive.
func NewNumeric(d *apd.Decimal) Value { return Value{ref: d} }

// NewInterval makes an interval.
func NewInterval(s Span) Value { return Value{ref: &s} }

// NewArray makes an array of one dimension, or a vector.
func NewArray(elements []Value) Value {
	bytes := 0
	for i := range elements {
		bytes += elements[i].Bytes()
	}
	size := min(uint64(bytes+arrayUnit-1)/arrayUnit, math.MaxUint32)
	return Value{word: size<<32 | uint64(len(elements)), ref: arrayData(unsafe.SliceData(elements))}
}

// An array keeps its size, in this many bytes, above the 32 bits of its length. So each row that carries it is cheap to count.
const arrayUnit = 64

// IsNull reports whether v is NULL. The methods below are for other values.
func (v Value) IsNull() bool { return v.ref == nil }

// Bool undoes NewBool. It is false for NULL.
func (v Value) Bool() bool { return v.word != 0 }

// Int undoes NewInt.
func (v Value) Int() int64 { return int64(v.word) }

// Float undoes NewFloat.
func (v Value) Float() float64 { return math.Float64frombits(v.word) }

// Text undoes NewText.
func (v Value) Text() string { return unsafe.String(v.ref.(textData), v.word) }

// Numeric undoes NewNumeric.
func (v Value) Numeric() *apd.Decimal { return v.ref.(*apd.Decimal) }

// Interval undoes NewInterval.
func (v Value) Interval() Span { return *v.ref.(*Span) }

// Array undoes NewArray.
func (v Value) Array() []Value { return unsafe.Slice((*Value)(v.ref.(arrayData)), uint32(v.word)) }

// Bytes is about how much memory v takes, with what it points to.
func (v Value) Bytes() int {
	n := int(unsafe.Sizeof(v))
	switch ref := v.ref.(type) {
	case textData:
		n += int(v.word)
	case arrayData:
		n += int(v.word>>32) * arrayUnit
	case *apd.Decimal:
		n += int(ref.Size())
	case *Span:
		n += int(unsafe.Sizeof(*ref))
	}
	return n
}
