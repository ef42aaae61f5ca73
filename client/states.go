package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"
)

// Forever is the hold that has no limit. A hold of 0 is the one that the cluster has stored for the field, or else Forever.
const Forever time.Duration = math.MaxInt64

// Derived is a formula in InfluxQL's syntax. It gives a series for each device that Devices matches, with that device's labels.
type Derived struct {
	Name    string `json:"name"`
	Expr    string `json:"expr"`    // such as bearing - ambient, where each name is the value that a field of the device holds
	Devices string `json:"devices"` // a selector of labels, such as {site="north"}

	Where string            `json:"where,omitempty"` // if not empty, there are points only while this is true
	With  map[string]string `json:"with,omitempty"`  // binds names to selectors that each match one series, of any device
	Hold  time.Duration     `json:"hold,omitempty"`  // the longest that an input's value holds; see Forever
	// Holds gives some of the names in Expr and Where a limit of their own, in place of Hold.
	Holds map[string]time.Duration `json:"holds,omitempty"`
}

// StatesRequest asks when each series in a Scope held which value. It needs a Start and an End.
type StatesRequest struct {
	Scope
	Hold      time.Duration // the longest that a point's value holds; see Forever
	MinLength time.Duration // drops the shorter spans
	// With Every or Period, the answer has the time in each state for each window. These are as in an AggregateRequest.
	Every            time.Duration
	Period, Timezone string
}

// Timeline is the states of one series.
type Timeline struct {
	Series
	V    []float64 `json:"v"`
	Text []string  `json:"text,omitempty"` // in place of V
	// V[i] held in [Start[i], End[i]).
	Start []int64 `json:"start,omitempty"`
	End   []int64 `json:"end,omitempty"`
	// Or, for a request with windows, for Duration[i] of the window that begins at T[i].
	T        []int64         `json:"t,omitempty"`
	Duration []time.Duration `json:"duration,omitempty"`
}

// States is a whole answer, sorted by name and then labels.
type States struct {
	Snapshot string     `json:"snapshot"`
	Start    int64      `json:"start"`
	End      int64      `json:"end"`
	Series   []Timeline `json:"series"`
	Cost     Cost       `json:"-"`
}

// States returns the whole answer or an error, never a part.
func (c *Client) States(ctx context.Context, req *StatesRequest) (*States, error) {
	_, body := req.bodyFor(req.Scope)
	call, err := body.call("/api/v1/states", "application/json")
	if err != nil {
		return nil, err
	}
	r, err := c.do(ctx, call)
	if err != nil {
		return nil, err
	}
	defer r.release()
	result := &States{Cost: r.cost()}
	if err := json.Unmarshal(r.body.Bytes(), result); err != nil {
		return nil, fmt.Errorf("decode the states from %s: %w", r.node.url, err)
	}
	return result, nil
}

func (r *StatesRequest) bodyFor(scope Scope) (string, *requestBody) {
	body := (&ChartRequest{Scope: scope}).body()
	body.Hold, body.MinLength = r.Hold, r.MinLength
	body.setWindows(r.Every, r.Period, r.Timezone)
	return "states", body
}
