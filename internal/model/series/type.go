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

// integerMark is a byte that UTF-8 never holds.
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

// TextMark ends the name of a series of text, everywhere but in front of users. So a field's text and its numbers are two series.
const TextMark = "\xfa"

// IsText reports whether a name has the TextMark.
func IsText[Text string | []byte](name Text) bool {
	return len(name) > 0 && name[len(name)-1] == TextMark[0]
}

// Field returns a name as users know it.
func Field(name string) string {
	if IsText(name) || IsStale(name) {
		return name[:len(name)-1]
	}
	return name
}

// Text returns the series of the same field's text.
func (s Series) Text() Series { return Series{Field(s.Name) + TextMark, s.Device} }

// Numbers returns that of its numbers.
func (s Series) Numbers() Series { return Series{Field(s.Name), s.Device} }

// Kinds says which of a field's series a selector, or a name without a mark, stands for.
type Kinds uint8

// The choices.
const (
	OnlyNumbers Kinds = iota
	OnlyText
	NumbersElseText // text only of a field that has no numbers
	NumbersAndText
	OnlyStale // its stale markers, which none of the others brings; it is for exports, and needs cluster.Version7
)
