package client

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
)

// Measurement is the names that the series with the same _db, _rp and _measurement have. Each of those three may be empty.
type Measurement struct {
	Database, Policy, Name string
	Labels                 []string // the others, sorted
	Numbers, Text          []string // the fields of each kind, sorted
}

// Schema is the answer to a look-up of measurements.
type Schema struct {
	Snapshot     string
	Measurements []Measurement
}

// Schema lists the measurements of the series that f picks. The Type of f is All by default, and its Limit is not used.
func (c *Client) Schema(ctx context.Context, f Filter) (*Schema, error) {
	f.Type = cmp.Or(f.Type, All)
	schema := &Schema{}
	if err := c.getJSON(ctx, "/api/v1/schema", f.query(), schema); err != nil {
		return nil, err
	}
	return schema, nil
}

// DeviceList is the answer to a look-up of devices, sorted by their labels.
type DeviceList struct {
	Snapshot  string
	Devices   []map[string]string
	Truncated bool
}

// Devices lists the labels of each device that has a series which f picks. To go on with a truncated list, give its last device.
func (c *Client) Devices(ctx context.Context, f Filter, after map[string]string) (*DeviceList, error) {
	if f.After = ""; after != nil {
		text, _ := json.Marshal(after) // strings always encode
		f.After = string(text)
	}
	list := &DeviceList{}
	if err := c.getJSON(ctx, "/api/v1/devices", f.query(), list); err != nil {
		return nil, err
	}
	return list, nil
}

// CheckToken fails as a query would if the token may not read, as when it has been revoked or has expired.
func (c *Client) CheckToken(ctx context.Context) error {
	_, err := c.do(ctx, &call{method: http.MethodGet, path: "/api/v1/gateways", discards: true}) // the cheapest that needs a reader
	return err
}

// KeepSnapshot keeps an answer's snapshot readable until ctx ends, and only then returns.
func (c *Client) KeepSnapshot(ctx context.Context, snapshot string) {
	c.keepSnapshot(ctx, snapshot, func() bool { return true })
}
