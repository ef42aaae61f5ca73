package source

import (
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/sql/value"
)

// identifiers gives each wish a name of its own that SQL can spell. The first of equal wishes is granted.
// The others end in _2, _3 and so on, and never take a name that another wished for.
func identifiers(wishes []string) []string {
	names, taken := make([]string, len(wishes)), map[string]bool{}
	for i, wish := range wishes {
		if wish == spellable(wish, "") && !taken[wish] {
			names[i], taken[wish] = wish, true
		}
	}
	for i, wish := range wishes {
		if names[i] != "" {
			continue
		}
		name := spellable(wish, "")
		for n := 2; taken[name]; n++ {
			name = spellable(wish, "_"+strconv.Itoa(n))
		}
		names[i], taken[name] = name, true
	}
	return names
}

// spellable cuts a name as the parser does, so far that the suffix fits.
func spellable(name, suffix string) string {
	return value.CutName(suffix + strings.ReplaceAll(name, "\x00", "\uFFFD"))[len(suffix):] + suffix
}
