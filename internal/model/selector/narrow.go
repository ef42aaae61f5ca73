package selector

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/shardline/shardline/internal/model/series"
)

// Set is the series that any of some selectors picks.
type Set struct {
	texts     []string
	selectors []Selector
	terms     []string
	sources   func() []source // nil in an empty set
}

// NewSet holds the selectors to the budget of one request.
func NewSet(texts []string) (*Set, error) {
	if err := new(Budget).AddSelectors(texts...); err != nil {
		return nil, err
	}
	set := &Set{texts: texts}
	for _, text := range texts {
		sel, err := Parse(text)
		if err != nil {
			return nil, fmt.Errorf("%.100q: %w", text, err)
		}
		set.selectors, set.terms = append(set.selectors, sel), append(set.terms, termsOf(text))
	}
	set.sources = sync.OnceValue(set.findSources)
	return set, nil
}

// Texts returns the selectors, of which a nil Set has none. Do not change them.
func (set *Set) Texts() []string {
	if set == nil {
		return nil
	}
	return set.texts
}

// Has reports whether some selector picks the series.
func (set *Set) Has(s series.Series) bool {
	return slices.ContainsFunc(set.selectors, func(sel Selector) bool { return sel.Matches(s) })
}

// HasAll reports whether a selector is one of the usual ways to say so.
func (set *Set) HasAll() bool {
	return slices.ContainsFunc(set.terms, func(terms string) bool {
		return slices.Contains([]string{``, `__name__!=""`, `__name__=~".+"`, `__name__=~".*"`}, terms)
	})
}

// HasDevice reports whether one selector picks a device's series whatever their names.
func (set *Set) HasDevice(d series.Device) bool {
	return slices.ContainsFunc(set.selectors, func(sel Selector) bool {
		for i := range sel {
			if m := &sel[i]; m.Label == series.NameLabel || !m.Matches(series.Value(d, m.Label)) {
				return false
			}
		}
		return true
	})
}

// Covers reports whether the set surely has all series of some valid selectors.
func (set *Set) Covers(texts []string) bool {
	return !slices.ContainsFunc(texts, func(text string) bool {
		sel, err := Parse(text)
		return err != nil || !slices.Contains(set.texts, text) && !slices.ContainsFunc(set.selectors, sel.implies)
	})
}

// Narrow returns selectors for those series of some others, which must be valid, that are in the set. Each gives at least one.
func (set *Set) Narrow(texts []string) (narrowed []string, _ error) {
	var budget Budget
	for _, text := range texts {
		sel, err := Parse(text)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(set.selectors, sel.implies) {
			narrowed = append(narrowed, text)
			continue
		}
		terms, before := termsOf(text), len(narrowed)
		for i, own := range set.selectors {
			if !sel.excludes(own) && !own.excludes(sel) || i == len(set.selectors)-1 && len(narrowed) == before {
				narrowed = append(narrowed, "{"+strings.TrimPrefix(terms+",", ",")+set.terms[i]+"}")
			}
		}
		if err := budget.AddSelectors(narrowed[before:]...); err != nil {
			return nil, err
		}
	}
	return narrowed, nil
}

// termsOf spells the matchers of a valid selector as a list for braces. It has no comment that could hide what follows it.
func termsOf(text string) string {
	var terms []string
	if name, rest := cutName(text); parsePlain(text) != nil {
		if name != "" {
			terms = append(terms, series.NameLabel+`="`+name+`"`)
		}
		if rest != "" {
			terms = append(terms, rest[1:len(rest)-1])
		}
		return strings.Join(terms, ",")
	}
	all, _ := matchersOf(text)
	for _, m := range all {
		terms = append(terms, series.QuoteLabel(m.Name)+m.Type.String()+series.Quote(m.Value))
	}
	return strings.Join(terms, ",")
}

// implies reports whether another selector surely picks all its series.
func (sel Selector) implies(other Selector) bool {
	return !slices.ContainsFunc(other, func(m Matcher) bool { return !sel.lists(&m, true) && !slices.ContainsFunc(sel, m.equals) })
}

func (m *Matcher) equals(other Matcher) bool {
	if a, b := m.compiled, other.compiled; a != nil || b != nil {
		return m.Label == other.Label && a != nil && b != nil && a.text == b.text && a.negated == b.negated
	}
	return m.Label == other.Label && slices.Equal(m.OneOf, other.OneOf) && slices.Equal(m.noneOf, other.noneOf)
}

// excludes reports whether the selector's lists of values show that another picks none of its series.
func (sel Selector) excludes(other Selector) bool {
	return slices.ContainsFunc(other, func(m Matcher) bool { return !m.IsPattern() && sel.lists(&m, false) })
}

// lists reports whether the selector allows only values of a label about which a matcher says the same.
func (sel Selector) lists(m *Matcher, matches bool) bool {
	return slices.ContainsFunc(sel, func(own Matcher) bool {
		return own.Label == m.Label && own.OneOf != nil && !slices.ContainsFunc(own.OneOf, func(v string) bool { return m.Matches(v) != matches })
	})
}
