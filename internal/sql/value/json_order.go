package value

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// compareJSONB gives PostgreSQL's order of documents.
func compareJSONB(a, b Value) int {
	if a.Text() == b.Text() {
		return 0
	}
	x, y := decodeJSONB(a), decodeJSONB(b)
	isEmptyArray := func(document any) int64 {
		elements, ok := document.([]any)
		return NewBool(ok && len(elements) == 0).Int()
	}
	return cmp.Or(cmp.Compare(isEmptyArray(y), isEmptyArray(x)), compareJSON(x, y)) // as a whole document, [] comes first
}

func decodeJSONB(v Value) (document any) {
	decoder := json.NewDecoder(strings.NewReader(v.Text()))
	decoder.UseNumber()
	_ = decoder.Decode(&document) // a value of this type is valid
	return document
}

func jsonRank(part any) int {
	switch part.(type) {
	case nil:
		return 0
	case string:
		return 1
	case json.Number:
		return 2
	case bool:
		return 3
	case []any:
		return 4
	}
	return 5
}

func compareJSON(x, y any) int {
	if c := jsonRank(x) - jsonRank(y); c != 0 {
		return c
	}
	switch x := x.(type) {
	case string:
		return strings.Compare(x, y.(string))
	case json.Number:
		a, _ := parseNumeric(string(x))
		b, _ := parseNumeric(string(y.(json.Number)))
		return compareNumerics(a, b)
	case bool:
		return cmp.Compare(NewBool(x).Int(), NewBool(y.(bool)).Int())
	case []any:
		return cmp.Or(len(x)-len(y.([]any)), slices.CompareFunc(x, y.([]any), compareJSON))
	case map[string]any:
		return compareJSON(namesAndMembers(x), namesAndMembers(y.(map[string]any)))
	}
	return 0
}

// namesAndMembers lists an object as it is stored, with the shorter names first.
func namesAndMembers(object map[string]any) (list []any) {
	for _, name := range slices.SortedFunc(maps.Keys(object), shortFirst) {
		list = append(list, name, object[name])
	}
	return list
}

func shortFirst(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }
