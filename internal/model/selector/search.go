package selector

import (
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"
)

// stepsPerPause take a few milliseconds at most.
const stepsPerPause = 512 << 10

// Search is a regular expression to look for in text, which may take seconds over a single string. It is safe for concurrent use.
type Search struct {
	pattern string

	compile sync.Once
	re      *regexp.Regexp
	steps   int // see Matcher.Steps
	err     error
}

// Searches are those of one request, by pattern.
type Searches map[string]*Search

// Of returns the only one for a pattern.
func (all Searches) Of(pattern string) *Search {
	if all[pattern] == nil {
		all[pattern] = NewSearch(pattern)
	}
	return all[pattern]
}

// NewSearch leaves the pattern to be compiled when it is first used. By then a Budget must have priced it.
func NewSearch(pattern string) *Search { return &Search{pattern: pattern} }

func (s *Search) String() string { return s.pattern }

// Finds reports whether a string has a match. It calls pause first and then now and again, and ends with its error.
func (s *Search) Finds(text string, pause func() error) (bool, error) {
	if err := pause(); err != nil {
		return false, err
	}
	s.compile.Do(func() {
		if s.re, s.err = regexp.Compile(s.pattern); s.err == nil {
			tree, _ := syntax.Parse(s.pattern, syntax.Perl) // it has compiled
			s.steps = measure(tree).size
		}
	})
	if s.err != nil {
		return false, s.err
	}
	prefix, _ := s.re.LiteralPrefix() // to which a reader cannot skip
	first := strings.Index(text, prefix)
	if first < 0 {
		return false, nil
	}
	text = text[max(first-1, 0):] // anchors and boundaries look at the byte before
	if len(text)*s.steps <= stepsPerPause {
		return s.re.MatchString(text), nil
	}
	in := &pausingReader{text: strings.NewReader(text), steps: s.steps, pause: pause}
	found := s.re.MatchReader(in)
	return found && in.err == nil, in.err
}

// pausingReader ends early if its pause fails.
type pausingReader struct {
	text        *strings.Reader
	steps, done int
	pause       func() error
	err         error
}

func (r *pausingReader) ReadRune() (rune, int, error) {
	if r.done += r.steps; r.done > stepsPerPause && r.err == nil {
		r.done, r.err = 0, r.pause()
	}
	if r.err != nil {
		return 0, 0, io.EOF
	}
	return r.text.ReadRune()
}
