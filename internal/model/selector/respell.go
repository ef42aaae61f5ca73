package selector

import (
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// Releases before 0.5.0 match patterns by Prometheus' shortcuts, some of which are wrong. None of those applies to a pattern with
// an alternative that tests for a word's boundary, so package regexp then decides. This alternative matches nothing.
const respeltStart, respeltEnd = "(?:", `)|\b\B`

// Respell returns the spelling in which release 0.5.0 stored a retention rule while 0.3.0 might have to read it.
// That is text itself if it is invalid or LoggedAlike.
func Respell(text string) string {
	if sel, err := Parse(text); err != nil || !sel.HasPattern() {
		return text
	}
	all, _ := matchersOf(text) // Parse has
	out := text
	if slices.ContainsFunc(all, mayBeMisread) {
		for i, m := range all {
			if mayBeMisread(m) {
				all[i] = &labels.Matcher{Type: m.Type, Name: m.Name, Value: respeltStart + unfactored(m.Value) + respeltEnd}
			}
		}
		out = strings.ReplaceAll(all.with(), "\ufffd", `\ufffd`) // which PromQL takes only as an escape
	}
	return out
}

func mayBeMisread(m *labels.Matcher) bool {
	if _, isList := asList(m); isList || plainPattern.MatchString(m.Value) {
		return false
	}
	return !strings.HasPrefix(m.Value, respeltStart) || !strings.HasSuffix(m.Value, respeltEnd)
}

// unfactored puts each alternative in a group. The older parser takes the start of T|[Tt]k for common to both.
func unfactored(pattern string) string {
	tree, err := syntax.Parse(pattern, syntax.Perl|syntax.DotNL)
	if err != nil { // Parse has taken it
		return pattern
	}
	var group func(*syntax.Regexp)
	group = func(re *syntax.Regexp) {
		for i, sub := range re.Sub {
			if group(sub); re.Op == syntax.OpAlternate {
				re.Sub[i] = &syntax.Regexp{Op: syntax.OpCapture, Sub: []*syntax.Regexp{sub}}
			}
		}
	}
	group(tree)
	// A slash in a retention rule's pattern says that it is for buckets, so none may come or go.
	switch out := tree.String(); {
	case !strings.Contains(pattern, "/"):
		return strings.ReplaceAll(out, "/", `\x2f`)
	case !strings.Contains(out, "/"):
		return "/{0}" + out
	default:
		return out
	}
}
