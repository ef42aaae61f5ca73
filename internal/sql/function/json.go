package function

import (
	"encoding/json"
	"strings"

	"github.com/shardline/shardline/internal/sql/value"
)

// A jsonb value is held as the text that PostgreSQL prints. So is each part of that text.

func (t table) addJSON() {
	const jsonb, text = value.JSONB, value.Text
	for _, key := range []value.Type{text, value.Int4} {
		t.add("->", jsonb, func(_ *value.Settings, a []value.Value) (value.Value, error) { return jsonPart(a[0], key, a[1]) }, jsonb, key)
		t.add("->>", text, func(_ *value.Settings, a []value.Value) (value.Value, error) {
			part, err := jsonPart(a[0], key, a[1])
			if part.IsNull() || part.Text() == "null" {
				return value.Null, err
			}
			if s := ""; json.Unmarshal([]byte(part.Text()), &s) == nil {
				return value.NewText(s), nil
			}
			return part, nil
		}, jsonb, key)
	}
	t.add("?", value.Bool, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		members, err := jsonMembers(a[0])
		return value.NewBool(members[a[1].Text()] != nil), err
	}, jsonb, text)
	t.add("@>", value.Bool, func(_ *value.Settings, a []value.Value) (value.Value, error) { return jsonContains(a[0], a[1]) }, jsonb, jsonb)
	t.add("<@", value.Bool, func(_ *value.Settings, a []value.Value) (value.Value, error) { return jsonContains(a[1], a[0]) }, jsonb, jsonb)
	t.add("||", jsonb, nil, jsonb, jsonb)
}

func jsonMembers(v value.Value) (members map[string]json.RawMessage, _ error) {
	if !strings.HasPrefix(v.Text(), "{") || json.Unmarshal([]byte(v.Text()), &members) != nil {
		return nil, value.Unsupported("this operator on jsonb that is not an object")
	}
	return members, nil
}

func jsonPart(document value.Value, keyType value.Type, key value.Value) (value.Value, error) {
	var part json.RawMessage
	var elements []json.RawMessage
	switch {
	case keyType == value.Text:
		members, _ := jsonMembers(document) // what is not an object has no member
		part = members[key.Text()]
	case !strings.HasPrefix(document.Text(), "[") || json.Unmarshal([]byte(document.Text()), &elements) != nil:
		return value.Null, value.Unsupported("a position in jsonb that is not an array")
	case key.Int() >= int64(-len(elements)) && key.Int() < int64(len(elements)):
		part = elements[(int(key.Int())+len(elements))%len(elements)]
	}
	if part == nil {
		return value.Null, nil
	}
	return value.NewText(string(part)), nil
}

func jsonContains(whole, part value.Value) (value.Value, error) {
	has, err := jsonMembers(whole)
	if err != nil {
		return value.Null, err
	}
	wanted, err := jsonMembers(part)
	contains := true
	for name, member := range wanted {
		if member[0] == '{' || member[0] == '[' {
			return value.Null, value.Unsupported("containment of nested jsonb")
		}
		contains = contains && string(has[name]) == string(member)
	}
	return value.NewBool(contains), err
}

// checkNumbersOfJSON refuses a number such as 1.0, which equals one that is written otherwise. Then equal documents have equal texts.
func checkNumbersOfJSON(document value.Value) error {
	decoder := json.NewDecoder(strings.NewReader(document.Text()))
	decoder.UseNumber()
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		if n, ok := token.(json.Number); ok && strings.Contains(string(n), ".") && strings.HasSuffix(string(n), "0") {
			return value.Unsupported("the number %s in jsonb, with a zero at its end,", n)
		}
	}
	return nil
}
