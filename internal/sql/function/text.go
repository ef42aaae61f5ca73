package function

import (
	"crypto/md5"
	"encoding/hex"
	"iter"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// maxTextBytes bounds what a scalar function makes out of less, since a result is counted only once it is there.
const maxTextBytes = 1 << 20

var errLongText = value.Unsupported("making a text or an array of over %d bytes", maxTextBytes)

func boundedText(s string) (value.Value, error) {
	if len(s) > maxTextBytes {
		return value.Null, errLongText
	}
	return value.NewText(s), nil
}

func (t table) addTexts() {
	const text, integer = value.Text, value.Int4
	unary := func(names string, f func(string) string) {
		t.add(names, text, func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewText(f(a[0].Text())), nil
		}, text)
	}
	measure := func(names string, f func(string) int) {
		t.add(names, integer, func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewInt(int64(f(a[0].Text()))), nil
		}, text)
	}
	measure("length char_length character_length", utf8.RuneCountInString)
	measure("octet_length", func(s string) int { return len(s) })
	measure("ascii", func(s string) int {
		first, size := utf8.DecodeRuneInString(s)
		return int(first) * min(1, size)
	})
	unary("lower", lower)
	unary("upper", upper)
	unary("initcap", capitalize)
	unary("md5", func(s string) string { sum := md5.Sum([]byte(s)); return hex.EncodeToString(sum[:]) })
	unary("reverse", func(s string) string { r := []rune(s); slices.Reverse(r); return string(r) })
	for name, trim := range map[string]func(string, func(rune) bool) string{
		"btrim": strings.TrimFunc, "ltrim": strings.TrimLeftFunc, "rtrim": strings.TrimRightFunc,
	} {
		unary(name, func(s string) string { return trim(s, among(" ")) })
		t.add(name, text, func(_ *value.Settings, a []value.Value) (value.Value, error) {
			return value.NewText(trim(a[0].Text(), among(a[1].Text()))), nil
		}, text, text)
	}
	for _, name := range []string{"lpad", "rpad"} {
		t.add(name, text, padder(name == "lpad"), text, integer)
		t.add(name, text, padder(name == "lpad"), text, integer, text)
	}
	t.add("left", text, left, text, integer)
	t.add("right", text, right, text, integer)
	t.add("substr substring", text, substring, text, integer)
	t.add("substr substring", text, substring, text, integer, integer)
	t.add("strpos position", integer, position, text, text)
	t.add("replace", text, replace, text, text, text)
	t.add("translate", text, translate, text, text, text)
	t.add("split_part", text, splitPart, text, text, integer)
	t.add("repeat", text, repeat, text, integer)
	t.add("starts_with ^@", value.Bool, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return value.NewBool(strings.HasPrefix(a[0].Text(), a[1].Text())), nil
	}, text, text)
	t.add("chr", text, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		if r := rune(a[0].Int()); r != 0 && utf8.ValidRune(r) {
			return value.NewText(string(r)), nil
		}
		return value.Null, value.Unsupported("the character %d", a[0].Int())
	}, integer)
	for _, x := range stringTypes { // or appending to an array of that type would be the better match
		for _, y := range stringTypes {
			t.add("||", text, concatenator(text, text), x, y)
		}
	}
	for _, other := range plainTypes {
		if !isString(other) && other != value.Char {
			t.add("||", text, concatenator(text, other), text, other).stable(hasStableForm(other))
			t.add("||", text, concatenator(other, text), other, text).stable(hasStableForm(other))
		}
	}
}

// In the collation C, only ASCII has cases.
func lowerRune(r rune) rune {
	if r >= 'A' && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}

func upperRune(r rune) rune {
	if r >= 'a' && r <= 'z' {
		return r + 'A' - 'a'
	}
	return r
}

func isLetter(r rune) bool  { return lowerRune(r) != upperRune(r) }
func isDigit(r rune) bool   { return r >= '0' && r <= '9' }
func lower(s string) string { return strings.Map(lowerRune, s) }
func upper(s string) string { return strings.Map(upperRune, s) }

// among returns a test for the characters of a text, whose time does not grow with that.
func among(set string) func(rune) bool {
	const short = 64
	if len(set) <= short {
		return func(r rune) bool { return strings.ContainsRune(set, r) }
	}
	has := map[rune]bool{}
	for _, r := range set {
		has[r] = true
	}
	return func(r rune) bool { return has[r] }
}

func capitalize(s string) string {
	inWord := false
	return strings.Map(func(r rune) rune {
		wasInWord := inWord
		if inWord = isLetter(r) || isDigit(r); wasInWord {
			return lowerRune(r)
		}
		return upperRune(r)
	}, s)
}

func concatenator(leftType, rightType value.Type) tree.Body {
	leftText, rightText := converter(leftType, value.Text), converter(rightType, value.Text)
	return func(s *value.Settings, a []value.Value) (value.Value, error) {
		x, err := leftText(s, a[:1])
		if err != nil {
			return value.Null, err
		}
		y, err := rightText(s, a[1:])
		if err != nil {
			return value.Null, err
		}
		return boundedText(x.Text() + y.Text())
	}
}

// joinTexts joins the text forms of the values that are not null.
func joinTexts(s *value.Settings, types []value.Type, values []value.Value, between string) (value.Value, error) {
	var joined []byte
	separator := ""
	for i, v := range values {
		if v.IsNull() {
			continue
		}
		if joined, separator = value.AppendText(append(joined, separator...), types[i], v, s), between; len(joined) > maxTextBytes {
			return value.Null, errLongText
		}
	}
	return value.NewText(string(joined)), nil
}

// offsetOf returns where a text's first n characters end.
func offsetOf(s string, n int64) int {
	for i := range s {
		if n--; n < 0 {
			return i
		}
	}
	return len(s)
}

func characters(s string) int64 { return int64(utf8.RuneCountInString(s)) }

func left(_ *value.Settings, a []value.Value) (value.Value, error) {
	s, n := a[0].Text(), a[1].Int()
	if n < 0 {
		n += characters(s)
	}
	return value.NewText(s[:offsetOf(s, n)]), nil
}

func right(_ *value.Settings, a []value.Value) (value.Value, error) {
	s, skip := a[0].Text(), int64(int32(-a[1].Int())) // the least integer stays negative, as in PostgreSQL
	if a[1].Int() >= 0 {
		skip += characters(s)
	}
	return value.NewText(s[offsetOf(s, skip):]), nil
}

func substring(_ *value.Settings, a []value.Value) (value.Value, error) {
	s, start, end := a[0].Text(), a[1].Int()-1, int64(math.MaxInt64)
	if len(a) == 3 {
		if end = start + a[2].Int(); end < start {
			return value.Null, value.Errorf(substringError, "negative substring length not allowed")
		}
	}
	return value.NewText(s[offsetOf(s, start):offsetOf(s, end)]), nil
}

func position(_ *value.Settings, a []value.Value) (value.Value, error) {
	before, _, found := strings.Cut(a[0].Text(), a[1].Text())
	if !found {
		return value.NewInt(0), nil
	}
	return value.NewInt(characters(before) + 1), nil
}

func replace(_ *value.Settings, a []value.Value) (value.Value, error) {
	s, from, to := a[0].Text(), a[1].Text(), a[2].Text()
	if from == "" {
		return a[0], nil
	}
	if len(s)+strings.Count(s, from)*(len(to)-len(from)) > maxTextBytes {
		return value.Null, errLongText
	}
	return value.NewText(strings.ReplaceAll(s, from, to)), nil
}

func translate(_ *value.Settings, a []value.Value) (value.Value, error) {
	to, replacements := []rune(a[2].Text()), map[rune]rune{}
	for i, r := range slices.Backward([]rune(a[1].Text())) {
		if replacements[r] = -1; i < len(to) {
			replacements[r] = to[i]
		}
	}
	return boundedText(strings.Map(func(r rune) rune {
		if replacement, ok := replacements[r]; ok {
			return replacement
		}
		return r
	}, a[0].Text()))
}

// split returns the parts of a text, and how many there are.
func split(s, separator string) (_ iter.Seq[string], n int) {
	if separator == "" {
		return slices.Values([]string{s}), 1
	}
	return strings.SplitSeq(s, separator), strings.Count(s, separator) + 1
}

func splitPart(_ *value.Settings, a []value.Value) (value.Value, error) {
	parts, count := split(a[0].Text(), a[1].Text())
	n := int(a[2].Int())
	if n == 0 {
		return value.Null, value.Errorf(invalidParameter, "field position must not be zero")
	}
	if n < 0 {
		n += count + 1
	}
	for part := range parts {
		if n--; n == 0 {
			return value.NewText(part), nil
		}
	}
	return value.NewText(""), nil
}

func repeat(_ *value.Settings, a []value.Value) (value.Value, error) {
	s, n := a[0].Text(), max(0, a[1].Int())
	if int64(len(s))*n > maxTextBytes {
		return value.Null, errLongText
	}
	return value.NewText(strings.Repeat(s, int(n))), nil
}

func padder(onLeft bool) tree.Body {
	return func(_ *value.Settings, a []value.Value) (value.Value, error) {
		s, n, fill := a[0].Text(), a[1].Int(), " "
		if len(a) == 3 {
			fill = a[2].Text()
		}
		if n > maxTextBytes {
			return value.Null, errLongText
		}
		s = s[:offsetOf(s, n)]
		missing := n - characters(s)
		if missing <= 0 || fill == "" {
			return value.NewText(s), nil
		}
		fill = strings.Repeat(fill, int(missing/characters(fill))+1)
		if fill = fill[:offsetOf(fill, missing)]; onLeft {
			return boundedText(fill + s)
		}
		return boundedText(s + fill)
	}
}
