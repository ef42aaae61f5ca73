package parse

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/tools/importer/ask"
)

const clockText = `\d\d?:\d\d(:\d\d([.,]\d+)?)?`

var (
	// DateOrClock matches a date or a time of day within a text, but no offset from UTC.
	DateOrClock = regexp.MustCompile(`(\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]\d{4}|\d\d?/\d\d?/\d\d)([T ]+` + clockText + `)?|(^|[^-+\d:])` + clockText)
	// AnyYear matches a year within a text.
	AnyYear = regexp.MustCompile(`\b(19|20)\d\d\b`)
	// Unit matches the usual ones of values.
	Unit = regexp.MustCompile(`^([kMGm]?(W|Wh|VA|VAr|var|V|A|Pa|Hz|bar|m|g|l|N|Nm)|hPa|%|°.?|deg ?[CF]?|rpm|ppm|\pL{1,3}[²³23]?/\pL{1,3}[²³23]?)$`)

	fractionOrHex = regexp.MustCompile(`^\PL*\d[.,]\d|^0[xX][[:xdigit:]]+$`)
)

// IsNumeric reports whether a cell has a value.
func IsNumeric(cell string) bool {
	f, _ := Classify(cell)
	return f.Numeric()
}

// IsPlain reports whether a cell is digits with at most one mark.
func IsPlain(cell string) bool {
	_, plain := Classify(cell)
	return plain
}

// IsFraction reports whether a cell is a plain number from 0 to 1.
func IsFraction(cell string) bool { return IsPlain(cell) && Float(cell) >= 0 && Float(cell) <= 1 }

// IsReadingLike tells a number that cannot be read, such as 5kW or 0x1F, from a code with its meaning, such as "2 - stopped".
func IsReadingLike(cell string) bool {
	unit := strings.TrimLeft(cell, "+-0123456789 ") // one letter may be a shift's
	return fractionOrHex.MatchString(cell) || len(unit) > 1 && Unit.MatchString(unit)
}

// HasDigit reports whether a text has a digit of any script.
func HasDigit(s string) bool { return strings.ContainsFunc(s, unicode.IsDigit) }

// StartsWithDigit reports whether a text starts with one of 0 to 9.
func StartsWithDigit(s string) bool { return s != "" && isDigit(s[0]) }

// IsSheetError reports whether a cell is a spreadsheet's mark for no result, such as #DIV/0!.
func IsSheetError(cell string) bool {
	return cell == "#N/A" || strings.HasPrefix(cell, "#") && strings.ContainsAny(cell[len(cell)-1:], "!?")
}

// SplitAnyhow splits a line at every usual delimiter.
func SplitAnyhow(line string) []string {
	return strings.FieldsFunc(line, func(c rune) bool { return strings.ContainsRune(`;,|"`+"\t", c) })
}

// CheckText keeps wrongly decoded text out of series' names, where it would stay for good.
func CheckText(s string) error {
	if strings.ContainsRune(s, utf8.RuneError) {
		return ask.For("--encoding", "windows-1252", fmt.Errorf("%.80q is not UTF-8: pass the file's encoding, such as --encoding windows-1252", s))
	}
	return nil
}

// Example is a cell to quote in a message. Its Line is 0 if there is none.
type Example struct {
	Line int
	Text string
}

// KeepFirst sets an example that is not set yet.
func (e *Example) KeepFirst(line int, text string) {
	if e.Line == 0 {
		*e = Example{line, strings.Clone(text)}
	}
}

// QuoteAll lists names for a message.
func QuoteAll(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = strconv.Quote(name)
	}
	return strings.Join(quoted, ", ")
}
