package selector

import (
	"regexp"
	"regexp/syntax"
	"sync"
)

// stepsPerPause take a few milliseconds at most.
const stepsPerPause = 512 << 10

// Search is a regular expression to look for in text, which may take seconds over a single string. It is safe for concurrent use.
type Search struct {
	pattern string

	compile  sync.Once
	re       *regexp.Regexp // if the program is small, so that no stored string takes it long
	prog     *syntax.Prog
	prefix   string // of every match
	anchored bool   // at the string's start
	shortest int
	err      error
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
	switch s.compile.Do(s.prepare); {
	case s.err != nil:
		return false, s.err
	case s.re != nil && (s.anchored || len(text)*len(s.prog.Inst) <= stepsPerPause): // where it may have a quicker engine
		return s.re.MatchString(text), nil
	}
	return s.walk(text, pause)
}

func (s *Search) prepare() {
	const smallProgram = 1000 // for a larger one, package regexp has nothing quicker than a walk
	var tree *syntax.Regexp
	if tree, s.err = syntax.Parse(s.pattern, syntax.Perl); s.err != nil {
		return
	}
	if s.prog, s.err = syntax.Compile(tree.Simplify()); s.err != nil {
		return
	}
	s.prefix, _ = s.prog.Prefix()
	s.anchored, s.shortest = s.prog.StartCond()&syntax.EmptyBeginText != 0, shortestMatch(tree)
	if len(s.prog.Inst) < smallProgram {
		s.re, s.err = regexp.Compile(s.pattern)
	}
}
