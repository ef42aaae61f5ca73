package series

import (
	"errors"
	"fmt"
	"regexp/syntax"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"
)

// NameLabel is the label under which a Matcher sees a series' name.
const NameLabel = "__name__"

// Limits of one selector.
const (
	MaxSelectorBytes = 64 << 10
	MaxMatchers      = 2 * MaxLabels
	// MaxRegexCost bounds the repetitions in all of a selector's regular expressions. Literals and
	// alternatives are free, a*, a+ and a? cost one, and x{n} costs n times the size of x.
	MaxRegexCost = 2000

	// unicodeClassCost is the cost of a class such as \pL, which expands to kilobytes.
	unicodeClassCost = 50
)

// Matcher tests one label. An absent label has the value "".
type Matcher struct {
	Label string
	// OneOf, if not nil, lists every value that matches, sorted and each once, so that an index can look
	// them up. If it holds "", series without the label match too.
	OneOf []string

	compiled *labels.Matcher
}

// Matches reports whether the label may have this value.
func (m *Matcher) Matches(value string) bool {
	if m.compiled == nil {
		return slices.Contains(m.OneOf, value)
	}
	return m.compiled.Matches(value)
}

// Selector picks the series that satisfy all its matchers. One with no matchers picks all.
type Selector []Matcher

// Dashboards send the same few short selectors again and again, and each is parsed on several nodes.
const (
	cachedSelectors     = 8192
	cachedSelectorBytes = 512
)

var parsed, _ = lru.New[string, Selector](cachedSelectors) // fails only on a size below one

// ParseSelector reads Prometheus' selector syntax. It refuses selectors past the stated cost limits.
// The result is shared: do not change it.
func ParseSelector(text string) (Selector, error) {
	if sel, ok := parsed.Get(text); ok {
		return sel, nil
	}
	text = strings.Clone(text) // the matchers point into it, and outlive the caller's buffer
	cost, err := checkCost(text)
	if err != nil {
		return nil, err
	}
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
	if err != nil {
		return nil, err
	}
	sel := make(Selector, len(matchers))
	for i, m := range matchers {
		sel[i] = Matcher{Label: m.Name, OneOf: literals(m), compiled: m}
	}
	if len(text)+8*cost <= cachedSelectorBytes {
		parsed.Add(text, sel)
	}
	return sel, nil
}

// literals returns all the values that m matches, or nil if it cannot list them.
func literals(m *labels.Matcher) []string {
	if m.Type == labels.MatchEqual {
		return []string{m.Value}
	}
	values := m.SetMatches()
	if m.Type != labels.MatchRegexp || len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// checkCost applies the limits before the parser compiles anything, and returns the regex cost.
// It leaves syntax errors to the parser.
func checkCost(text string) (int, error) {
	if len(text) > MaxSelectorBytes {
		return 0, fmt.Errorf("the selector has %d bytes, and the limit is %d", len(text), MaxSelectorBytes)
	}
	var item parser.Item
	cost, matchers, inRegex := 0, 0, false
	lexer := parser.Lex(text)
	for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
		if item.Typ == parser.STRING {
			if matchers++; matchers > MaxMatchers {
				return 0, fmt.Errorf("the selector has more than %d quoted strings", MaxMatchers)
			}
			if inRegex {
				cost += regexCost(item.Val)
			}
		}
		if cost > MaxRegexCost {
			return 0, errors.New("the selector's regular expressions are too costly: use fewer or smaller repetitions")
		}
		if item.Typ != parser.COMMENT {
			inRegex = item.Typ == parser.EQL_REGEX || item.Typ == parser.NEQ_REGEX
		}
	}
	return cost, nil
}

func regexCost(quoted string) int {
	pattern, err := strutil.Unquote(quoted)
	if err != nil {
		return 0
	}
	cost := unicodeClassCost * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
	if cost > MaxRegexCost || !strings.ContainsAny(pattern, "*+?{") {
		return cost
	}
	re, err := syntax.Parse(pattern, syntax.Perl|syntax.DotNL)
	if err != nil {
		return cost
	}
	_, repeats := measure(re)
	return cost + repeats
}

// measure returns the size of a regular expression once expanded, and the cost of its repetitions.
func measure(re *syntax.Regexp) (size, cost int) {
	for _, sub := range re.Sub {
		s, c := measure(sub)
		size, cost = size+s, cost+c
	}
	switch re.Op {
	case syntax.OpLiteral:
		return len(re.Rune), 0
	case syntax.OpStar, syntax.OpPlus, syntax.OpQuest:
		return size + 1, cost + 1
	case syntax.OpRepeat:
		size *= max(re.Min, re.Max, 1)
		return size, size
	default:
		return max(size, 1), cost
	}
}

// Matches reports whether the selector picks s.
func (sel Selector) Matches(s Series) bool {
	for i := range sel {
		value := s.Name
		if sel[i].Label != NameLabel {
			value = Value(s.Device, sel[i].Label)
		}
		if !sel[i].Matches(value) {
			return false
		}
	}
	return true
}
