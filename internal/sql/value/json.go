package value

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

var troublesomeEscape = regexp.MustCompile(`\\u(0000|[dD][89a-fA-F])`)

func parseJSON(t Type, text string) (Value, error) {
	if !json.Valid([]byte(text)) {
		return Null, invalidText(JSON, text)
	}
	if t == JSON {
		return NewText(text), nil
	}
	if troublesomeEscape.MatchString(text) {
		return Null, Unsupported("an escape in jsonb for zero or a surrogate")
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	var document any
	if err := decoder.Decode(&document); err != nil {
		return Null, invalidText(JSON, text)
	}
	printed, err := appendJSONB(nil, document)
	return NewText(string(printed)), err
}

// NewObject makes a jsonb object of strings.
func NewObject(members map[string]string) Value {
	object := make(map[string]any, len(members))
	for name, member := range members {
		object[name] = member
	}
	printed, _ := appendJSONB(nil, object) // only numbers can fail
	return NewText(string(printed))
}

// maxJSONBytes bounds a document with numbers, as 1e999 is written out.
const maxJSONBytes = 2 << 20

func appendJSONB(dst []byte, document any) (_ []byte, err error) {
	switch d := document.(type) {
	case string:
		return AppendJSONString(dst, d), nil
	case json.Number:
		n, err := parseNumeric(string(d))
		if err != nil {
			return nil, err
		} else if len(dst) > maxJSONBytes {
			return nil, Unsupported("making jsonb of over %d bytes", maxJSONBytes)
		}
		return appendNumeric(dst, n.Numeric()), nil
	case []any:
		dst = append(dst, '[')
		for i, element := range d {
			if dst, err = appendJSONB(separated(dst, i), element); err != nil {
				return nil, err
			}
		}
		return append(dst, ']'), nil
	case map[string]any:
		dst = append(dst, '{')
		for i, name := range slices.SortedFunc(maps.Keys(d), shortFirst) {
			if dst, err = appendJSONB(append(AppendJSONString(separated(dst, i), name), ": "...), d[name]); err != nil {
				return nil, err
			}
		}
		return append(dst, '}'), nil
	case bool:
		return fmt.Append(dst, d), nil
	}
	return append(dst, "null"...), nil
}

func separated(dst []byte, position int) []byte {
	if position == 0 {
		return dst
	}
	return append(dst, ", "...)
}

// AppendJSONString quotes s as PostgreSQL does in JSON.
func AppendJSONString(dst []byte, s string) []byte {
	dst = append(dst, '"')
	for _, c := range []byte(s) {
		if i := strings.IndexByte("\"\\\b\f\n\r\t", c); i >= 0 {
			dst = append(dst, '\\', `"\bfnrt`[i])
		} else if c < ' ' {
			dst = fmt.Appendf(dst, `\u%04x`, c)
		} else {
			dst = append(dst, c)
		}
	}
	return append(dst, '"')
}
