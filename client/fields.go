package client

import "context"

// Field is what the cluster was told about the fields of one name.
type Field struct {
	Name string `json:"name"`
	Hold string `json:"hold"` // a duration such as 10m, forever, or empty
	Unit string `json:"unit"`
}

// FieldList is sorted by name.
type FieldList struct {
	Snapshot string  `json:"snapshot"`
	Fields   []Field `json:"fields"`
}

// Fields lists the stored holds and units. If f has selectors, or the token may read only some series, only the fields of such
// series come. The Type of f is All by default.
func (c *Client) Fields(ctx context.Context, f Filter) (*FieldList, error) {
	if f.Type == "" {
		f.Type = All
	}
	list := &FieldList{}
	if err := c.getJSON(ctx, "/api/v1/fields", f.query(), list); err != nil {
		return nil, err
	}
	return list, nil
}
