package selector

import (
	"regexp"
	"regexp/syntax"

	"github.com/prometheus/prometheus/model/labels"
)

// expression is a regular expression that whole values must match, or must not.
type expression struct {
	text     string
	negated  bool
	re       *regexp.Regexp
	steps    int64  // see Matcher.Steps
	required string // in every value that re matches
}

func compileExpression(m *labels.Matcher) (*expression, error) {
	e := &expression{text: m.Value, negated: m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp}
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
		e.text = regexp.QuoteMeta(e.text)
	}
	var err error
	e.re, err = regexp.Compile(anchored(e.text))
	if err != nil { // a \Q that is still open has quoted the anchor
		e.re, err = regexp.Compile(anchored(e.text + `\E`))
	}
	if err == nil {
		re, _ := syntax.Parse(e.re.String(), syntax.Perl) // it has compiled
		e.required, e.steps = longestLiteral(re), int64(measure(re).size)
	}
	return e, err
}

func (e *expression) matches(value string) bool { return e.re.MatchString(value) != e.negated }

func anchored(pattern string) string { return "^(?s:" + pattern + ")$" }
