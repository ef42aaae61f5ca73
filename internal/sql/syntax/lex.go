package syntax

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/sql/value"
)

type tokenKind uint8

const (
	endToken    tokenKind = iota
	wordToken             // in lower case
	quotedToken           // a name in double quotes
	stringToken
	numberToken
	paramToken
	operatorToken
	signToken // punctuation
)

type token struct {
	kind     tokenKind
	text     string
	position int // in characters, from 1
	closedBy int // for an opening parenthesis, the index of its partner, or 0
}

const (
	spaces        = " \t\n\r\f"
	operatorSigns = "+-*/<>=~!@#%^&|`?"
)

func isDigit(c byte) bool    { return c >= '0' && c <= '9' }
func startsName(c byte) bool { return c|0x20 >= 'a' && c|0x20 <= 'z' || c == '_' || c >= utf8.RuneSelf }

func prefixOf(text string, from int, belongs func(byte) bool) int {
	for from < len(text) && belongs(text[from]) {
		from++
	}
	return from
}

// lexError is a failure at the start of the text that is left.
type lexError struct {
	code    value.Code
	message string
}

func malformed(what string) *lexError { return &lexError{value.SyntaxError, what} }
func refused(what string) *lexError {
	return &lexError{value.FeatureNotSupported, what + " is not supported"}
}

// lex returns the tokens of a text, and one endToken.
func lex(text string) ([]token, error) {
	var tokens []token
	var open []int
	for position := 1; ; {
		t := token{position: position}
		size, err := blankSize(text)
		if size == 0 && err == nil {
			if text == "" {
				return append(tokens, t), nil
			}
			t.kind, t.text, size, err = nextToken(text)
			switch last := len(open) - 1; {
			case t.kind == signToken && t.text == "(":
				open = append(open, len(tokens))
			case t.kind == signToken && t.text == ")" && last >= 0:
				tokens[open[last]].closedBy, open = len(tokens), open[:last]
			}
			tokens = append(tokens, t)
		}
		if err != nil {
			return nil, &value.Error{Code: err.code, Message: fmt.Sprintf("%s at or near %.20q", err.message, text), Position: position}
		}
		position, text = position+utf8.RuneCountInString(text[:size]), text[size:]
	}
}

// blankSize measures the spaces or the one comment at the start of a text.
func blankSize(text string) (int, *lexError) {
	switch {
	case strings.HasPrefix(text, "--"):
		return prefixOf(text, 0, func(c byte) bool { return c != '\n' && c != '\r' }), nil
	case !strings.HasPrefix(text, "/*"):
		return len(text) - len(strings.TrimLeft(text, spaces)), nil
	}
	for i, depth := 2, 1; i+1 < len(text); i++ {
		switch text[i : i+2] {
		case "/*":
			i, depth = i+1, depth+1
		case "*/":
			if i, depth = i+1, depth-1; depth == 0 {
				return i + 1, nil
			}
		}
	}
	return 0, malformed("unterminated /* comment")
}

func nextToken(text string) (kind tokenKind, content string, size int, err *lexError) {
	c, second := text[0], byte(0)
	if len(text) > 1 {
		second = text[1]
	}
	switch {
	case c == '\'':
		content, size, err = quoted(text, false)
		return stringToken, content, size, err
	case c|0x20 == 'e' && second == '\'':
		content, size, err = quoted(text[1:], true)
		return stringToken, content, size + 1, err
	case second == '\'' && strings.IndexByte("bBxXnN", c) >= 0, c|0x20 == 'u' && (strings.HasPrefix(text[1:], `&'`) || strings.HasPrefix(text[1:], `&"`)):
		return 0, "", 0, refused("this kind of string")
	case c == '"':
		if content, size, err = quoted(text, false); err == nil && content == "" {
			err = malformed("zero-length delimited identifier")
		}
		return quotedToken, value.CutName(content), size, err
	case startsName(c):
		size = prefixOf(text, 0, func(c byte) bool { return startsName(c) || isDigit(c) || c == '$' })
		return wordToken, value.CutName(lowerASCII(text[:size])), size, nil
	case isDigit(c) || c == '.' && isDigit(second):
		size = numberSize(text)
		return numberToken, text[:size], size, checkNumberEnd(text[size:])
	case c == '$' && isDigit(second):
		size = prefixOf(text, 1, isDigit)
		return paramToken, text[1:size], size, checkNumberEnd(text[size:])
	case c == '$':
		content, size, err = dollarQuoted(text)
		return stringToken, content, size, err
	case c == ':' && second == ':':
		return signToken, "::", 2, nil
	case strings.IndexByte(operatorSigns, c) < 0:
		return signToken, text[:1], 1, nil
	}
	switch operator := operatorAt(text); {
	case operator == "=>":
		return 0, "", 0, refused("a named argument")
	case len(operator) > value.MaxNameBytes:
		return 0, "", 0, malformed("operator too long")
	case operator == "!=":
		return operatorToken, "<>", 2, nil
	default:
		return operatorToken, operator, len(operator), nil
	}
}

func lowerASCII(s string) string {
	return strings.Map(func(r rune) rune {
		if r >= 'A' && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, s)
}

func numberSize(text string) int {
	size := prefixOf(text, 0, isDigit)
	if strings.HasPrefix(text[size:], ".") && !strings.HasPrefix(text[size:], "..") {
		size = prefixOf(text, size+1, isDigit)
	}
	if size+1 < len(text) && text[size]|0x20 == 'e' {
		exponent := size + 1
		if text[exponent] == '+' || text[exponent] == '-' {
			exponent++
		}
		if end := prefixOf(text, exponent, isDigit); end > exponent {
			return end
		}
	}
	return size
}

func checkNumberEnd(rest string) *lexError {
	if rest != "" && startsName(rest[0]) {
		return malformed("trailing junk after numeric literal")
	}
	return nil
}

// operatorAt ends an operator before a comment. One of only SQL's own signs does not end in + or -, so that a<-1 compares.
func operatorAt(text string) string {
	operator := text[:prefixOf(text[:min(len(text), 2*value.MaxNameBytes)], 0, func(c byte) bool { return strings.IndexByte(operatorSigns, c) >= 0 })]
	operator, _, _ = strings.Cut(operator, "--")
	operator, _, _ = strings.Cut(operator, "/*")
	if !strings.ContainsAny(operator, "~!@#%^&|`?") {
		return operator[:max(1, len(strings.TrimRight(operator, "+-")))]
	}
	return operator
}

// quoted reads up to the partner of the text's first byte, which stands for itself if doubled.
func quoted(text string, escapes bool) (content string, size int, _ *lexError) {
	var out []byte
	for i := 1; i < len(text); i++ {
		c := text[i]
		switch {
		case c == '\\' && escapes && i+1 < len(text):
			i++
			if c = text[i]; isDigit(c) || c == 'x' || c|0x20 == 'u' {
				return "", 0, refused("an escape by number")
			} else if k := strings.IndexByte("bfnrt", c); k >= 0 {
				c = "\b\f\n\r\t"[k]
			}
		case c == text[0] && i+1 < len(text) && text[i+1] == c:
			i++
		case c == text[0]:
			return string(out), i + 1, nil
		}
		out = append(out, c)
	}
	return "", 0, malformed("unterminated quoted string")
}

func dollarQuoted(text string) (content string, size int, _ *lexError) {
	end := prefixOf(text, 1, func(c byte) bool { return startsName(c) || isDigit(c) })
	if !strings.HasPrefix(text[end:], "$") {
		return "", 0, malformed("syntax error")
	}
	tag := text[:end+1]
	content, _, closed := strings.Cut(text[len(tag):], tag)
	if !closed {
		return "", 0, malformed("unterminated dollar-quoted string")
	}
	return content, len(content) + 2*len(tag), nil
}
