package client

import (
	"bytes"
	"encoding/json"
)

// textType is in the JSON of a series only if that is of text, or has such a label.
var textType = []byte(`"type":"text"`)

func isTextJSON(object []byte) bool {
	var s Series
	return bytes.Contains(object, textType) && json.Unmarshal(object, &s) == nil && s.Type == Text
}

// UnmarshalJSON puts strings in FirstText and LastText.
func (w *Windows) UnmarshalJSON(object []byte) error {
	type plain Windows
	if !isTextJSON(object) {
		return json.Unmarshal(object, (*plain)(w))
	}
	return json.Unmarshal(object, &struct {
		*plain
		First *[]string `json:"first"`
		Last  *[]string `json:"last"`
	}{(*plain)(w), &w.FirstText, &w.LastText})
}

// UnmarshalJSON puts strings in Text.
func (t *Timeline) UnmarshalJSON(object []byte) error {
	type plain Timeline
	if !isTextJSON(object) {
		return json.Unmarshal(object, (*plain)(t))
	}
	return json.Unmarshal(object, &struct {
		*plain
		V *[]string `json:"v"`
	}{(*plain)(t), &t.Text})
}
