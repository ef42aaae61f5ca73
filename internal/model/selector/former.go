package selector

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/shardline/shardline/internal/model/series"
)

// Earlier cluster versions read retention rules otherwise, with faults that must stay: replicas of every release have
// to make the same of a logged rule, and an upgrade must not expire what the old reading kept. Only Respell may also use this file.

// Logged is the selector of a rule before cluster.Version3, whose patterns Prometheus matches.
type Logged struct {
	lists    Selector
	patterns matchers
}

// ParseLogged fails for the same texts as Parse.
func ParseLogged(text string) (l Logged, err error) {
	all, err := parseMatchers(text)
	for _, m := range all {
		if list, ok := asList(m); ok {
			l.lists = append(l.lists, list)
		} else {
			l.patterns = append(l.patterns, m)
		}
	}
	return l, err
}

// Matches reports whether the rule picks s.
func (l Logged) Matches(s series.Series) bool {
	for _, m := range l.patterns {
		if !m.Matches(s.ValueOf(m.Name)) {
			return false
		}
	}
	return l.lists.Matches(s)
}

// plainPattern matches those that have only text, .* and .+, which Prometheus reads rightly.
var plainPattern = regexp.MustCompile(`^([\w /:-]|\\[./-]|\.[*+])*$`)

// LoggedAlike reports whether ParseLogged surely reads a rule's patterns as Parse does.
func LoggedAlike(text string) bool {
	l, _ := ParseLogged(text)
	return !slices.ContainsFunc(l.patterns, mayBeMisread)
}

// Release4Bucket stands for series.Bucket in a rule of cluster.Version3, unless the series has such a label.
const Release4Bucket = "__bucket__"

// Release4Selectors returns, for each of a list of rules, the selectors that pick its series at cluster.Version3.
// A rule for a database leaves out all of a later rule's buckets, even the series that the later one does not match.
func Release4Selectors(rules []string) [][]string {
	selectors := make([][]string, len(rules))
	var later matchers // each leaves out the buckets of a later rule
	for i, text := range slices.Backward(rules) {
		selectors[i] = []string{text}
		rule, err := parseMatchers(text)
		if err != nil {
			continue
		}
		switch stored, written, picked := rule.divide(Release4Bucket); {
		case picked != nil:
			selectors[i] = []string{stored.with(), written.with(inverse(picked))}
			later = append(later, inverse(onBucket(picked, Release4Bucket)))
		case len(later) > 0 && rule.isForDatabases():
			noPolicy := labels.MustNewMatcher(labels.MatchEqual, series.PolicyLabel, "")
			selectors[i] = []string{stored.with(noPolicy), slices.Concat(stored, later).with(inverse(noPolicy))}
		case len(stored) > len(rule):
			selectors[i] = []string{stored.with()}
		}
	}
	return selectors
}

// with returns the text of the selector that has these matchers and some more.
func (rule matchers) with(more ...*labels.Matcher) string {
	var terms []string
	for _, m := range slices.Concat(rule, more) {
		terms = append(terms, m.String())
	}
	return "{" + strings.Join(terms, ",") + "}"
}

func inverse(m *labels.Matcher) *labels.Matcher {
	opposite, _ := m.Inverse() // its pattern has been compiled before
	return opposite
}

// Release4Conditions reads one of Release4Selectors, for NewRelease4Filter.
func Release4Conditions(text string) ([]Condition, error) {
	if text == "" {
		return nil, nil
	}
	sel, err := Parse(text)
	if slices.ContainsFunc(sel, func(m Matcher) bool { return m.compiled != nil && m.compiled.re.String() != anchored(m.compiled.text) }) {
		return nil, errors.New(`a \Q has no \E`)
	}
	return sel.conditions(), err
}

// NewRelease4Filter is NewFilter for conditions that may test Release4Bucket.
func NewRelease4Filter(conditions []Condition) (Filter, error) {
	f, err := NewFilter(conditions)
	f.release4 = true
	return f, err
}
