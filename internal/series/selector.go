package series

// NameLabel is the label under which a Matcher sees a series' name.
const NameLabel = "__name__"

// Matcher tests one label. An absent label has the value "".
type Matcher struct {
	Label string
	// OneOf, if not nil, lists every value that matches, so that an index can look them up.
	OneOf []string
}

// Matches reports whether the label may have this value.
func (m *Matcher) Matches(value string) bool { panic("todo") }

// Selector picks the series that satisfy all its matchers.
type Selector []Matcher

// ParseSelector reads Prometheus' selector syntax. It refuses selectors past the stated cost limits.
func ParseSelector(text string) (Selector, error) { panic("todo") }

// Matches reports whether the selector picks s.
func (sel Selector) Matches(s Series) bool { panic("todo") }
