// Package selector picks series by Prometheus' selectors, and bounds what those may cost.
package selector

import (
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/model/series"
)

// Limits of one selector.
const (
	MaxSelectorBytes = 64 << 10
	MaxMatchers      = 2 * series.MaxLabels
	// MaxRegexCost bounds the repetitions in all of a selector's regular expressions. Literals and
	// alternatives are free, a*, a+ and a? cost one, and x{n} costs n times the size of x.
	MaxRegexCost = 2000
)

// Matcher tests one label. An absent label has the value "".
type Matcher struct {
	Label string
	// OneOf, if not nil, lists every value that matches, sorted and each once, so that an index can look
	// them up. If it holds "", series without the label match too.
	OneOf []string

	noneOf   []string // sorted
	compiled *expression
}

// Matches reports whether the label may have this value.
func (m *Matcher) Matches(value string) bool {
	switch {
	case m.compiled != nil:
		return m.compiled.matches(value)
	case m.noneOf != nil:
		return !listed(m.noneOf, value)
	default:
		return listed(m.OneOf, value)
	}
}

func listed(sorted []string, value string) bool {
	if len(sorted) == 1 {
		return sorted[0] == value
	}
	_, found := slices.BinarySearch(sorted, value)
	return found
}

// Selector picks the series that satisfy all its matchers. One with no matchers picks all.
type Selector []Matcher

const (
	cacheBytes = 8 << 20
	// Selectors that are longer or costlier than these are compiled one at a time, which bounds the garbage.
	shortSelector, cheapSelector = 1 << 10, 128 << 10
)

var (
	// Dashboards send the same selectors again and again, and each is parsed on several nodes.
	parsed    = cache.New[string, parsedSelector](cacheBytes)
	compiling sync.Mutex
)

type parsedSelector struct {
	selector Selector
	bytes    int64
}

// Parse reads Prometheus' selector syntax. It refuses a selector past the limits of one, but a
// request's selectors need a Budget too. The result is shared: do not change it.
func Parse(text string) (Selector, error) {
	if sel := parsePlain(strings.Clone(text)); sel != nil {
		return sel, nil
	}
	return compileSelector(text)
}

// ParseAll is Parse for each text. It stops at the first error.
func ParseAll(texts []string) ([]Selector, error) {
	selectors := make([]Selector, len(texts))
	for i, text := range texts {
		var err error
		if selectors[i], err = Parse(text); err != nil {
			return nil, err
		}
	}
	return selectors, nil
}

func compileSelector(text string) (Selector, error) {
	if known, ok := parsed.Get(text); ok {
		return known.selector, nil
	}
	price := Budget{unlimited: true} // stored retention rules must go on parsing, whatever prices become
	if err := price.addSelector(text); err != nil {
		return nil, err
	}
	if len(text) > shortSelector || price.bytes > cheapSelector {
		compiling.Lock()
		defer compiling.Unlock()
	}
	text = strings.Clone(text) // the matchers point into it, and outlive the caller's buffer
	all, err := matchersOf(text)
	if err != nil {
		return nil, err
	}
	sel, err := all.compile()
	if err != nil {
		return nil, err
	}
	parsed.Put(text, parsedSelector{sel, price.bytes}, price.bytes)
	return sel, nil
}

// matchers is a selector as Prometheus has parsed it.
type matchers []*labels.Matcher

func matchersOf(text string) (matchers, error) {
	return parser.NewParser(parser.Options{}).ParseMetricSelector(text)
}

// parseMatchers first holds the text to the limits of a selector.
func parseMatchers(text string) (matchers, error) {
	if err := (&Budget{unlimited: true}).addSelector(text); err != nil {
		return nil, err
	}
	return matchersOf(text)
}

func (rule matchers) compile() (sel Selector, err error) {
	sel = make(Selector, len(rule))
	for i, m := range rule {
		if sel[i], err = newMatcher(m); err != nil {
			return nil, err
		}
	}
	return sel, nil
}

// newMatcher takes only the label, the operator and the text from Prometheus, whose own matching is not always RE2's.
func newMatcher(m *labels.Matcher) (Matcher, error) {
	if list, ok := asList(m); ok {
		return list, nil
	}
	compiled, err := compileExpression(m)
	return Matcher{Label: m.Name, compiled: compiled}, err
}

// asList returns a matcher that lists its values, if it has few enough.
func asList(m *labels.Matcher) (Matcher, bool) {
	values := []string{m.Value}
	if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
		values = measurePattern(m.Value).values()
	}
	switch {
	case values == nil:
		return Matcher{}, false
	case m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp:
		return Matcher{Label: m.Name, OneOf: values}, true
	default:
		return Matcher{Label: m.Name, noneOf: values}, true
	}
}

// Matches reports whether the selector picks s.
func (sel Selector) Matches(s series.Series) bool {
	for i := range sel {
		if !sel[i].Matches(s.ValueOf(sel[i].Label)) {
			return false
		}
	}
	return true
}
