package value

import (
	"encoding/hex"
	"errors"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"
)

// AppendText appends the text form of v, which is not NULL.
func AppendText(dst []byte, t Type, v Value, s *Settings) []byte {
	switch t {
	case Text:
		return append(dst, v.Text()...)
	case Bool:
		return append(dst, "ft"[v.word])
	case Int2, Int4, Int8, OID, XID:
		return strconv.AppendInt(dst, v.Int(), 10)
	case Float4:
		return appendFloat(dst, v.Float(), 32)
	case Float8:
		return appendFloat(dst, v.Float(), 64)
	case Numeric:
		return appendNumeric(dst, v.Numeric())
	case Date, Timestamp, Timestamptz:
		return appendMoment(dst, t, v.Int(), s.Location())
	case Time:
		return appendClock(dst, uint64(v.Int()))
	case Interval:
		return appendInterval(dst, v.Interval())
	case Bytea:
		return hex.AppendEncode(append(dst, `\x`...), []byte(v.Text()))
	case Regproc, Regclass, Regtype, Regnamespace:
		return append(dst, nameOf(t, v.Int(), s)...)
	}
	if t.Elem() != 0 {
		return appendArray(dst, t, v.Array(), s)
	}
	return append(dst, v.Text()...)
}

// Format is the text form of v, which is not NULL.
func Format(t Type, v Value, s *Settings) string { return string(AppendText(nil, t, v, s)) }

func nameOf(t Type, oid int64, s *Settings) string {
	if oid == 0 {
		return "-"
	}
	if t == Regtype && Type(oid).Known() {
		return Type(oid).String()
	}
	if s != nil && s.Names != nil {
		if name, ok := s.Names.NameOf(t, oid); ok {
			return name
		}
	}
	return strconv.FormatInt(oid, 10)
}

// MaxNameBytes is where PostgreSQL cuts a name.
const MaxNameBytes = 63

// CutName cuts s to MaxNameBytes, between characters.
func CutName(s string) string {
	if len(s) <= MaxNameBytes {
		return s
	}
	end := MaxNameBytes
	for end > 0 && !utf8.RuneStart(s[end]) {
		end--
	}
	return s[:end]
}

const spaces = " \t\n\r\v\f"

// maxParsedBytes keeps the reading of one value short, as nothing can interrupt that. No literal or parameter is longer.
const maxParsedBytes = 2 << 20

// ParseText reads a text form. A form that PostgreSQL may know, and we do not, is FeatureNotSupported.
func ParseText(t Type, text string, s *Settings) (Value, error) {
	trimmed := strings.Trim(text, spaces)
	switch t {
	case Text, Varchar, Bpchar, Unknown:
		return NewText(text), nil
	case Name:
		return NewText(CutName(text)), nil
	case Char:
		if text != "" && (text[0] >= utf8.RuneSelf || text[0] == '\\' && len(text) == 4) {
			return Null, Unsupported(`a "char" beyond ASCII`)
		}
		return NewText(text[:min(1, len(text))]), nil
	}
	if len(trimmed) > maxParsedBytes {
		return Null, Unsupported("input of type %s that has over %d bytes", t, maxParsedBytes)
	}
	switch t {
	case Bool:
		return parseBool(trimmed)
	case Int2, Int4, Int8:
		return parseInt(t, trimmed, math.MinInt64>>(64-8*t.Size()), math.MaxInt64>>(64-8*t.Size()))
	case OID:
		v, err := parseInt(t, trimmed, math.MinInt32, math.MaxUint32)
		return NewInt(int64(uint32(v.Int()))), err
	case Float4, Float8:
		return parseFloat(t, trimmed)
	case Numeric:
		return parseNumeric(trimmed)
	case Date, Timestamp, Timestamptz:
		return parseMoment(t, trimmed, s)
	case Time:
		return parseTime(trimmed)
	case Interval:
		return parseInterval(trimmed)
	case JSON, JSONB:
		return parseJSON(t, text)
	case Regproc, Regclass, Regtype, Regnamespace:
		return parseName(t, text, s)
	case Int2Vector, OIDVector:
		return parseVector(t, text)
	}
	if t.Elem() != 0 {
		return parseArray(t, trimmed, s)
	}
	return Null, Unsupported("input of type %s", t)
}

// CheckText refuses what no text of PostgreSQL can hold.
func CheckText(s string) error {
	if !utf8.ValidString(s) || strings.IndexByte(s, 0) >= 0 {
		return Errorf(CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	}
	return nil
}

func parseBool(text string) (Value, error) {
	word := strings.ToLower(text)
	begins := func(whole string) bool { return word != "" && strings.HasPrefix(whole, word) }
	switch {
	case begins("true"), begins("yes"), word == "on", word == "1":
		return NewBool(true), nil
	case begins("false"), begins("no"), word == "of", word == "off", word == "0":
		return NewBool(false), nil
	}
	return Null, invalidText(Bool, text)
}

func parseInt(t Type, text string, least, most int64) (Value, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		return Null, invalidText(t, text)
	}
	if err != nil || n < least || n > most {
		return Null, outOfRange(t, text)
	}
	return NewInt(n), nil
}

func parseName(t Type, text string, s *Settings) (Value, error) {
	if text == "-" {
		return NewInt(0), nil
	}
	if oid, err := strconv.ParseUint(text, 10, 32); err == nil {
		return NewInt(int64(oid)), nil
	}
	if t == Regtype {
		name := strings.TrimPrefix(strings.ToLower(text), "pg_catalog.")
		for known, d := range types {
			if name == d.spelled || name == d.name && known != Char {
				return NewInt(int64(known)), nil
			}
		}
	}
	if s == nil || s.Names == nil {
		return Null, Unsupported("the %s %q", t, text)
	}
	oid, err := s.Names.OIDOf(t, text)
	return NewInt(oid), err
}
