// Package series names series and devices.
package series

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

//go:generate go tool msgp -file series.go -o series_gen.go -io=false -tests=false
//msgp:vartuple Series

// Device is a set of labels in canonical form: name, 0xff, value, 0xff, for each label in name order.
// Names and values are non-empty UTF-8, which never holds 0xff.
type Device = string

const separator = "\xff"

// NameLabel is the label under which a selector sees a series' name.
const NameLabel = "__name__"

// Series is a name on a device.
type Series struct {
	Name   string
	Device string
}

//msgp:ignore Label

// Label is one name and value.
type Label struct{ Name, Value string }

// NewDevice returns the device with these labels. A label with an empty value is absent.
func NewDevice(labels map[string]string) Device {
	pairs := make([]Label, 0, len(labels))
	for name, value := range labels {
		if value != "" {
			pairs = append(pairs, Label{name, value})
		}
	}
	slices.SortFunc(pairs, func(a, b Label) int { return cmp.Compare(a.Name, b.Name) })
	var b strings.Builder
	for _, l := range pairs {
		b.WriteString(withoutSeparator(l.Name) + separator + withoutSeparator(l.Value) + separator)
	}
	return b.String()
}

// withoutSeparator puts another byte that UTF-8 lacks in its place, so that a bad label stays one bad label.
func withoutSeparator(text string) string { return strings.ReplaceAll(text, separator, "\xfe") }

// Labels yields a device's labels in name order.
func Labels(d Device) func(yield func(name, value string) bool) {
	return func(yield func(name, value string) bool) {
		for rest := d; rest != ""; {
			var name, value string
			name, rest, _ = strings.Cut(rest, separator)
			value, rest, _ = strings.Cut(rest, separator)
			if !yield(name, value) {
				return
			}
		}
	}
}

// Value returns the value of a device's label, or "".
func Value(d Device, name string) string {
	for n, v := range Labels(d) {
		if n == name {
			return v
		}
	}
	return ""
}

// ValueOf is Value, but also knows NameLabel.
func (s Series) ValueOf(label string) string {
	if label == NameLabel {
		return Field(s.Name)
	}
	return Value(s.Device, label)
}

// String returns the selector that spells out the series, such as power{turbine="T7"}.
func (s Series) String() string {
	var terms []string
	name := Field(s.Name)
	if !isBareName(name) {
		terms, name = append(terms, Quote(name)), ""
	}
	for label, value := range Labels(s.Device) {
		terms = append(terms, QuoteLabel(label)+"="+Quote(value))
	}
	if len(terms) == 0 {
		return name
	}
	return name + "{" + strings.Join(terms, ",") + "}"
}

// QuoteLabel spells a label's name for a selector.
func QuoteLabel(name string) string {
	if isWord(name, "_") {
		return name
	}
	return Quote(name)
}

// Quote is strconv.Quote, except that it escapes U+FFFD, which the selector parser takes for bad UTF-8.
func Quote(text string) string {
	return strings.ReplaceAll(strconv.Quote(text), "\ufffd", `\ufffd`)
}

// keywords are the words that Prometheus' lexer does not take for names. The lexer would bring most of Prometheus into
// the Go client, so only a test consults it.
var keywords = strings.Fields(`and or unless atan2 sum avg count min max group stddev stdvar topk bottomk count_values quantile limitk limit_ratio
	offset smoothed anchored by without on ignoring group_left group_right bool start end step range max_of min_of inf nan`)

// isBareName reports whether a selector may begin with this name, unquoted.
func isBareName(name string) bool {
	return isWord(name, "_:") && !slices.Contains(keywords, strings.ToLower(name))
}

// isWord reports whether text is ASCII letters, digits and the given marks, and begins with no digit.
func isWord(text, marks string) bool {
	for i, c := range text {
		letter, digit := 'a' <= c|0x20 && c|0x20 <= 'z', '0' <= c && c <= '9'
		if !letter && (!digit || i == 0) && !strings.ContainsRune(marks, c) {
			return false
		}
	}
	return text != ""
}

// Compare orders series by name, and then label by label. A field's text follows its numbers, and its stale markers come last.
func Compare(a, b Series) int {
	if c := strings.Compare(a.Name, b.Name); c != 0 {
		if len(Field(a.Name)) < len(a.Name) || len(Field(b.Name)) < len(b.Name) {
			return cmp.Or(Compare(a.Numbers(), b.Numbers()), c)
		}
		return c
	}
	i, shorter := 0, min(len(a.Device), len(b.Device))
	for i+8 <= shorter && a.Device[i:i+8] == b.Device[i:i+8] {
		i += 8
	}
	for ; i < shorter; i++ {
		if x, y := a.Device[i], b.Device[i]; x != y {
			// Adding one wraps the separator to zero, so that "T1" comes before "T10".
			return cmp.Compare(x+1, y+1)
		}
	}
	return cmp.Compare(len(a.Device), len(b.Device))
}
