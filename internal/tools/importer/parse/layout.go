package parse

import "regexp"

// spelledOffsets match an offset such as +01:00 in a layout, with what is before and after it.
// Hours alone count only after a time of day, since -01 and -02 are also parts of a date.
var spelledOffsets = []struct {
	*regexp.Regexp
	as string
}{
	{regexp.MustCompile(`()[+-](?:0?\d|1[0-4]):(?:00|30|45)($|[^\d:])`), "-07:00"},
	{regexp.MustCompile(`()[+-](?:0\d|1[0-4])(?:00|30|45)($|[^\d:])`), "-0700"},
	{regexp.MustCompile(`()GMT[+-]\d($|[ )\]])`), "MST"},
	{regexp.MustCompile(`((?::04|04.?05(?:[.,][09]+)?|PM|pm|UTC|GMT) ?\(?)[+-](?:0?\d|1[0-4])($|[ )\]])`), "-07"},
}

// Layout makes a layout of package time read an offset that it spells out. That package would take the 01 of +01:00 for a month.
func Layout(layout string) string {
	for _, offset := range spelledOffsets {
		layout = offset.ReplaceAllString(layout, "${1}"+offset.as+"${2}")
	}
	return layout
}
