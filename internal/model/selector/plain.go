package selector

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/shardline/shardline/internal/model/series"
)

// longestPlain keeps a plain selector far from every limit on cost.
const longestPlain = 8 << 10

// parsePlain reads the selectors that dashboards send, such as power{site="north", turbine=~"T1|T2"}, whose values are
// spelt out in ASCII. Compiling those as regular expressions takes 25 times as long, and many users have more of
// them than a cache holds. It returns nil for any other text, valid or not.
func parsePlain(text string) Selector {
	name, rest := cutName(text)
	if len(text) > longestPlain || name != "" && !isIdentifier(name) {
		return nil
	}
	sel := make(Selector, 0, 4)
	if rest != "" {
		sel = appendPlainList(sel, rest)
	}
	if name != "" && sel != nil {
		sel = append(sel, Matcher{Label: series.NameLabel, OneOf: []string{name}})
	}
	if len(sel) == 0 || len(sel) > MaxMatchers {
		return nil
	}
	return sel
}

// isIdentifier tells a name from a keyword or a number, such as inf.
func isIdentifier(name string) bool {
	var item parser.Item
	parser.Lex(name).NextItem(&item)
	return item.Typ == parser.IDENTIFIER
}

func cutName(text string) (name, rest string) {
	n := 0
	for ; n < len(text); n++ {
		if c := text[n]; c != '_' && (c|0x20 < 'a' || c|0x20 > 'z') && (n == 0 || c < '0' || c > '9') {
			break
		}
	}
	return text[:n], text[n:]
}

// appendPlainList appends the matchers in a pair of braces, or returns nil.
func appendPlainList(sel Selector, text string) Selector {
	for before := "{"; strings.HasPrefix(text, before); before = "," {
		label, rest := cutName(strings.TrimLeft(text[1:], " "))
		operator, rest, _ := strings.Cut(rest, `"`)
		value, rest, closed := strings.Cut(rest, `"`)
		m := Matcher{Label: label}
		switch strings.Trim(operator, " ") {
		case "=":
			m.OneOf = plainValue(value)
		case "!=":
			m.noneOf = plainValue(value)
		case "=~":
			m.OneOf = plainChoices(value)
		case "!~":
			m.noneOf = plainChoices(value)
		}
		if label == "" || !closed || m.OneOf == nil && m.noneOf == nil {
			return nil
		}
		sel, text = append(sel, m), strings.TrimLeft(rest, " ")
		if text == "}" {
			return sel
		}
	}
	return nil
}

func plainValue(text string) []string {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '\\' {
			return nil
		}
	}
	return []string{text}
}

// plainChoices returns the sorted values of a|b or (a|b).
func plainChoices(text string) []string {
	if strings.HasPrefix(text, "(") && strings.HasSuffix(text, ")") {
		text = text[1 : len(text)-1]
	}
	if plainValue(text) == nil || strings.ContainsAny(text, "$()*+.?[]^{}") {
		return nil
	}
	values := strings.Split(text, "|")
	slices.Sort(values)
	return slices.Compact(values)
}

// plainBytes is the price of a plain selector.
func plainBytes(text string, sel Selector) int64 {
	return int64(4*len(text) + (len(sel)+1)*matcherBytes + (len(sel)+strings.Count(text, "|"))*listedBytes)
}
