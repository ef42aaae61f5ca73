package importer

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

// form is what the text of a cell can mean, before its column's decimal mark is known.
type form uint8

const (
	missing     form = iota // empty, NaN and the like
	text                    // not a number
	dressed                 // a number in some dress, which import does not take off: 5 kW, (1.5), 12%
	boolean                 // true or false
	whole                   // the same number with either mark
	dotted                  // a number only if the decimal mark is a dot: 1.5, 1,234.5
	commaed                 // a number only if it is a comma: 1,5, 1.234,5
	dotEither               // 1.234
	commaEither             // 1,234
	formCount
)

func (f form) numeric() bool { return f >= boolean }

var words = map[string]form{
	"nan": missing, "-nan": missing, "na": missing, "n/a": missing, "#n/a": missing, "null": missing, "none": missing,
	"nil": missing, "-": missing, "--": missing, "---": missing, "–": missing, "—": missing, `\n`: missing,
	"true": boolean, "false": boolean,
	"inf": whole, "+inf": whole, "-inf": whole, "infinity": whole, "+infinity": whole, "-infinity": whole,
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

func skipDigits(s string, i int) int {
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

// classify returns the form of a trimmed cell, and whether it is plain: digits with at most one mark.
func classify(s string) (f form, plain bool) {
	if s == "" {
		return missing, false
	}
	start := skipSign(s, 0)
	mark := skipDigits(s, start)
	end := mark
	if end < len(s) && (s[end] == '.' || s[end] == ',') {
		end = skipDigits(s, end+1)
	}
	last := end
	if end+1 < len(s) && s[end]|0x20 == 'e' && isDigit(s[len(s)-1]) {
		last = skipDigits(s, skipSign(s, end+1))
	}
	switch {
	case last < len(s) || mark == start && end <= mark+1:
		return classifyRare(s), false
	case end == mark:
		return whole, true
	}
	f = dotted
	if s[mark] == ',' {
		f = commaed
	}
	if digits := mark - start; end == len(s) && end-mark == 4 && digits >= 1 && digits <= 3 && s[start] != '0' {
		f += dotEither - dotted
	}
	return f, true
}

func classifyRare(s string) form {
	if len(s) <= longestWord {
		if f, ok := words[strings.ToLower(s)]; ok {
			return f
		}
	}
	if 'a' <= s[0]|0x20 && s[0]|0x20 <= 'z' || !strings.ContainsFunc(s, unicode.IsDigit) || strings.Contains(s, ":") {
		return text
	}
	s = plainText(s)
	switch dot, comma := withDot.MatchString(s), withComma.MatchString(s); {
	case dot && comma && strings.Contains(s, "."):
		return dotEither
	case dot && comma && strings.Contains(s, ","):
		return commaEither
	case dot && comma:
		return whole
	case dot:
		return dotted
	case comma:
		return commaed
	case inDress.MatchString(s):
		return dressed
	}
	return text
}

func plainText(s string) string { return typographic.Replace(width.Fold.String(s)) }

var (
	errNotFinite = errors.New("is not a finite float64")
	errInexact   = errors.New("is an integer that float64 cannot hold exactly")
	errOtherMark = errors.New("has the other decimal mark")
)

// exactDigits is how many digits a float64 always holds as an integer.
const exactDigits = 15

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

// parseNumber returns the value of a numeric cell, given what classify said and the column's decimal mark.
func parseNumber(s string, f form, plain bool, decimal byte) (float64, error) {
	switch {
	case f == boolean:
		if s[0]|0x20 == 't' {
			return 1, nil
		}
		return 0, nil
	case f == dotted && decimal != '.', f == commaed && decimal != ',':
		return 0, errOtherMark
	case plain && len(s) <= exactDigits && (f != dotEither || decimal == '.') && (f != commaEither || decimal == ','):
		if v, ok := parseShort(s); ok {
			return v, nil
		}
		s = strings.Replace(s, ",", ".", 1)
	case !plain:
		s = dropGroups[decimal].Replace(plainText(s))
	case f != whole && (decimal == ',' || f == commaEither):
		s = dropGroups[decimal].Replace(s)
	}
	v, err := strconv.ParseFloat(s, 64)
	if err != nil || v-v != 0 {
		return 0, errNotFinite
	}
	if (v >= 1<<53 || v <= -1<<53) && skipDigits(s, skipSign(s, 0)) == len(s) {
		written, _ := new(big.Int).SetString(s, 10)
		if _, accuracy := written.Float64(); accuracy != big.Exact {
			return 0, errInexact
		}
	}
	return v, nil
}
