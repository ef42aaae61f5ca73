package function

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// maxPatternBytes keeps compiling short, as nothing can interrupt that.
const maxPatternBytes = 256 << 10

func (t table) addPatterns() {
	const text = value.Text
	for name, translate := range map[string]func(string) (*pattern, error){
		"~~":  func(s string) (*pattern, error) { return translateLike(s, false) },
		"~~*": func(s string) (*pattern, error) { return translateLike(s, true) },
		"~":   func(s string) (*pattern, error) { return translateRegular(s, false) },
		"~*":  func(s string) (*pattern, error) { return translateRegular(s, true) },
	} {
		t.add(name, value.Bool, nil, text, text).remembering(matcher(translate, true))
		t.add("!"+name, value.Bool, nil, text, text).remembering(matcher(translate, false))
	}
	t.add("like_escape", text, likeEscape, text, text)
	t.add("substring", text, nil, text, text).remembering(newExtractor)
	t.add("substring", text, nil, text, text, text)
	t.add("regexp_replace", text, nil, text, text, text).remembering(newReplacer)
	t.add("regexp_replace", text, nil, text, text, text, text).remembering(newReplacer)
}

// pattern is a pattern of PostgreSQL, in the syntax of package regexp.
type pattern struct {
	source string
	// later is for a search that begins after the text does, so that its ^ matches nowhere.
	later string
	// Whether a text matches is always as in PostgreSQL. These say if that also holds of where the match lies, and where its groups do.
	sameMatch, sameGroups bool
}

func matcher(translate func(string) (*pattern, error), want bool) func() tree.Body {
	return func() tree.Body {
		var (
			compiled  = compiler{translate: translate}
			lastText  string
			lastMatch *program
			matched   bool
		)
		return func(s *value.Settings, a []value.Value) (value.Value, error) {
			p, err := compiled.program(s, a[1].Text())
			if err != nil {
				return value.Null, err
			}
			if text := a[0].Text(); p != lastMatch || text != lastText { // a label is the same for many rows
				if matched, err = p.matches(s, text); err != nil {
					return value.Null, err
				}
				lastMatch, lastText = p, text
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

func translateLike(like string, ignoreCase bool) (*pattern, error) {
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
	return &pattern{source: "^" + out.String() + "$"}, nil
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

// translateRegular translates the part of the syntax that means the same in both, and refuses the rest.
func translateRegular(source string, ignoreCase bool) (*pattern, error) {
	refused := value.Unsupported("the regular expression %.100q", source)
	if len(source) > maxPatternBytes {
		return nil, refused
	}
	p := &pattern{sameMatch: true, sameGroups: true}
	var out, later strings.Builder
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
		if out.WriteString(piece); piece == "^" {
			later.WriteString(`[^\s\S]`)
		} else {
			later.WriteString(piece)
		}
		rest, previous = rest[size:], piece
	}
	p.source, p.later = out.String(), later.String()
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
func translateBrackets(text string, ignoreCase bool) (_ string, size int) {
	rest, _ := strings.CutPrefix(text[1:], "^")
	piece := []byte(text[:len(text)-len(rest)])
	add := func(first, last rune) {
		if first <= last {
			piece = fmt.Appendf(piece, `\x{%x}-\x{%x}`, first, last)
		}
	}
	for start := len(rest); rest != ""; {
		first, n := utf8.DecodeRuneInString(rest)
		last := first
		switch named := namedClass.FindString(rest); {
		case first == ']' && len(rest) < start:
			return string(piece) + "]", len(text) - len(rest) + 1
		case named != "" && !ignoreCase:
			piece, rest = append(piece, named...), rest[len(named):]
			continue
		case first == '\\' && len(rest) > 1 && classes[rest[1]] != "":
			piece, rest = append(piece, classes[rest[1]]...), rest[2:]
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

// translateLocating translates a pattern whose match is used. The first byte of the source says whether case is ignored.
func translateLocating(source string) (*pattern, error) {
	return translateRegular(source[1:], source[0] == 'i')
}

// locating refuses a pattern whose match might lie elsewhere than in PostgreSQL.
func locating(c *compiler, s *value.Settings, letterCase, source string) (*program, error) {
	p, err := c.program(s, letterCase+source)
	if err == nil && (!p.sameMatch || !p.sameGroups && p.first.NumSubexp() > 0) {
		return nil, value.Unsupported("extracting by the regular expression %.100q", source)
	}
	return p, err
}

func newExtractor() tree.Body {
	compiled := &compiler{translate: translateLocating, locates: true}
	return func(s *value.Settings, a []value.Value) (value.Value, error) {
		p, err := locating(compiled, s, "c", a[1].Text())
		if err != nil {
			return value.Null, err
		}
		match, err := p.find(s, a[0].Text(), 0)
		if match == nil {
			return value.Null, err
		}
		group := match[min(2, len(match)-2):]
		if group[0] < 0 {
			return value.NewText(""), nil
		}
		return value.NewText(a[0].Text()[group[0]:group[1]]), nil
	}
}

var replacementPart = regexp.MustCompile(`\\[1-9&\\]|\$`)

// templateOf spells a replacement for Regexp.Expand.
func templateOf(replacement string) string {
	return replacementPart.ReplaceAllStringFunc(replacement, func(part string) string {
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
}

func newReplacer() tree.Body {
	compiled := &compiler{translate: translateLocating, locates: true}
	return func(s *value.Settings, a []value.Value) (value.Value, error) {
		text, flags, letterCase := a[0].Text(), "", "c"
		if len(a) == 4 {
			flags = a[3].Text()
		}
		if strings.Contains(flags, "i") {
			letterCase = "i"
		}
		p, err := locating(compiled, s, letterCase, a[1].Text())
		if err != nil {
			return value.Null, err
		}
		// The two differ on an empty match that follows another match. A pattern that has one anywhere has one in no text.
		all := strings.Contains(flags, "g")
		if strings.Trim(flags, "gi") != "" || all && p.first.MatchString("") {
			return value.Null, value.Unsupported("regexp_replace with this pattern and the flags %.100q", flags)
		}
		if len(text)*strings.Count(a[2].Text(), `\`) > maxTextBytes {
			return value.Null, errLongText
		}
		var out []byte
		done, template := 0, templateOf(a[2].Text())
		for more := true; more; more = all {
			match, err := p.find(s, text, done)
			if err != nil {
				return value.Null, err
			} else if match == nil {
				break
			}
			rest := text[done:]
			if out, done = p.first.ExpandString(append(out, rest[:match[0]]...), template, rest, match), done+match[1]; len(out) > maxTextBytes {
				return value.Null, errLongText
			}
		}
		return boundedText(string(out) + text[done:])
	}
}
