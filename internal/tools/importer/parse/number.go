// Package parse reads the text of one cell: a number, a date, a count of time or a zone. It knows nothing of files.
package parse

import (
	"errors"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/width"
)

// Form is what the text of a cell can mean, before its column's decimal mark is known.
type Form uint8

// The forms.
const (
	Missing     Form = iota // empty, NaN and the like
	Text                    // not a number
	Dressed                 // a number in some dress, which import does not take off: 5 kW, (1.5), 12%
	Boolean                 // true or false
	Whole                   // the same number with either mark
	Dotted                  // a number only if the decimal mark is a dot: 1.5, 1,234.5
	Commaed                 // a number only if it is a comma: 1,5, 1.234,5
	DotEither               // 1.234
	CommaEither             // 1,234
	FormCount
)

// Numeric reports whether the cell has a value.
func (f Form) Numeric() bool { return f >= Boolean }

var words = map[string]Form{
	"nan": Missing, "-nan": Missing, "na": Missing, "n/a": Missing, "#n/a": Missing, "null": Missing, "none": Missing,
	"nil": Missing, "-": Missing, "--": Missing, "---": Missing, "–": Missing, "—": Missing, `\n`: Missing,
	"true": Boolean, "false": Boolean,
	"inf": Whole, "+inf": Whole, "-inf": Whole, "infinity": Whole, "+infinity": Whole, "-infinity": Whole,
}

const longestWord = len("-infinity")

var (
	// typographic rewrites the minus sign, and the group separators that no one uses as a decimal mark.
	typographic = strings.NewReplacer("−", "-", "\u00a0", " ", "\u202f", " ", "\u2009", " ", "'", " ", "’", " ")

	withDot   = regexp.MustCompile(`^[+-]?((\d+|[1-9]\d{0,2}(([, ]\d\d)*[, ]\d{3})+)(\.\d*)?|\.\d+)([eE][+-]?\d+)?$`)
	withComma = regexp.MustCompile(`^[+-]?((\d+|[1-9]\d{0,2}([. ]\d{3})+)(,\d*)?|,\d+)([eE][+-]?\d+)?$`)
	inDress   = regexp.MustCompile(`^(\([\d., ]+\)|[\d., ]+-|[+-]?[$€£¥<>~–] ?[+-]?[\d., ]+|[+-]?\d[\d., ]*([.,]\d+\pL| \pL| ?[%‰°$€£¥])[\pL/²³23]{0,7})$`)

	dropGroups = map[byte]*strings.Replacer{
		'.': strings.NewReplacer(" ", "", ",", ""),
		',': strings.NewReplacer(" ", "", ".", "", ",", "."),
	}
)

func isDigit(c byte) bool { return c-'0' < 10 }

// SkipDigits returns the end of the digits that start at i.
func SkipDigits(s string, i int) int {
	for i < len(s) && isDigit(s[i]) {
		i++
	}
	return i
}

func skipSign(s string, i int) int {
	if i < len(s) && (s[i] == '-' || s[i] == '+') {
		return i + 1
	}
	return i
}

// Classify returns the form of a trimmed cell, and whether it is plain: digits with at most one mark.
func Classify(s string) (f Form, plain bool) {
	if s == "" {
		return Missing, false
	}
	start := skipSign(s, 0)
	mark := SkipDigits(s, start)
	end := mark
	if end < len(s) && (s[end] == '.' || s[end] == ',') {
		end = SkipDigits(s, end+1)
	}
	last := end
	if end+1 < len(s) && s[end]|0x20 == 'e' && isDigit(s[len(s)-1]) {
		last = SkipDigits(s, skipSign(s, end+1))
	}
	switch {
	case last < len(s) || mark == start && end <= mark+1:
		return classifyRare(s), false
	case end == mark:
		return Whole, true
	}
	f = Dotted
	if s[mark] == ',' {
		f = Commaed
	}
	if digits := mark - start; end == len(s) && end-mark == 4 && digits >= 1 && digits <= 3 && s[start] != '0' {
		f += DotEither - Dotted
	}
	return f, true
}

func classifyRare(s string) Form {
	if len(s) <= longestWord {
		if f, ok := words[strings.ToLower(s)]; ok {
			return f
		}
	}
	if 'a' <= s[0]|0x20 && s[0]|0x20 <= 'z' || !strings.ContainsFunc(s, unicode.IsDigit) || strings.Contains(s, ":") {
		return Text
	}
	s = plainText(s)
	switch dot, comma := withDot.MatchString(s), withComma.MatchString(s); {
	case dot && comma && strings.Contains(s, "."):
		return DotEither
	case dot && comma && strings.Contains(s, ","):
		return CommaEither
	case dot && comma:
		return Whole
	case dot:
		return Dotted
	case comma:
		return Commaed
	case inDress.MatchString(s):
		return Dressed
	}
	return Text
}

func plainText(s string) string { return typographic.Replace(width.Fold.String(s)) }

// The errors of Number continue a sentence that starts with the cell.
var (
	ErrNotFinite = errors.New("is not a finite float64")
	ErrInexact   = errors.New("is an integer that float64 cannot hold exactly")
	errOtherMark = errors.New("has the other decimal mark")
)

// ExactDigits is how many digits a float64 always holds as an integer.
const ExactDigits = 15

// parseShort reads a plain number of up to exactDigits, unless it has an exponent. The digits and the power
// of ten are both exact, so their quotient is correctly rounded.
func parseShort(s string) (float64, bool) {
	digits, decimals := int64(0), 0
	for i := skipSign(s, 0); i < len(s); i++ {
		switch c := s[i]; {
		case isDigit(c):
			digits = 10*digits + int64(c-'0')
		case c == '.' || c == ',':
			decimals = len(s) - i - 1
		default:
			return 0, false
		}
	}
	v := float64(digits) / math.Pow10(decimals)
	if s[0] == '-' {
		v = -v
	}
	return v, true
}

// Number returns the value of a numeric cell, given what Classify said and the column's decimal mark.
func Number(s string, f Form, plain bool, decimal byte) (float64, error) {
	switch {
	case f == Boolean:
		if s[0]|0x20 == 't' {
			return 1, nil
		}
		return 0, nil
	case f == Dotted && decimal != '.', f == Commaed && decimal != ',':
		return 0, errOtherMark
	case plain && len(s) <= ExactDigits && (f != DotEither || decimal == '.') && (f != CommaEither || decimal == ','):
		if v, ok := parseShort(s); ok {
			return v, nil
		}
		s = strings.Replace(s, ",", ".", 1)
	case !plain:
		s = dropGroups[decimal].Replace(plainText(s))
	case f != Whole && (decimal == ',' || f == CommaEither):
		s = dropGroups[decimal].Replace(s)
	}
	v, err := strconv.ParseFloat(s, 64)
	if err != nil || v-v != 0 {
		return 0, ErrNotFinite
	}
	if (v >= 1<<53 || v <= -1<<53) && SkipDigits(s, skipSign(s, 0)) == len(s) {
		written, _ := new(big.Int).SetString(s, 10)
		if _, accuracy := written.Float64(); accuracy != big.Exact {
			return 0, ErrInexact
		}
	}
	return v, nil
}
