package selector

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
)

// Fields returns a selector of the series that have some names, on the devices whose labels another selector accepts. With no
// names it picks all series of those devices.
func Fields(text string, names []string) (string, error) {
	all, err := parseMatchers(text)
	var terms, patterns []string
	for _, name := range names {
		patterns = append(patterns, regexp.QuoteMeta(series.Field(name)))
	}
	if len(names) > 0 {
		terms = append(terms, series.NameLabel+"=~"+series.Quote(strings.Join(patterns, "|")))
	}
	for _, m := range all {
		if m.Name != series.NameLabel {
			terms = append(terms, series.Quote(m.Name)+m.Type.String()+series.Quote(m.Value))
		}
	}
	return "{" + strings.Join(terms, ",") + "}", err
}

// HasName reports whether the selector says anything about a series' name.
func (sel Selector) HasName() bool {
	return slices.ContainsFunc(sel, func(m Matcher) bool { return m.Label == series.NameLabel })
}
