package parse

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// labelPair matches one of InfluxDB's tags. Its server escapes a comma in a value and its shell does not, so a
	// comma starts the next only if a name and an equals sign follow.
	labelPair = regexp.MustCompile(`^((?:\\.|[^=,\\])+)=((?:\\.?|[^,\\])*(?:,(?:\\.?|[^,=\\])*)*?)(?:$|,((?:\\.|[^=,\\])+=.*)$)`)
	unescape  = strings.NewReplacer(`\,`, ",", `\=`, "=", `\ `, " ")
)

// Tags reads a list such as site=north,turbine=T1.
func Tags(text string) (names, values []string, _ error) {
	for rest := text; rest != ""; {
		pair := labelPair.FindStringSubmatch(rest)
		if pair == nil || slices.Contains(names, unescape.Replace(pair[1])) {
			return nil, nil, fmt.Errorf("%.80q is not a list such as site=north,turbine=T1, with each name once", text)
		}
		names, values, rest = append(names, unescape.Replace(pair[1])), append(values, unescape.Replace(pair[2])), pair[3]
	}
	return names, values, nil
}
