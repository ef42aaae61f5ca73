package flat

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Quoting says which strings get quotes of their own in a cell of CSV, with Go's escapes. Each level quotes all that the one
// before it does, and Unquote undoes them all.
type Quoting int

// The levels.
const (
	// Harmful quotes formulas, and words that a reader would take for something else. It is for formats that others define.
	Harmful Quoting = iota
	// Changeable also quotes all that is not printable, ends with a space, or starts with no letter, unless it shows as it is.
	Changeable
	// AllButWords makes no exception, since pandas saves 17 as 17.0. It is for strings that are to come back.
	AllButWords
)

var (
	// showsAsItIs matches text that a spreadsheet shows unchanged, such as a turbine's number.
	showsAsItIs = regexp.MustCompile(`^(_\w*|0|[1-9]\d{0,10})$`)
	// misread matches words that a reader would take for no value, a boolean, a number or a date.
	misread = regexp.MustCompile(`^(None|(?i:n/?a|nan|null|inf(inity)?|true|false|` +
		`(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)[-/., ]*\d[-/., \d]*))$`)
	formula      = regexp.MustCompile(`^[\s\x00"\\]*[-=+@]`)
	signedNumber = regexp.MustCompile(`^[-+][\d.]*$`)
	// A spreadsheet that expects semicolons or tabs between cells sees one begin here, whatever the quotes.
	innerFormula = regexp.MustCompile(`[` + cellEnds + `]` + formula.String()[1:])
)

const cellEnds = ";\t\r\n"

func hidesFormula(s string) bool {
	return strings.ContainsAny(s, cellEnds) && innerFormula.MatchString(s)
}

// Cell returns a stored string as a cell. The caller adds any quotes that CSV needs.
func (q Quoting) Cell(s string) string {
	if isHarmful(s) || q > Harmful && !isWords(s) && (q == AllButWords || !showsAsItIs.MatchString(s)) {
		return quote(s)
	}
	return s
}

// Added reports whether a cell has quotes that Cell would have added to some string.
func (q Quoting) Added(cell string) bool {
	s, quoted := Unquote(cell)
	return quoted && quote(s) == cell && q.Cell(s) == cell
}

// isHarmful also holds for a string that would pass for another one's cell.
func isHarmful(s string) bool {
	return Harmful.Added(s) || hidesFormula(s) || misread.MatchString(s) || formula.MatchString(s) && !signedNumber.MatchString(s)
}

func isWords(s string) bool {
	first, _ := utf8.DecodeRuneInString(s)
	return unicode.IsLetter(first) && !strings.HasSuffix(s, " ") && !strings.ContainsFunc(s, func(r rune) bool { return !strconv.IsPrint(r) })
}

func quote(s string) string { return escapeSemicolons(strconv.Quote(s)) }

// escapeSemicolons takes text that has semicolons only within Go's quotes.
func escapeSemicolons(quoted string) string {
	if hidesFormula(quoted) {
		return strings.ReplaceAll(quoted, ";", `\x3b`)
	}
	return quoted
}

// Unquote returns the string that a cell with quotes of its own stands for. Any other cell comes back as it is.
func Unquote(cell string) (s string, quoted bool) {
	if strings.HasPrefix(cell, `"`) {
		if s, err := strconv.Unquote(cell); err == nil {
			return s, true
		}
	}
	return cell, false
}

// SelectorCell returns the selector of one series as a cell. A selector has quotes already, so the cell is still one.
func SelectorCell(selector string) string {
	if misread.MatchString(selector) {
		return "{" + quote(selector) + "}"
	}
	return escapeSemicolons(selector)
}
