package series

// Type is how a series' values were written. Integers are stored as floats, and one series may get both. It is an
// Integer only while it has got no other.
type Type uint8

// The types.
const (
	Float Type = iota
	Integer
)

// String returns the word that InfluxQL and Arrow streams use.
func (t Type) String() string {
	if t == Integer {
		return "integer"
	}
	return "float"
}

// integerMark is a byte that UTF-8 never holds. journal/series-types.md keeps 0xfa for text.
const integerMark = "\xf9"

// Mark returns what follows a name to state its type, in a write batch or a listing.
func (t Type) Mark() string {
	if t == Integer {
		return integerMark
	}
	return ""
}

// CutMark returns a name without its Mark, and the type that it states.
func CutMark[Text string | []byte](marked Text) (name Text, t Type) {
	if n := len(marked) - 1; n >= 0 && marked[n] == integerMark[0] {
		return marked[:n], Integer
	}
	return marked, Float
}
