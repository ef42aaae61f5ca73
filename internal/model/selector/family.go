package selector

import (
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Family is selectors that ask an index for the same series, so that one scan serves them all.
type Family struct {
	Lists Selector   // the matchers that they share, which are all quick
	Rests []Selector // what is left of each: a series must satisfy Lists and one of these. Nil if Lists says all.
}

// Families sorts selectors into families, which together pick the same series.
func Families(selectors []Selector) []Family {
	families := make([]Family, 0, len(selectors))
	var places map[string]int
	for _, sel := range selectors {
		if !slices.ContainsFunc(sel, func(m Matcher) bool { return m.OneOf == nil }) || len(selectors) == 1 && !sel.HasPattern() {
			families = append(families, Family{Lists: sel})
			continue
		}
		lists, rest, key := sel.split()
		if places == nil {
			places = map[string]int{}
		}
		at, known := places[key]
		if !known {
			at, families = len(families), append(families, Family{Lists: lists})
			places[key] = at
		}
		families[at].Rests = append(families[at].Rests, rest)
	}
	return families
}

// split divides the matchers into those that an index can look up, and the rest, quickest first. key names the former.
func (sel Selector) split() (lists, rest Selector, key string) {
	var name []byte
	var patterns Selector
	for _, m := range sel {
		switch {
		case m.IsPattern():
			patterns = append(patterns, m)
		case m.OneOf == nil:
			rest = append(rest, m)
		default:
			lists, name = append(lists, m), strconv.AppendQuote(append(name, ';'), m.Label)
			for _, value := range m.OneOf {
				name = strconv.AppendQuote(name, value)
			}
		}
	}
	return lists, append(rest, patterns...), string(name)
}

// IsPattern reports whether the matcher runs a regular expression, which may take milliseconds over a single value.
func (m *Matcher) IsPattern() bool { return m.OneOf == nil && m.noneOf == nil }

// HasPattern reports whether any matcher is a pattern.
func (sel Selector) HasPattern() bool {
	return slices.ContainsFunc(sel, func(m Matcher) bool { return m.IsPattern() })
}

// Clue returns a label, and some text that its value contains in every series that the selector picks. It may know of none.
func (sel Selector) Clue() (label, text string) {
	for _, m := range sel {
		if e := m.compiled; e != nil && !e.negated && len(e.required) > len(text) {
			label, text = m.Label, e.required
		}
	}
	return label, text
}

// Steps returns about the most that the matcher does for each byte of a value.
func (m *Matcher) Steps() int64 {
	if m.compiled == nil {
		return 1
	}
	return m.compiled.steps
}

// longestLiteral returns the longest that every match of a pattern plainly contains.
func longestLiteral(re *syntax.Regexp) (longest string) {
	switch re.Op {
	case syntax.OpLiteral: // U+FFFD also matches any byte that is not UTF-8
		if text := string(re.Rune); re.Flags&syntax.FoldCase == 0 && !strings.ContainsRune(text, utf8.RuneError) {
			return text
		}
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, sub := range re.Sub {
			if text := longestLiteral(sub); len(text) > len(longest) {
				longest = text
			}
		}
	}
	return longest
}
