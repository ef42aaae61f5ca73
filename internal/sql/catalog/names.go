package catalog

import (
	"regexp"
	"strings"

	"github.com/shardline/shardline/internal/sql/syntax"
)

const namePattern = `("(?:[^"]|"")+"|[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*)`

var qualifiedName = regexp.MustCompile(`^\s*(?:` + namePattern + `\s*\.\s*)?` + namePattern + `\s*$`)

// splitName reads a name as SQL spells it, perhaps with its schema.
func splitName(text string) (schema, name string, ok bool) {
	m := qualifiedName.FindStringSubmatch(text)
	if m == nil {
		return "", "", false
	}
	return unquoted(m[1]), unquoted(m[2]), true
}

func unquoted(name string) string {
	if strings.HasPrefix(name, `"`) {
		return strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
	}
	return strings.Map(func(r rune) rune {
		if r >= 'A' && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, name)
}

// quoted is PostgreSQL's quote_ident.
func quoted(name string) string {
	if !syntax.NeedsQuotes(name) {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}
