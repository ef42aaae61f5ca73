package selector

import (
	"regexp"

	"github.com/prometheus/prometheus/model/labels"
)

// expression is a regular expression that whole values must match, or must not.
type expression struct {
	text     string
	negated  bool
	re       *regexp.Regexp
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
		e.required = requiredText(e.re.String())
	}
	return e, err
}

func (e *expression) matches(value string) bool { return e.re.MatchString(value) != e.negated }

func anchored(pattern string) string { return "^(?s:" + pattern + ")$" }
