package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
)

// SparedMove gives another name or other labels to the values that retention has spared, which no export shows.
type SparedMove struct {
	Selectors []string `json:"series"`
	// Devices, if not empty, narrows the series to those that have exactly one of these sets of labels.
	Devices []map[string]string `json:"devices,omitempty"`
	// The values' own times must lie in this range, which is all time by default.
	Start  Time              `json:"start,omitempty"`
	End    Time              `json:"end,omitempty"`
	Name   string            `json:"name,omitempty"`   // empty keeps each series' own
	Labels map[string]string `json:"labels,omitempty"` // an empty value removes the label
}

// MoveSpared returns how many values it has moved. It needs the context of a step of BetweenDeletes.
func (c *Client) MoveSpared(ctx context.Context, move SparedMove) (int, error) {
	body, err := json.Marshal(move)
	if err != nil {
		return 0, err
	}
	path := "/api/v1/admin/move-spared?baton=" + url.QueryEscape(batonOf(ctx))
	answer, err := c.do(ctx, &call{method: http.MethodPost, path: path, contentType: "application/json", body: body, writes: true})
	if err != nil {
		return 0, err
	}
	defer answer.release()
	var moved struct {
		Values int `json:"values"`
	}
	if err := json.Unmarshal(answer.body.Bytes(), &moved); err != nil {
		return 0, fmt.Errorf("decode the count of moved values: %w", err)
	}
	return moved.Values, nil
}
