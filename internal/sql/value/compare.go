package value

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

// Comparer gives PostgreSQL's order of a type in the collation C. It is for values other than NULL.
// NaN equals itself and is above all else, and -0 equals 0. The type json has no order.
func Comparer(t Type) func(a, b Value) int {
	switch t {
	case Float4, Float8:
		return func(a, b Value) int { return cmp.Compare(-b.Float(), -a.Float()) } // cmp puts NaN first
	case Numeric:
		return compareNumerics
	case Interval:
		return func(a, b Value) int {
			aDays, aMicros := a.Interval().length()
			bDays, bMicros := b.Interval().length()
			return cmp.Or(cmp.Compare(aDays, bDays), cmp.Compare(aMicros, bMicros))
		}
	case JSONB:
		return compareJSONB
	case Bpchar:
		return func(a, b Value) int { return strings.Compare(unpadded(a), unpadded(b)) }
	}
	if heldAsText(t) {
		return func(a, b Value) int { return strings.Compare(a.Text(), b.Text()) }
	}
	if elem := t.Elem(); elem != 0 {
		compare := Comparer(elem)
		return func(a, b Value) int {
			return slices.CompareFunc(a.Array(), b.Array(), func(a, b Value) int {
				if a.IsNull() || b.IsNull() {
					return cmp.Compare(NewBool(a.IsNull()).Int(), NewBool(b.IsNull()).Int())
				}
				return compare(a, b)
			})
		}
	}
	return func(a, b Value) int { return cmp.Compare(a.Int(), b.Int()) }
}

// Compare is Comparer(t)(a, b).
func Compare(t Type, a, b Value) int { return Comparer(t)(a, b) }

func heldAsText(t Type) bool {
	switch t {
	case Text, Varchar, Bpchar, Name, Char, Bytea, JSON, JSONB, NodeTree, ACLItem, Unknown, Void:
		return true
	}
	return false
}

func unpadded(v Value) string { return strings.TrimRight(v.Text(), " ") }

func compareNumerics(a, b Value) int {
	x, y := a.Numeric(), b.Numeric()
	if x.Form == apd.NaN || y.Form == apd.NaN {
		return cmp.Compare(NewBool(x.Form == apd.NaN).Int(), NewBool(y.Form == apd.NaN).Int())
	}
	return x.Cmp(y)
}

// length counts a month as 30 days, and a day as 24 hours.
func (s Span) length() (days, micros int64) {
	days, micros = FloorDivide(s.Micros, MicrosPerDay)
	return days + int64(s.Days) + 30*int64(s.Months), micros
}

// AppendKey appends bytes that are the same for two values just if they are equal, or both NULL.
// No key begins with another, so the keys of a row's values can be joined.
func AppendKey(dst []byte, t Type, v Value) []byte {
	if v.IsNull() {
		return append(dst, 0)
	}
	dst = append(dst, 1)
	switch ref := v.ref.(type) {
	case textData:
		if t == Bpchar {
			return appendCounted(dst, unpadded(v))
		}
		return appendCounted(dst, v.Text())
	case arrayData:
		dst = binary.AppendUvarint(dst, uint64(len(v.Array())))
		for _, e := range v.Array() {
			dst = AppendKey(dst, t.Elem(), e)
		}
		return dst
	case *apd.Decimal:
		var reduced apd.Decimal
		reduced.Reduce(ref)
		reduced.Negative = reduced.Negative && !reduced.IsZero()
		return appendCounted(dst, reduced.Text('e'))
	case *Span:
		days, micros := ref.length()
		return binary.AppendVarint(binary.AppendVarint(dst, days), micros)
	}
	word := v.word
	if t == Float8 || t == Float4 {
		if f := v.Float(); f == 0 {
			word = 0
		} else if math.IsNaN(f) {
			word = math.Float64bits(math.NaN())
		}
	}
	return binary.LittleEndian.AppendUint64(dst, word)
}

func appendCounted(dst []byte, s string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}
