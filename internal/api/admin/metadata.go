package admin

import (
	"context"
	"net/http"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// The endpoints of what the cluster is told about fields and devices.
const (
	ListFieldsPath   = "/api/v1/fields" // for any reader
	FieldsPath       = "/api/v1/admin/fields"
	DeviceLabelsPath = "/api/v1/admin/device-labels"
)

// Field is what the cluster was told about the fields of one name.
type Field struct {
	Name string `json:"name"`
	Hold string `json:"hold,omitempty"` // a duration, or forever
	Unit string `json:"unit,omitempty"`
}

// Fields is a list of them.
type Fields struct {
	Snapshot string  `json:"snapshot,omitempty"` // of a look-up
	Fields   []Field `json:"fields"`
}

// FieldsOf returns fields as clients see them.
func FieldsOf(fields []cluster.Field) *Fields {
	list := &Fields{Fields: make([]Field, len(fields))}
	for i, f := range fields {
		list.Fields[i] = Field{Name: f.Name, Hold: chart.FormatHold(f.Hold), Unit: f.Unit}
	}
	return list
}

// FieldChange sets a field's hold, its unit or both. One that is nil stays as it is, and one that is empty is unset.
type FieldChange struct {
	Name string  `json:"name"`
	Hold *string `json:"hold,omitempty"`
	Unit *string `json:"unit,omitempty"`
}

// FieldChanges are made all at once.
type FieldChanges struct {
	Fields []FieldChange `json:"fields"`
	// Yes lets them end a hold of forever, though retention then deletes the values that it spared.
	Yes bool `json:"yes,omitempty"`
}

// DeviceLabels are the labels that name devices, sorted.
type DeviceLabels struct {
	Labels []string `json:"labels"`
}

// DeviceLabelsChange adds some labels to those, and removes others.
type DeviceLabelsChange struct {
	Add    []string `json:"add,omitempty"`
	Remove []string `json:"remove,omitempty"`
}

// Fields returns the fields that have a hold or a unit, sorted by name.
func (c *Client) Fields(ctx context.Context) ([]Field, error) {
	var list Fields
	err := c.do(ctx, http.MethodGet, ListFieldsPath, nil, &list)
	return list.Fields, err
}

// ChangeFields returns the fields that the changes name, as they now are.
func (c *Client) ChangeFields(ctx context.Context, changes *FieldChanges) ([]Field, error) {
	var list Fields
	err := c.do(ctx, http.MethodPost, FieldsPath, changes, &list)
	return list.Fields, err
}

// DeviceLabels returns the labels that name devices, after making the change, if there is one.
func (c *Client) DeviceLabels(ctx context.Context, change *DeviceLabelsChange) (_ []string, err error) {
	var list DeviceLabels
	if change == nil {
		err = c.do(ctx, http.MethodGet, DeviceLabelsPath, nil, &list)
	} else {
		err = c.do(ctx, http.MethodPost, DeviceLabelsPath, change, &list)
	}
	return list.Labels, err
}
