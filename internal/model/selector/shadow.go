package selector

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
)

// maxShadowCases bounds how many combinations of listed values ShadowedBy tries.
const maxShadowCases = 1024

// Shadows returns the places of earlier retention rules that between them get every series that a rule could, or nil.
// It goes by the series that are written today, so a bucket's rule is shadowed by one that spells out its labels.
func Shadows(earlier [][]Part, rule []Part) (places []int) {
	for _, part := range rule {
		sel, isWritten := part.sel.ofToday()
		if !isWritten && len(rule) > 1 {
			continue
		} else if !isWritten {
			sel = part.sel
		}
		var others []Selector
		var owners []int
		for at, parts := range earlier {
			for _, other := range parts {
				if other.Yields && part.Takes {
					other.sel = append(slices.Clip(other.sel), Matcher{Label: series.PolicyLabel, OneOf: []string{""}})
				}
				others, owners = append(others, other.sel), append(owners, at)
			}
		}
		some := sel.ShadowedBy(others)
		if some == nil {
			return nil
		}
		for _, i := range some {
			places = append(places, owners[i])
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// ofToday leaves out the listed databases that only 0.2.0 wrote. It reports whether the selector can match another.
func (sel Selector) ofToday() (Selector, bool) {
	sel = slices.Clone(sel)
	for i, m := range sel {
		if m.Label == series.DatabaseLabel && m.OneOf != nil {
			sel[i].OneOf = slices.DeleteFunc(slices.Clone(m.OneOf), func(value string) bool { return strings.Contains(value, "/") })
			if len(sel[i].OneOf) == 0 {
				return nil, false
			}
		}
	}
	return sel, true
}

// implied returns matchers that all of the selector's series of today meet as well.
func (sel Selector) implied() Selector {
	is := func(label, value string) Matcher { return Matcher{Label: label, OneOf: []string{value}} }
	only := func(label string) (string, bool) {
		if at := slices.IndexFunc(sel, func(m Matcher) bool { return m.Label == label && len(m.OneOf) == 1 }); at >= 0 {
			return sel[at].OneOf[0], true
		}
		return "", false
	}
	more := Selector{{Label: series.NameLabel, noneOf: []string{""}}} // every series has a name
	if bucket, ok := only(bucketLabel); ok {
		database, policy, _ := strings.Cut(bucket, "/")
		more = append(more, is(series.DatabaseLabel, database), is(series.PolicyLabel, policy))
	}
	database, hasDatabase := only(series.DatabaseLabel)
	if policy, ok := only(series.PolicyLabel); ok && hasDatabase {
		more = append(more, is(bucketLabel, series.Database{Name: database, Policy: policy}.Bucket()))
	}
	return more
}

// ShadowedBy returns the places of some other selectors that between them pick every series that this one could,
// or nil. It knows lists of values, prefixes and equal patterns, and takes other patterns to differ.
func (sel Selector) ShadowedBy(others []Selector) []int {
	cases := maxShadowCases
	places := sel.shadowedBy(others, &cases)
	slices.Sort(places)
	return slices.Compact(places)
}

func (sel Selector) shadowedBy(others []Selector, cases *int) (places []int) {
	if at := slices.IndexFunc(others, sel.within); at >= 0 {
		return []int{at}
	}
	list := slices.IndexFunc(sel, func(m Matcher) bool { return len(m.OneOf) > 1 })
	if list < 0 {
		return nil
	}
	for _, value := range sel[list].OneOf {
		*cases--
		if *cases < 0 {
			return nil
		}
		one := slices.Clone(sel)
		one[list] = Matcher{Label: sel[list].Label, OneOf: []string{value}}
		some := one.shadowedBy(others, cases)
		if some == nil {
			return nil
		}
		places = append(places, some...)
	}
	return places
}

// within reports whether other surely picks all that sel does.
func (sel Selector) within(other Selector) bool {
	known := slices.Concat(sel, sel.implied())
	return !slices.ContainsFunc(other, func(wide Matcher) bool {
		return wide.pattern() != ".*" && !slices.ContainsFunc(known, func(m Matcher) bool { return m.Label == wide.Label && m.within(&wide) })
	})
}

func (m *Matcher) within(wide *Matcher) bool {
	switch {
	case m.OneOf != nil:
		return !slices.ContainsFunc(m.OneOf, func(value string) bool { return !wide.Matches(value) })
	case wide.noneOf != nil:
		return !slices.ContainsFunc(wide.noneOf, m.Matches)
	case wide.pattern() == ".+":
		return !m.Matches("")
	case m.compiled == nil || wide.compiled == nil:
		return false
	case m.compiled.negated == wide.compiled.negated && m.compiled.text == wide.compiled.text:
		return true
	}
	prefix := literalPrefix(wide.pattern())
	return wide.pattern() == regexp.QuoteMeta(prefix)+".*" && strings.HasPrefix(literalPrefix(m.pattern()), prefix)
}

// pattern returns the regular expression that values must match, if there is one.
func (m *Matcher) pattern() string {
	if m.compiled == nil || m.compiled.negated {
		return ""
	}
	return m.compiled.text
}

func literalPrefix(pattern string) string {
	re, err := regexp.Compile(pattern)
	if err != nil {
		return ""
	}
	prefix, _ := re.LiteralPrefix()
	return prefix
}
