package function

import (
	"io"
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/shardline/shardline/internal/sql/value"
)

// A pattern's memory grows with its instructions, of which a repetition such as {99} makes many. The time of a search grows with
// those times the text's length. This file holds both to a statement's limits.
const (
	parsedPatternShare = 256 // bytes for each byte of a pattern, while it is parsed
	instructionBytes   = 400 // with its place in a search
	groupBytes         = 32  // for each instruction, in a search that finds where groups lie
	// quickSteps is a search that need not be interruptible, which is slower.
	quickSteps = 1 << 20
)

// program is a compiled pattern.
type program struct {
	*pattern
	first, later *regexp.Regexp
	steps        int // for each byte of a text, at most
}

// compiler makes the programs of one use of a function. It keeps the last, and counts the largest until the statement ends.
type compiler struct {
	translate func(string) (*pattern, error)
	locates   bool

	source string
	last   *program
	bytes  int
}

func (c *compiler) program(s *value.Settings, source string) (*program, error) {
	if c.last != nil && source == c.source {
		return c.last, nil
	}
	scratch := parsedPatternShare * len(source)
	if err := s.Take(scratch); err != nil {
		return nil, err
	}
	defer s.Give(scratch)
	translated, err := c.translate(source)
	if err != nil {
		return nil, err
	}
	refused := value.Unsupported("the pattern %.100q", source)
	parsed, err := syntax.Parse("(?s)"+translated.source, syntax.Perl)
	if err != nil {
		return nil, refused
	}
	p := &program{pattern: translated, steps: instructionsOf(parsed)}
	bytes := len(translated.source) + instructionBytes*p.steps
	if c.locates {
		bytes, p.steps = 2*bytes+groupBytes*p.steps*parsed.MaxCap(), p.steps*(1+parsed.MaxCap()/8)
	}
	if err := s.Take(max(0, bytes-c.bytes)); err != nil {
		return nil, err
	}
	c.bytes = max(c.bytes, bytes)
	p.first, err = compile(translated.source, c.locates)
	if p.later = p.first; err == nil && c.locates && translated.later != translated.source {
		p.later, err = compile(translated.later, true)
	}
	if err != nil {
		return nil, refused
	}
	c.source, c.last = source, p
	return p, nil
}

func compile(source string, longest bool) (*regexp.Regexp, error) {
	compiled, err := regexp.Compile("(?s)" + source)
	if err == nil && longest {
		compiled.Longest()
	}
	return compiled, err
}

// instructionsOf may count a few too many.
func instructionsOf(re *syntax.Regexp) int {
	n := 2
	if re.Op == syntax.OpLiteral {
		n = len(re.Rune)
	}
	for _, sub := range re.Sub {
		n += instructionsOf(sub)
	}
	if re.Op == syntax.OpRepeat {
		n *= max(1, re.Min, re.Max)
	}
	return n
}

func (p *program) matches(s *value.Settings, text string) (bool, error) {
	if p.steps*len(text) <= quickSteps {
		return p.first.MatchString(text), nil
	}
	matched := p.first.MatchReader(interruptible{strings.NewReader(text), s})
	return matched, s.Stopped()
}

// find returns the places of the first match from some byte on, and of its groups, counted from there. Or it returns nil.
func (p *program) find(s *value.Settings, text string, from int) (match []int, _ error) {
	re := p.first
	if text = text[from:]; from > 0 {
		re = p.later
	}
	if p.steps*len(text) <= quickSteps {
		match = re.FindStringSubmatchIndex(text)
	} else {
		match = re.FindReaderSubmatchIndex(interruptible{strings.NewReader(text), s})
	}
	if err := s.Stopped(); err != nil {
		return nil, err
	}
	return match, nil
}

// interruptible is a text that ends early if the statement must stop.
type interruptible struct {
	text     io.RuneReader
	settings *value.Settings
}

func (r interruptible) ReadRune() (rune, int, error) {
	if err := r.settings.Stopped(); err != nil {
		return 0, 0, err
	}
	return r.text.ReadRune()
}
