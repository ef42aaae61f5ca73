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
	// DueBy, if not zero, adds the values that will be spared once the cut-offs count back from that time.
	DueBy int64 `json:"due_by,omitempty"`
}

// Spared is such a value.
type Spared struct {
	Series
	T int64 `json:"t"`
	// First, if the cluster knows it, is a time before which no point of the series has expired.
	First *int64 `json:"first"`
	// A stale marker has neither of these, nor has an answer of release 0.7.0.
	V    *float64 `json:"v"`
	Text *string  `json:"text"`
}

type sparedAnswer struct {
	Values  int      `json:"values"`
	Spared  []Spared `json:"spared"`
	Waiting string   `json:"waiting"`
}

// MoveSpared returns how many values it has moved. It needs the context of a step of BetweenDeletes.
func (c *Client) MoveSpared(ctx context.Context, move SparedMove) (int, error) {
	moved, err := c.postSpared(ctx, "?baton="+url.QueryEscape(batonOf(ctx)), move)
	return moved.Values, err
}

// SendLost comes before a step copies any point, and gives the new series the spans in which the old have lost some, or will have
// by DueBy. If points that are due still wait for their statistics, it changes nothing and names a series. It needs cluster version 8.
func (c *Client) SendLost(ctx context.Context, move SparedMove) (waiting string, _ error) {
	sent, err := c.postSpared(ctx, "?baton="+url.QueryEscape(batonOf(ctx)), struct {
		SparedMove
		Ahead bool `json:"ahead"`
	}{move, true})
	return sent.Waiting, err
}

// ListSpared returns the values that a move picks, and changes nothing.
func (c *Client) ListSpared(ctx context.Context, move SparedMove) ([]Spared, error) {
	listed, err := c.postSpared(ctx, "", struct {
		SparedMove
		DryRun bool `json:"dry_run"`
	}{move, true})
	return listed.Spared, err
}

func (c *Client) postSpared(ctx context.Context, query string, request any) (result sparedAnswer, _ error) {
	body, err := json.Marshal(request)
	if err != nil {
		return result, err
	}
	path := "/api/v1/admin/move-spared" + query
	answer, err := c.do(ctx, &call{method: http.MethodPost, path: path, contentType: "application/json", body: body, writes: true})
	if err != nil {
		return result, err
	}
	defer answer.release()
	if err := json.Unmarshal(answer.body.Bytes(), &result); err != nil {
		return result, fmt.Errorf("decode the spared values: %w", err)
	}
	return result, nil
}
