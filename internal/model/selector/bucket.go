package selector

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/shardline/shardline/internal/model/series"
)

// RuleSelectors returns, for each of a list of retention rules, selectors that between them pick its series.
//
// Up to 0.2.0 a sender's whole bucket was its DatabaseLabel, and stored points still have it so. A rule that names
// such a bucket therefore also picks the series that this sender writes today. An earlier rule for the plain database
// did not get those then, and does not now. Any other rule is its own selector.
func RuleSelectors(rules []string) [][]string {
	selectors := make([][]string, len(rules))
	var later matchers // each leaves out the buckets of a later rule
	for i, text := range slices.Backward(rules) {
		selectors[i] = []string{text}
		rule, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
		if err != nil || slices.ContainsFunc(rule, func(m *labels.Matcher) bool { return m.Name == series.PolicyLabel }) {
			continue
		}
		var stored, written, picked matchers // of the two kinds of series; and the buckets that the rule names
		for _, m := range rule {
			stored = append(stored, m)
			switch {
			case m.Name != series.DatabaseLabel || !strings.Contains(m.Value, "/"):
				written = append(written, m)
			case m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp:
				written, picked = append(written, onBucket(m)), append(picked, m)
			default:
				stored, written = append(stored, onBucket(m)), append(written, m, onBucket(m))
			}
		}
		switch {
		case len(picked) > 0:
			selectors[i] = []string{stored.with(), written.with(inverse(picked[0]))}
			later = append(later, inverse(onBucket(picked[0])))
		case len(later) > 0 && slices.ContainsFunc(rule, listsDatabases):
			noPolicy := labels.MustNewMatcher(labels.MatchEqual, series.PolicyLabel, "")
			selectors[i] = []string{stored.with(noPolicy), slices.Concat(stored, later).with(inverse(noPolicy))}
		case len(stored) > len(rule):
			selectors[i] = []string{stored.with()}
		}
	}
	return selectors
}

type matchers []*labels.Matcher

// with returns the text of the selector that has these matchers and some more.
func (list matchers) with(more ...*labels.Matcher) string {
	var terms []string
	for _, m := range slices.Concat(list, more) {
		terms = append(terms, m.String())
	}
	return "{" + strings.Join(terms, ",") + "}"
}

func listsDatabases(m *labels.Matcher) bool {
	list, _ := asList(m)
	return m.Name == series.DatabaseLabel && list.OneOf != nil
}

// onBucket turns a matcher of DatabaseLabel into one of BucketLabel.
func onBucket(m *labels.Matcher) *labels.Matcher {
	plain, _ := asList(m)
	values, kind := slices.Concat(plain.OneOf, plain.noneOf), labels.MatchRegexp
	if values == nil {
		return labels.MustNewMatcher(m.Type, series.BucketLabel, m.Value)
	}
	if plain.noneOf != nil {
		kind = labels.MatchNotRegexp
	}
	for i, value := range values {
		if database, policy, _ := strings.Cut(value, "/"); policy == "" || policy == series.DefaultPolicy {
			value = database
		}
		values[i] = regexp.QuoteMeta(value)
	}
	return labels.MustNewMatcher(kind, series.BucketLabel, strings.Join(values, "|"))
}

func inverse(m *labels.Matcher) *labels.Matcher {
	opposite, _ := m.Inverse() // its pattern has been compiled before
	return opposite
}
