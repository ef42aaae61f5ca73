// Package syntax parses the part of PostgreSQL 15's grammar that only reads.
//
// What it accepts, PostgreSQL reads in the same way. Where it recognises more of that grammar, it refuses with FeatureNotSupported.
package syntax

import (
	"fmt"
	"strings"

	"github.com/shardline/shardline/internal/sql/value"
)

const (
	// MaxBytes bounds the text of one call to Parse.
	MaxBytes = 1 << 20
	// maxDepth bounds the depth of a tree, in which each operator of a chain such as 1+1+1 is a level.
	maxDepth = 400
)

// Parse returns the commands that semicolons divide. A syntax error anywhere is an error of the whole text.
func Parse(text string) ([]Command, error) {
	if len(text) > MaxBytes {
		return nil, value.Errorf(value.ProgramLimitExceeded, "the statement has %d bytes, and may have %d", len(text), MaxBytes)
	}
	if err := value.CheckText(text); err != nil {
		return nil, err
	}
	tokens, err := lex(text)
	if err != nil {
		return nil, err
	}
	var commands []Command
	for p := (parser{tokens: tokens}); p.peek().kind != endToken; {
		if p.accept(";") {
			continue
		}
		command, failure := p.tryStatement()
		if failure != nil && failure.Code != value.FeatureNotSupported {
			return nil, failure
		}
		if failure != nil {
			for command = (&Refused{failure}); !p.atStatementEnd(); {
				p.next()
			}
		}
		commands = append(commands, command)
	}
	return commands, nil
}

// parser descends recursively. It fails by panicking with a *value.Error, which tryStatement recovers.
type parser struct {
	tokens []token
	at     int
	depth  int
	// inSelectList says that a keyword such as AND is a column's name if nothing follows it.
	inSelectList bool
}

func (p *parser) tryStatement() (command Command, failure *value.Error) {
	defer func() {
		if thrown := recover(); thrown != nil {
			var ok bool
			if failure, ok = thrown.(*value.Error); !ok {
				panic(thrown)
			}
		}
	}()
	p.depth, p.inSelectList = 0, false
	if command = p.statement(); !p.atStatementEnd() {
		p.unexpected()
	}
	return command, nil
}

func (p *parser) atStatementEnd() bool { return p.peek().kind == endToken || p.is(";") }

func (p *parser) tokenAt(index int) token { return p.tokens[min(index, len(p.tokens)-1)] }
func (p *parser) peek() token             { return p.tokenAt(p.at) }

func (p *parser) next() token {
	t := p.peek()
	p.at++
	return t
}

// spelling is the text of a keyword or a sign, and otherwise empty.
func (t token) spelling() string {
	if t.kind == wordToken || t.kind == signToken || t.kind == operatorToken {
		return t.text
	}
	return ""
}

// is reports whether these keywords or signs come next.
func (p *parser) is(sequence ...string) bool {
	for i, s := range sequence {
		if p.tokenAt(p.at+i).spelling() != s {
			return false
		}
	}
	return true
}

func (p *parser) accept(sequence ...string) bool {
	found := p.is(sequence...)
	if found {
		p.at += len(sequence)
	}
	return found
}

// acceptOne returns which of some words came next, or nothing.
func (p *parser) acceptOne(choices words) string {
	if s := p.peek().spelling(); s != "" && choices.has(s) {
		return p.next().text
	}
	return ""
}

func (p *parser) expect(sequence ...string) {
	for _, s := range sequence {
		if !p.accept(s) {
			p.unexpected()
		}
	}
}

func (p *parser) fail(code value.Code, format string, args ...any) {
	panic(&value.Error{Code: code, Message: fmt.Sprintf(format, args...), Position: p.peek().position})
}

func (p *parser) refuse(what string) { p.fail(value.FeatureNotSupported, "%s is not supported", what) }

// unexpected fails at the next token. If that is a keyword, PostgreSQL may know a use for it.
func (p *parser) unexpected() {
	t := p.peek()
	isKeyword := t.kind == wordToken && (reserved.has(t.text) || notForColumns.has(t.text) || notForFunctions.has(t.text) || otherSyntax.has(t.text))
	switch {
	case t.kind == endToken:
		p.fail(value.SyntaxError, "syntax error at end of input")
	case isKeyword && !clauseWords.has(t.text):
		p.fail(value.FeatureNotSupported, "syntax error, or syntax that is not supported, at or near %q", strings.ToUpper(t.text))
	case t.kind == stringToken && p.at > 0 && p.tokenAt(p.at-1).kind == stringToken:
		p.refuse("a string that continues another")
	}
	p.fail(value.SyntaxError, "syntax error at or near %.40q", t.text)
}

// deepen counts one more level, and returns the depth from before, for the caller to restore.
func (p *parser) deepen() int {
	if p.depth++; p.depth > maxDepth {
		p.fail(value.StatementTooComplex, "the statement nests deeper than %d levels", maxDepth)
	}
	return p.depth - 1
}

func (p *parser) restore(depth int) { p.depth = depth }

// isName reports whether a token can name a column or a table.
func (t token) isName() bool {
	return t.kind == quotedToken || t.kind == wordToken && !reserved.has(t.text) && !notForColumns.has(t.text)
}

func (p *parser) name() string {
	if !p.peek().isName() {
		p.unexpected()
	}
	return p.next().text
}

// label reads a name where any keyword may be one.
func (p *parser) label() string {
	if kind := p.peek().kind; kind != wordToken && kind != quotedToken {
		p.unexpected()
	}
	return p.next().text
}

// list reads one or more items that commas divide.
func list[T any](p *parser, item func() T) []T {
	items := []T{item()}
	for p.accept(",") {
		items = append(items, item())
	}
	return items
}

func inParentheses[T any](p *parser, item func() T) T {
	p.expect("(")
	result := item()
	p.expect(")")
	return result
}

func (p *parser) names() []string { return list(p, p.name) }
