package plan

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/series"
)

const (
	// Unnamed is the database of series without _db, and the measurement of series without _measurement.
	Unnamed = series.Unnamed
	// maxAlternatives bounds the selectors that FROM and WHERE expand to.
	maxAlternatives = 256
)

// Filter is a condition on labels as alternatives, each a list of matchers in selector syntax that must all
// hold. No alternatives match nothing.
type Filter [][]string

// Everything matches all series.
var Everything = Filter{nil}

// Match returns the filter of one matcher.
func Match(label, op, value string) Filter {
	if label != series.NameLabel {
		label = series.Quote(label)
	}
	return Filter{{label + op + series.Quote(value)}}
}

// And returns a filter that is past maxAlternatives, but no more than needed, if the product would be.
func (f Filter) And(g Filter) Filter {
	var both Filter
	for _, a := range f {
		for _, b := range g {
			both = append(both, slices.Concat(a, b))
			if len(both) > maxAlternatives {
				return both
			}
		}
	}
	return both
}

// Selectors returns one for each alternative.
func (f Filter) Selectors() (texts []string) {
	for _, matchers := range f {
		texts = append(texts, "{"+strings.Join(matchers, ",")+"}")
	}
	return texts
}

// NameOf returns a series' database or measurement, by that label.
func NameOf(s series.Series, label string) string {
	return cmp.Or(series.Value(s.Device, label), Unnamed)
}

// Tags yields the labels of a device that are tags.
func Tags(d series.Device) func(yield func(key, value string) bool) {
	return func(yield func(key, value string) bool) {
		for key, value := range series.Labels(d) {
			if !slices.Contains(series.SourceLabels, key) && !yield(key, value) {
				return
			}
		}
	}
}

// Nanos returns a Unix time, or the nearest that int64 has.
func Nanos(t time.Time) int64 { return int64(t.Sub(time.Unix(0, 0))) } // Sub saturates

// OneOf selects the series that have any of some names.
func OneOf(names []string) Filter {
	quoted := slices.Clone(names)
	for i, name := range names {
		quoted[i] = regexp.QuoteMeta(series.Field(name))
	}
	return Match(series.NameLabel, "=~", strings.Join(quoted, "|"))
}
