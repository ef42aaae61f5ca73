package selector

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/shardline/shardline/internal/model/series"
)

// bucketLabel stands for series.Bucket in the parts of a rule. It is not UTF-8, so no series has it. Logs hold it.
const bucketLabel = "\xffbucket"

// Part is one of the selectors that between them pick the series of a retention rule.
type Part struct {
	sel Selector
	// Yields is set if the rule is for whole databases, and Takes if the part is for buckets. A series that has a
	// retention policy passes by a part that yields, if a later one takes it.
	Yields, Takes bool
}

// RuleParts reads the selector of a retention rule. An empty one picks all series.
//
// Up to 0.2.0 a sender's whole bucket was its DatabaseLabel, and stored points still have it so. A rule that names
// such a bucket therefore also picks the series that this sender writes today. An earlier rule for the plain database
// did not get those then, and does not now.
func RuleParts(text string) ([]Part, error) {
	if text == "" {
		return []Part{{}}, nil
	}
	rule, err := parseMatchers(text)
	if err != nil {
		return nil, err
	}
	stored, written, picked := rule.divide(bucketLabel)
	parts := []Part{{Yields: picked == nil && rule.isForDatabases()}}
	if picked != nil {
		parts = append(parts, Part{Takes: true})
	}
	for i, list := range []matchers{stored, written}[:len(parts)] {
		if parts[i].sel, err = list.compile(); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// Conditions returns what NewFilter needs to pick the part's series.
func (p Part) Conditions() []Condition { return p.sel.conditions() }

// divide returns a rule's matchers for the series of 0.2.0 and for those of today, and the first that names buckets.
func (rule matchers) divide(bucket string) (stored, written matchers, picked *labels.Matcher) {
	if rule.tests(series.PolicyLabel) {
		return rule, rule, nil
	}
	for _, m := range rule {
		stored = append(stored, m)
		switch {
		case m.Name != series.DatabaseLabel || !strings.Contains(m.Value, "/"):
			written = append(written, m)
		case m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp:
			written = append(written, onBucket(m, bucket))
			if picked == nil {
				picked = m
			}
		default:
			stored, written = append(stored, onBucket(m, bucket)), append(written, m, onBucket(m, bucket))
		}
	}
	return stored, written, picked
}

func (rule matchers) tests(label string) bool {
	return slices.ContainsFunc(rule, func(m *labels.Matcher) bool { return m.Name == label })
}

// isForDatabases reports whether a rule lists its databases, whatever their retention policies.
func (rule matchers) isForDatabases() bool {
	return !rule.tests(series.PolicyLabel) && slices.ContainsFunc(rule, func(m *labels.Matcher) bool {
		list, _ := asList(m)
		return m.Name == series.DatabaseLabel && list.OneOf != nil
	})
}

// onBucket turns a matcher of DatabaseLabel into one of the label that stands for the bucket.
func onBucket(m *labels.Matcher, bucket string) *labels.Matcher {
	plain, isList := asList(m)
	if !isList {
		return labels.MustNewMatcher(m.Type, bucket, m.Value)
	}
	values, kind := slices.Concat(plain.OneOf, plain.noneOf), labels.MatchRegexp
	if plain.noneOf != nil {
		kind = labels.MatchNotRegexp
	}
	for i, value := range values {
		if database, policy, _ := strings.Cut(value, "/"); policy == "" || policy == series.DefaultPolicy {
			value = database
		}
		values[i] = regexp.QuoteMeta(value)
		if !utf8.ValidString(value) { // no series has it, and no pattern may
			values[i] = `[^\s\S]`
		}
	}
	return labels.MustNewMatcher(kind, bucket, strings.Join(values, "|"))
}
