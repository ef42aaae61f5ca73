package selector

import (
	"regexp"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

//go:generate go tool msgp -file condition.go -o condition_gen.go -io=false -tests=false
//msgp:vartuple Condition
//msgp:ignore Filter

// Condition is a Matcher as plain data, to be stored. Its meaning rests on no parser of selectors, so every release
// makes the same of it.
type Condition struct {
	Label   string
	Negated bool
	Values  []string // sorted
	Pattern string   // if not empty, an anchored expression of package regexp, which stands for Values
}

func (sel Selector) conditions() []Condition {
	conditions := make([]Condition, len(sel))
	for i, m := range sel {
		c := Condition{Label: m.Label, Negated: m.noneOf != nil, Values: slices.Concat(m.OneOf, m.noneOf)}
		if m.compiled != nil {
			c.Negated, c.Pattern = m.compiled.negated, m.compiled.re.String()
		}
		conditions[i] = c
	}
	return conditions
}

// Filter picks the series that meet all of some conditions.
type Filter struct {
	conditions []Condition
	patterns   []*regexp.Regexp // nil where a condition has none
	release4   bool
}

// NewFilter fails if a pattern is malformed.
func NewFilter(conditions []Condition) (f Filter, err error) {
	f = Filter{conditions: conditions, patterns: make([]*regexp.Regexp, len(conditions))}
	for i, c := range conditions {
		if c.Pattern != "" {
			f.patterns[i], err = regexp.Compile(c.Pattern)
		}
		if err != nil {
			return Filter{}, err
		}
	}
	return f, nil
}

// Matches reports whether the filter picks s.
func (f Filter) Matches(s series.Series) bool {
	for i := range f.conditions {
		c := &f.conditions[i]
		value := s.ValueOf(c.Label)
		if c.Label == bucketLabel || f.release4 && c.Label == Release4Bucket && value == "" {
			value = series.Bucket(s.Device)
		}
		if named := listed(c.Values, value) || f.patterns[i] != nil && f.patterns[i].MatchString(value); named == c.Negated {
			return false
		}
	}
	return true
}
