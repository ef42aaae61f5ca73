package selector

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
)

// maxShadowCases bounds how many combinations of listed values ShadowedBy tries.
const maxShadowCases = 1024

// ShadowedBy returns the places of some other selectors that between them pick every series that this one could,
// or nil. It knows lists of values, prefixes and equal patterns, and takes other patterns to differ.
func (sel Selector) ShadowedBy(others []Selector) []int {
	cases := maxShadowCases
	places := sel.shadowedBy(others, &cases)
	slices.Sort(places)
	return slices.Compact(places)
}

func (sel Selector) shadowedBy(others []Selector, cases *int) (places []int) {
	if at := slices.IndexFunc(others, sel.within); at >= 0 {
		return []int{at}
	}
	list := slices.IndexFunc(sel, func(m Matcher) bool { return len(m.OneOf) > 1 })
	if list < 0 {
		return nil
	}
	for _, value := range sel[list].OneOf {
		*cases--
		if *cases < 0 {
			return nil
		}
		one := slices.Clone(sel)
		one[list] = Matcher{Label: sel[list].Label, OneOf: []string{value}}
		some := one.shadowedBy(others, cases)
		if some == nil {
			return nil
		}
		places = append(places, some...)
	}
	return places
}

// within reports whether other surely picks all that sel does.
func (sel Selector) within(other Selector) bool {
	known := append(slices.Clip(sel), Matcher{Label: series.NameLabel, noneOf: []string{""}}) // every series has a name
	return !slices.ContainsFunc(other, func(wide Matcher) bool {
		return wide.pattern() != ".*" && !slices.ContainsFunc(known, func(m Matcher) bool { return m.Label == wide.Label && m.within(&wide) })
	})
}

func (m *Matcher) within(wide *Matcher) bool {
	switch {
	case m.OneOf != nil:
		return !slices.ContainsFunc(m.OneOf, func(value string) bool { return !wide.Matches(value) })
	case wide.noneOf != nil:
		return !slices.ContainsFunc(wide.noneOf, m.Matches)
	case wide.pattern() == ".+":
		return !m.Matches("")
	case m.compiled == nil || wide.compiled == nil:
		return false
	case m.compiled.negated == wide.compiled.negated && m.compiled.text == wide.compiled.text:
		return true
	}
	prefix := literalPrefix(wide.pattern())
	return wide.pattern() == regexp.QuoteMeta(prefix)+".*" && strings.HasPrefix(literalPrefix(m.pattern()), prefix)
}

// pattern returns the regular expression that values must match, if there is one.
func (m *Matcher) pattern() string {
	if m.compiled == nil || m.compiled.negated {
		return ""
	}
	return m.compiled.text
}

func literalPrefix(pattern string) string {
	re, err := regexp.Compile(pattern)
	if err != nil {
		return ""
	}
	prefix, _ := re.LiteralPrefix()
	return prefix
}
