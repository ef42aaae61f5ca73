package selector

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/shardline/shardline/internal/model/series"
)

// Logged is the selector of a retention rule that a log holds as text. Every replica must make the same of it, whatever
// its release, so its patterns are matched by Prometheus, faults and all. Nothing else may use it.
type Logged struct {
	lists    Selector
	patterns []*labels.Matcher
}

// ParseLogged fails for the same texts as Parse.
func ParseLogged(text string) (l Logged, err error) {
	if err := (&Budget{unlimited: true}).addSelector(text); err != nil {
		return l, err
	}
	all, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
	if err != nil {
		return l, err
	}
	for _, m := range all {
		if list, ok := asList(m); ok {
			l.lists = append(l.lists, list)
		} else {
			l.patterns = append(l.patterns, m)
		}
	}
	return l, nil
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
