package value

import "strings"

var arrayEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func isVector(t Type) bool { return t == Int2Vector || t == OIDVector }

func appendArray(dst []byte, t Type, elements []Value, s *Settings) []byte {
	texts := make([]string, len(elements))
	for i, e := range elements {
		if e.IsNull() {
			texts[i] = "NULL"
			continue
		}
		text := Format(t.Elem(), e, s)
		if text == "" || strings.EqualFold(text, "null") || strings.ContainsAny(text, `{},"\`+spaces) {
			text = `"` + arrayEscapes.Replace(text) + `"`
		}
		texts[i] = text
	}
	if isVector(t) {
		return append(dst, strings.Join(texts, " ")...)
	}
	return append(dst, "{"+strings.Join(texts, ",")+"}"...)
}

func parseVector(t Type, text string) (Value, error) {
	var elements []Value
	for field := range strings.FieldsSeq(text) {
		e, err := ParseText(t.Elem(), field, nil)
		if err != nil {
			return Null, err
		}
		elements = append(elements, e)
	}
	return NewArray(elements), nil
}

func parseArray(t Type, text string, s *Settings) (Value, error) {
	malformed := Errorf(InvalidTextRepresentation, "malformed array literal: %q", text)
	rest, opened := strings.CutPrefix(text, "{")
	rest = strings.TrimLeft(rest, spaces)
	switch {
	case strings.HasPrefix(text, "[") || opened && strings.HasPrefix(rest, "{"):
		return Null, Unsupported("an array with bounds or with several dimensions")
	case !opened:
		return Null, malformed
	case rest == "}":
		return NewArray(nil), nil
	}
	const mostGrowth = 40 // which only numbers such as 1e999 pass
	var elements []Value
	for room := 1<<20 + mostGrowth*len(text); ; {
		if err := s.Stopped(); err != nil {
			return Null, err
		}
		element, quoted, after, ok := cutElement(strings.TrimLeft(rest, spaces))
		if !ok {
			return Null, malformed
		}
		e := Null
		if quoted || !strings.EqualFold(element, "null") {
			var err error
			if e, err = ParseText(t.Elem(), element, s); err != nil {
				return Null, err
			}
		}
		if elements, room = append(elements, e), room-e.Bytes(); room < 0 {
			return Null, Unsupported("an array that is so much larger than its text")
		}
		if after == "}" {
			return NewArray(elements), nil
		}
		if rest, ok = strings.CutPrefix(after, ","); !ok {
			return Null, malformed
		}
	}
}

// cutElement reads an array's next element. It is quoted if it has quotes or a backslash.
func cutElement(text string) (element string, quoted bool, after string, ok bool) {
	text, inQuotes := strings.CutPrefix(text, `"`)
	var read []byte
	escapedTo := 0 // spaces up to here are kept
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\' && i+1 < len(text):
			i++
			read = append(read, text[i])
			escapedTo = len(read)
		case inQuotes && c == '"':
			return string(read), true, strings.TrimLeft(text[i+1:], spaces), true
		case !inQuotes && strings.IndexByte(`,{}"`, c) >= 0:
			element = string(read[:escapedTo]) + strings.TrimRight(string(read[escapedTo:]), spaces)
			return element, escapedTo > 0, text[i:], element != ""
		default:
			read = append(read, c)
		}
	}
	return "", false, "", false
}
