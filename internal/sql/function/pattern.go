package function

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// A match cannot be cancelled, and its time may grow with the pattern's length times the text's.
const (
	maxPatternBytes = 1 << 20
	maxMatchSteps   = 1 << 26
)

func (t table) addPatterns() {
	const text = value.Text
	for name, compile := range map[string]func(string) (*pattern, error){
		"~~":  func(s string) (*pattern, error) { return compileLike(s, false) },
		"~~*": func(s string) (*pattern, error) { return compileLike(s, true) },
		"~":   func(s string) (*pattern, error) { return compileRegular(s, false) },
		"~*":  func(s string) (*pattern, error) { return compileRegular(s, true) },
	} {
		t.add(name, value.Bool, nil, text, text).remembering(matcher(compile, true))
		t.add("!"+name, value.Bool, nil, text, text).remembering(matcher(compile, false))
	}
	t.add("like_escape", text, likeEscape, text, text)
	t.add("substring", text, nil, text, text).remembering(newExtractor)
	t.add("substring", text, nil, text, text, text)
	t.add("regexp_replace", text, nil, text, text, text).remembering(newReplacer)
	t.add("regexp_replace", text, nil, text, text, text, text).remembering(newReplacer)
}

// pattern is a pattern of PostgreSQL, in the syntax of package regexp.
type pattern struct {
	*regexp.Regexp
	// Whether a text matches is always as in PostgreSQL. These say if that also holds of where the match lies, and where its groups do.
	sameMatch, sameGroups bool
}

func (p *pattern) check(text string) error {
	if len(p.String())*len(text) > maxMatchSteps {
		return value.Unsupported("matching so long a text with so long a pattern")
	}
	return nil
}

func matcher(compile func(string) (*pattern, error), want bool) func() tree.Body {
	return func() tree.Body {
		compile := lastResult(compile)
		var (
			lastPattern *pattern
			lastText    string
			matched     bool
		)
		return func(_ *value.Settings, a []value.Value) (value.Value, error) {
			p, err := compile(a[1].Text())
			if err != nil {
				return value.Null, err
			}
			if text := a[0].Text(); p != lastPattern || text != lastText { // a label is the same for many rows
				if err := p.check(text); err != nil {
					return value.Null, err
				}
				lastPattern, lastText, matched = p, text, p.MatchString(text)
			}
			return value.NewBool(matched == want), nil
		}
	}
}

func literalRune(r rune, ignoreCase bool) string {
	if ignoreCase && isLetter(r) {
		return "[" + string(lowerRune(r)) + string(upperRune(r)) + "]"
	}
	return regexp.QuoteMeta(string(r))
}

func compileLike(like string, ignoreCase bool) (*pattern, error) {
	var out strings.Builder
	escaped := false
	for _, r := range like {
		switch {
		case escaped || r != '\\' && r != '%' && r != '_':
			out.WriteString(literalRune(r, ignoreCase))
		case r == '%':
			out.WriteString(".*")
		case r == '_':
			out.WriteString(".")
		}
		escaped = r == '\\' && !escaped
	}
	if escaped || len(like) > maxPatternBytes {
		return nil, value.Unsupported("a pattern that is very long, or ends in its escape character,")
	}
	compiled, err := regexp.Compile("(?s)^" + out.String() + "$")
	if err != nil {
		return nil, value.Unsupported("this pattern")
	}
	return &pattern{Regexp: compiled}, nil
}

// likeEscape rewrites a pattern so that its escape character is the backslash.
func likeEscape(_ *value.Settings, a []value.Value) (value.Value, error) {
	escape := a[1].Text()
	if characters(escape) > 1 {
		return value.Null, value.Errorf(invalidEscape, "invalid escape string")
	}
	var out strings.Builder
	escaped := false
	for _, r := range a[0].Text() {
		escapes := string(r) == escape && !escaped
		switch {
		case escapes:
			out.WriteByte('\\')
		case r == '\\' && !escaped:
			out.WriteString(`\\`)
		default:
			out.WriteRune(r)
		}
		escaped = escapes
	}
	return boundedText(out.String())
}

var (
	repetition = regexp.MustCompile(`^(?:[*+?]|\{(0|[1-9]\d?)(?:,(?:0|[1-9]\d?)?)?\})\??`)
	namedClass = regexp.MustCompile(`^\[:(?:alnum|alpha|digit|lower|upper|space|xdigit):\]`)
	classes    = map[byte]string{'d': `0-9`, 'w': `0-9A-Za-z_`, 's': `\t\n\v\f\r `}
)

// compileRegular translates the part of the syntax that means the same in both, and refuses the rest.
func compileRegular(source string, ignoreCase bool) (*pattern, error) {
	refused := value.Unsupported("the regular expression %.100q", source)
	if len(source) > maxPatternBytes {
		return nil, refused
	}
	p := &pattern{sameMatch: true, sameGroups: true}
	var out strings.Builder
	repeatable, previous := false, ""
	for rest := source; rest != ""; {
		r, size := utf8.DecodeRuneInString(rest)
		var piece string
		wasRepeatable := repeatable
		repeatable = true
		switch r {
		case '*', '+', '?', '{':
			if piece = repetition.FindString(rest); !wasRepeatable {
				return nil, refused
			}
			size, repeatable = len(piece), false
			p.sameMatch = p.sameMatch && (size < 2 || piece[size-1] != '?')
			p.sameGroups = p.sameGroups && previous != ")"
		case '(', '|', '^', '$':
			if piece, repeatable = string(r), false; strings.HasPrefix(rest, "(?:") {
				piece, size = "(?:", 3
			}
			p.sameGroups = p.sameGroups && r != '|'
		case ')', '.':
			piece = string(r)
		case '[':
			piece, size = translateBrackets(rest, ignoreCase)
		case '\\':
			piece, size = translateEscape(rest), 2
		default:
			piece = literalRune(r, ignoreCase)
		}
		if piece == "" {
			return nil, refused
		}
		out.WriteString(piece)
		rest, previous = rest[size:], piece
	}
	var err error
	if p.Regexp, err = regexp.Compile("(?s)" + out.String()); err != nil {
		return nil, refused
	}
	p.Longest()
	return p, nil
}

// translateEscape translates the two bytes that begin the text, or returns nothing.
func translateEscape(text string) string {
	if len(text) < 2 || text[1] >= utf8.RuneSelf {
		return ""
	}
	c := rune(text[1])
	switch class := classes[byte(lowerRune(c))]; {
	case class != "" && c == lowerRune(c):
		return "[" + class + "]"
	case class != "":
		return "[^" + class + "]"
	case c == 'n' || c == 'r' || c == 't':
		return text[:2]
	case isLetter(c) || isDigit(c):
		return ""
	}
	return regexp.QuoteMeta(string(c))
}

// translateBrackets translates the bracket expression that begins the text, and returns its size there; or nothing.
func translateBrackets(text string, ignoreCase bool) (piece string, size int) {
	rest, negated := strings.CutPrefix(text[1:], "^")
	if piece = "["; negated {
		piece = "[^"
	}
	add := func(first, last rune) {
		if first <= last {
			piece += `\x{` + strconv.FormatInt(int64(first), 16) + `}-\x{` + strconv.FormatInt(int64(last), 16) + `}`
		}
	}
	for start := len(rest); rest != ""; {
		first, n := utf8.DecodeRuneInString(rest)
		last := first
		switch named := namedClass.FindString(rest); {
		case first == ']' && len(rest) < start:
			return piece + "]", len(text) - len(rest) + 1
		case named != "" && !ignoreCase:
			piece, rest = piece+named, rest[len(named):]
			continue
		case first == '\\' && len(rest) > 1 && classes[rest[1]] != "":
			piece, rest = piece+classes[rest[1]], rest[2:]
			continue
		case first == '\\' && len(rest) > 1 && strings.IndexByte(`.-_\[]^/`, rest[1]) >= 0:
			first, last, n = rune(rest[1]), rune(rest[1]), 2
		case first == '\\' || first == '[' || first == '-' && len(rest) < start && !strings.HasPrefix(rest, "-]"):
			return "", 0
		case strings.HasPrefix(rest[n:], "-") && !strings.HasPrefix(rest[n:], "-]"):
			var more int
			if last, more = utf8.DecodeRuneInString(rest[n+1:]); last < first || last == '\\' || last == '[' {
				return "", 0
			}
			n += 1 + more
		}
		if add(first, last); ignoreCase {
			add(max(first, 'a')+'A'-'a', min(last, 'z')+'A'-'a')
			add(max(first, 'A')+'a'-'A', min(last, 'Z')+'a'-'A')
		}
		rest = rest[n:]
	}
	return "", 0
}

// compileLocating compiles a pattern whose match is used. The first byte of the source says whether case is ignored.
func compileLocating(source string) (*pattern, error) {
	p, err := compileRegular(source[1:], source[0] == 'i')
	if err == nil && (!p.sameMatch || !p.sameGroups && p.NumSubexp() > 0) {
		return nil, value.Unsupported("extracting by the regular expression %.100q", source[1:])
	}
	return p, err
}

func newExtractor() tree.Body {
	compile := lastResult(compileLocating)
	return func(_ *value.Settings, a []value.Value) (value.Value, error) {
		p, err := compile("c" + a[1].Text())
		if err == nil {
			err = p.check(a[0].Text())
		}
		if err != nil {
			return value.Null, err
		}
		if groups := p.FindStringSubmatch(a[0].Text()); groups != nil {
			return value.NewText(groups[min(1, len(groups)-1)]), nil
		}
		return value.Null, nil
	}
}

var replacementPart = regexp.MustCompile(`\\[1-9&\\]|\$`)

func newReplacer() tree.Body {
	compile := lastResult(compileLocating)
	return func(_ *value.Settings, a []value.Value) (value.Value, error) {
		text, flags, letterCase, count := a[0].Text(), "", "c", 1
		if len(a) == 4 {
			flags = a[3].Text()
		}
		if strings.Contains(flags, "i") {
			letterCase = "i"
		}
		p, err := compile(letterCase + a[1].Text())
		if err == nil {
			err = p.check(text)
		}
		if err != nil {
			return value.Null, err
		}
		if strings.Contains(flags, "g") {
			count = -1
		}
		// The two differ on an empty match that follows another match.
		if strings.Trim(flags, "gi") != "" || count < 0 && p.MatchString("") {
			return value.Null, value.Unsupported("regexp_replace with this pattern and the flags %q", flags)
		}
		if len(text)*strings.Count(a[2].Text(), `\`) > maxTextBytes {
			return value.Null, errLongText
		}
		template := replacementPart.ReplaceAllStringFunc(a[2].Text(), func(part string) string {
			switch part {
			case "$":
				return "$$"
			case `\\`:
				return `\`
			case `\&`:
				return "${0}"
			}
			return "${" + part[1:] + "}"
		})
		var out []byte
		done := 0
		for _, match := range p.FindAllStringSubmatchIndex(text, count) {
			if out, done = p.ExpandString(append(out, text[done:match[0]]...), template, text, match), match[1]; len(out) > maxTextBytes {
				return value.Null, errLongText
			}
		}
		return boundedText(string(out) + text[done:])
	}
}
