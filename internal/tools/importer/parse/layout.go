package parse

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// layoutField matches each field of a layout as package time finds it, in a group that names it.
var layoutField = regexp.MustCompile(`(?P<year>_?2006|06)|(?P<hour>15|0?3)|(?P<month>January|Jan|0?1)|(?P<ordinal>002|__2)|(?P<day>[0_]?2)|` +
	`(?P<minute>0?4)|(?P<second>0?5)|(?P<offset>[-Z]07(?::00:00|0000|:00|00)?)`)

// shapeOf spells the fields of a layout, as in {hour}:{minute}.
func shapeOf(layout string) string {
	return layoutField.ReplaceAllStringFunc(layout, func(field string) string {
		return "{" + layoutField.SubexpNames()[1+slices.Index(layoutField.FindStringSubmatch(field)[1:], field)] + "}"
	})
}

// OffsetAdvice ends a message about a layout that spells out an offset.
const OffsetAdvice = "pass a --time-format that has -07, -0700 or -07:00 for any offset from UTC (MST for one such as GMT+1), and 15, 04 and 05 once each for a time of day"

// CheckLayout fails if package time may take digits of a layout for a field that they are not, as it takes the 01 of +01:00 for a month.
func CheckLayout(layout string) error {
	shape := shapeOf(layout)
	has := func(part string) bool { return strings.Contains(shape, part) }
	for _, field := range layoutField.SubexpNames()[1:] {
		if strings.Count(shape, "{"+field+"}") > 1 && field != "offset" { // package time itself writes +0800 +08
			return fmt.Errorf("the layout %.60q has the %s twice: %s", layout, field, OffsetAdvice)
		}
	}
	// An offset of 3, 4 or 5 hours may be the only such field. A sign is harmless only where it joins a whole time of day.
	signed := func(field string) bool { return has("+"+field) || has("-"+field) }
	if signed("{hour}") && !strings.Contains(layout, "15") && !has("PM") && !has("pm") ||
		signed("{minute}") && (!has("{hour}-{minute}") || has("{minute}:0") || has("{minute}0")) || signed("{second}") && !has("-{minute}-{second}") {
		return fmt.Errorf("what follows a sign in the layout %.60q may be an offset or a part of the time of day: %s", layout, OffsetAdvice)
	}
	if offsetAsDate.MatchString(shape) {
		return fmt.Errorf("what follows the last sign in the layout %.60q may be an offset or a part of the date: %s", layout, OffsetAdvice)
	}
	return nil
}

// offsetAsDate matches a shape that ends in a month or day which may be an offset of 1 or 2 hours:
// after a plus, after a dash that joins it to no date, or with an offset's minutes.
var offsetAsDate = regexp.MustCompile(`((\+|([^}]|\{(ordinal|hour|minute|second)\})-)\{(month|day)\}(:?\{hour\}0)?|-\{(month|day)\}:?(0|\{hour\})0)[^{]*$`)

var signedDigits = regexp.MustCompile(`[+-]\d[\d:]*`)

// SpelledOffset returns text such as +08:00 in a layout that reads no offset, which package time passes over.
// Zeros after a dash are none where they stand for a time of day, or for its end.
func SpelledOffset(layout string) string {
	shape := shapeOf(layout)
	for _, text := range signedDigits.FindAllString(shape, -1) {
		clock := text == "-00" && (strings.Contains(shape, "-{minute}-00") || strings.Contains(shape, "{hour}-00-00")) ||
			text == "-000" && strings.Contains(shape, "{second}-000") ||
			strings.Trim(text, "-0:") == "" && !strings.Contains(shape, "{hour}")
		if !clock && !strings.Contains(shape, "{offset}") {
			return text
		}
	}
	return ""
}
