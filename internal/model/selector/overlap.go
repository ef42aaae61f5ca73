package selector

import (
	"slices"
	"strings"
)

// MayOverlap is false only if no series matches both of two retention rules. One with no parts may match any.
func MayOverlap(a, b []Part) bool {
	for _, p := range a {
		for _, q := range b {
			if !slices.Concat(p.sel, p.sel.implied(), q.sel, q.sel.implied()).picksNone() {
				return true
			}
		}
	}
	return len(a) == 0 || len(b) == 0
}

// MayOverlap is false only if the set has no series that any of some selectors picks.
func (set *Set) MayOverlap(texts []string) bool {
	return slices.ContainsFunc(texts, func(text string) bool {
		sel, err := Parse(text)
		return err != nil || slices.ContainsFunc(set.selectors, func(own Selector) bool { return !slices.Concat(sel, own).picksNone() })
	})
}

// picksNone reports whether two matchers surely exclude each other. It knows lists of values and prefixes.
func (sel Selector) picksNone() bool {
	return slices.ContainsFunc(sel, func(m Matcher) bool {
		return slices.ContainsFunc(sel, func(other Matcher) bool { return m.Label == other.Label && m.excludes(&other) })
	})
}

func (m *Matcher) excludes(other *Matcher) bool {
	if m.OneOf != nil {
		return !slices.ContainsFunc(m.OneOf, other.Matches)
	}
	if m.pattern() == "" || other.pattern() == "" || m.pattern() == other.pattern() {
		return false
	}
	a, b := literalPrefix(m.pattern()), literalPrefix(other.pattern())
	return !strings.HasPrefix(a, b) && !strings.HasPrefix(b, a)
}
