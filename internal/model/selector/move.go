package selector

import (
	"regexp"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
)

// Conditions returns what NewFilter needs to pick the selector's series.
func (sel Selector) Conditions() []Condition { return sel.conditions() }

// Moved returns a selector of all that another's series may become, if they get another measurement and one of some suffixes.
func Moved(text, measurement string, suffixes []string) (string, error) {
	sel, err := Parse(text)
	if err != nil {
		return "", err
	}
	stems := []string{".+"}
	for _, m := range sel {
		if m.Label == series.NameLabel && m.OneOf != nil {
			stems = nil
			for _, name := range m.OneOf {
				stems = append(stems, regexp.QuoteMeta(name))
			}
		}
	}
	var names []string
	for _, stem := range stems {
		for _, suffix := range suffixes {
			names = append(names, stem+regexp.QuoteMeta(suffix))
		}
	}
	terms := []string{series.NameLabel + "=~" + series.Quote(strings.Join(names, "|")), series.MeasurementLabel + "=" + series.Quote(measurement)}
	all, _ := parseMatchers(text)
	for _, m := range all {
		if m.Name != series.NameLabel && m.Name != series.MeasurementLabel {
			terms = append(terms, series.Quote(m.Name)+m.Type.String()+series.Quote(m.Value))
		}
	}
	return "{" + strings.Join(terms, ",") + "}", nil
}
